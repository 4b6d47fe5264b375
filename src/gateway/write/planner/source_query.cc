#include "gateway/write/planner/source_query.h"

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/user_types.h"
#include "gateway/read/hidden_key_slot.h"
#include "gateway/write/planner/expression_forms.h"
#include "gateway/write/planner/function_calls.h"
#include "gateway/write/planner/key_conditions.h"
#include "gateway/write/planner/merge_source.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
}

namespace nyala {
namespace {

[[noreturn]] void raise_unsupported_subquery(const char* clause) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("a subquery in %s cannot refer to the written row of a Nyala table", clause));
}

bool has_correlated_subquery(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  if (IsA(node, SubLink)) return contain_vars_of_level(node, 0);
  return expression_tree_walker(node, has_correlated_subquery, nullptr);
}

/// True if `node` has a test such as `f() IN (subquery)` whose function can write.
bool has_volatile_test(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  if (IsA(node, SubLink)) return calls_volatile_user_function(castNode(SubLink, node)->testexpr);
  return expression_tree_walker(node, has_volatile_test, nullptr);
}

/// True for a subquery, and for a conditional expression that decides whether one runs for a row.
bool needs_source_query(Node* node) {
  const bool is_conditional = IsA(node, CaseExpr) || IsA(node, CoalesceExpr) || IsA(node, BoolExpr);
  return IsA(node, SubLink) ||
         (is_conditional && (has_correlated_subquery(node) || has_volatile_test(node)));
}

bool collect_sublinks(Node* node, void* sublinks) {
  if (node == nullptr) return false;
  if (!needs_source_query(node)) return expression_tree_walker(node, collect_sublinks, sublinks);
  *static_cast<List**>(sublinks) = lappend(*static_cast<List**>(sublinks), node);
  return false;
}

/// Turns an uncorrelated `value IN (subquery)` into a scalar subquery, which runs on first use.
Node* wrap_uncorrelated_test(Node* node) {
  if (!IsA(node, SubLink) || castNode(SubLink, node)->testexpr == nullptr ||
      has_correlated_subquery(node) ||
      contain_volatile_functions(castNode(SubLink, node)->testexpr)) {
    return node;
  }
  IncrementVarSublevelsUp(node, 1, 0);
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->jointree = makeFromExpr(NIL, nullptr);
  query->hasSubLinks = true;
  query->targetList =
      lappend(NIL, makeTargetEntry(reinterpret_cast<Expr*>(node), 1, nullptr, false));
  SubLink* wrapper = makeNode(SubLink);
  wrapper->subLinkType = EXPR_SUBLINK;
  wrapper->subselect = reinterpret_cast<Node*>(query);
  wrapper->location = -1;
  return reinterpret_cast<Node*>(wrapper);
}

/// Turns `f() IN (subquery)` into `f() = ANY (ARRAY(subquery))` where the types allow that, so that
/// the write node calls the function.
Node* convert_volatile_tests(Node* node, void* = nullptr) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, SubLink)) return expression_tree_mutator(node, convert_volatile_tests, nullptr);
  const SubLink* test = castNode(SubLink, node);
  if (!has_volatile_test(node) || !IsA(test->testexpr, OpExpr) ||
      test->subLinkType == ROWCOMPARE_SUBLINK)
    return node;
  const OpExpr* comparison = castNode(OpExpr, test->testexpr);
  const auto* column = static_cast<Node*>(llast(comparison->args));
  if (!IsA(column, Param) || !OidIsValid(get_array_type(exprType(column)))) return node;
  SubLink* array = makeNode(SubLink);
  array->subLinkType = ARRAY_SUBLINK;
  array->subselect = test->subselect;
  ScalarArrayOpExpr* result = makeNode(ScalarArrayOpExpr);
  result->opno = comparison->opno;
  result->opfuncid = comparison->opfuncid;
  result->useOr = test->subLinkType == ANY_SUBLINK;
  result->inputcollid = comparison->inputcollid;
  result->args = lappend(lappend(NIL, linitial(comparison->args)), array);
  result->location = array->location = test->location;
  return reinterpret_cast<Node*>(result);
}

/// Returns the column's parameter if that holds the result of an uncorrelated subquery, or nullptr.
Param* find_subquery_parameter(const Plan* source, AttrNumber column_number) {
  Expr* expression = list_nth_node(TargetEntry, source->targetlist, column_number - 1)->expr;
  if (!IsA(expression, Param)) return nullptr;
  Param* parameter = castNode(Param, expression);
  foreach_node(SubPlan, subquery, source->initPlan) {
    if (parameter->paramkind == PARAM_EXEC &&
        list_member_int(subquery->setParam, parameter->paramid)) {
      return parameter;
    }
  }
  return nullptr;
}

Node* substitute_parameters(Node* node, void* source) {
  if (node == nullptr) return nullptr;
  if (IsA(node, Var) && castNode(Var, node)->varno == OUTER_VAR) {
    Param* parameter =
        find_subquery_parameter(static_cast<Plan*>(source), castNode(Var, node)->varattno);
    if (parameter != nullptr) return reinterpret_cast<Node*>(parameter);
  }
  return expression_tree_mutator(node, substitute_parameters, source);
}

/// Makes an expression of the target list of the plan `source` read its inputs from new columns.
Node* export_variables(Node* node, Plan* source) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, Var)) return expression_tree_mutator(node, export_variables, source);
  TargetEntry* entry = makeTargetEntry(reinterpret_cast<Expr*>(node),
                                       list_length(source->targetlist) + 1, nullptr, false);
  source->targetlist = lappend(source->targetlist, entry);
  return reinterpret_cast<Node*>(makeVarFromTargetEntry(OUTER_VAR, entry));
}

/// Replaces the references to the source column `column->resno` by `column->expr`.
Node* substitute_column(Node* node, TargetEntry* column) {
  if (node == nullptr) return nullptr;
  if (IsA(node, Var) && castNode(Var, node)->varno == OUTER_VAR &&
      castNode(Var, node)->varattno == column->resno) {
    return reinterpret_cast<Node*>(column->expr);
  }
  return expression_tree_mutator(node, substitute_column, column);
}

/// True if `node` has merge_action(), or the OLD or NEW value of a view's column that is not a
/// column of the table.
bool has_returning_expression(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), has_returning_expression, nullptr, 0);
  }
  return IsA(node, ReturningExpr) || IsA(node, MergeSupportFunc) ||
         expression_tree_walker(node, has_returning_expression, nullptr);
}

/// Appends the relation of each range table entry of a Nyala table to the list `relation_ids`.
bool collect_nyala_tables(Node* node, void* relation_ids) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) {
    const RangeTblEntry* entry = castNode(RangeTblEntry, node);
    // The entry of EXCLUDED has RELKIND_COMPOSITE_TYPE.
    if (entry->rtekind == RTE_RELATION && entry->relkind != RELKIND_COMPOSITE_TYPE &&
        is_nyala_relation(entry->relid)) {
      List*& list = *static_cast<List**>(relation_ids);
      list = lappend_oid(list, entry->relid);
    }
    return false;
  }
  if (!IsA(node, Query)) return expression_tree_walker(node, collect_nyala_tables, relation_ids);
  return query_tree_walker(castNode(Query, node), collect_nyala_tables, relation_ids,
                           QTW_EXAMINE_RTES_BEFORE);
}

/// True if the planner may replace a function in a FROM clause by scans of tables.
bool has_function_source(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry))
    return calls_query_function(castNode(RangeTblEntry, node)->functions);
  if (!IsA(node, Query)) return expression_tree_walker(node, has_function_source, context);
  return query_tree_walker(castNode(Query, node), has_function_source, context,
                           QTW_EXAMINE_RTES_BEFORE);
}

/// True if PostgreSQL too would compute all columns of `entry` before it joins them to the target.
/// `statement` is the write that `entry` belongs to, or null for an entry of a subquery.
bool is_computed_before_join(const RangeTblEntry* entry, const Query* statement) {
  if (entry->rtekind == RTE_RELATION || entry->rtekind == RTE_FUNCTION ||
      entry->rtekind == RTE_TABLEFUNC || entry->rtekind == RTE_VALUES) {
    return true;
  }
  const Query* subquery = entry->subquery;
  if (entry->rtekind == RTE_CTE && statement != nullptr) {
    foreach_node(CommonTableExpr, expression, statement->cteList) {
      if (strcmp(expression->ctename, entry->ctename) == 0) {
        subquery = castNode(Query, expression->ctequery);
      }
    }
  }
  if (subquery == nullptr) return false;
  if (subquery->hasTargetSRFs) return true;
  check_stack_depth();
  foreach_node(TargetEntry, column, subquery->targetList) {
    if (!IsA(column->expr, Var) && !IsA(column->expr, Const) && !IsA(column->expr, Param)) {
      return false;
    }
  }
  foreach_node(RangeTblEntry, input, subquery->rtable) {
    if (!is_computed_before_join(input, nullptr)) return false;
  }
  return true;
}

class StatementSplitter {
 public:
  StatementSplitter(Query* query, Relation relation, List* key_attributes)
      : query_(query),
        relation_(relation),
        key_attributes_(key_attributes),
        target_index_(query->resultRelation),
        excluded_index_(query->onConflict != nullptr ? query->onConflict->exclRelIndex : 0) {
    foreach_int(attribute, key_attributes) {
      if (attribute > 0) key_set_ = bms_add_member(key_set_, attribute);
    }
  }

  WritePlan split_statement(Query* statement) {
    plan_.relation_id = RelationGetRelid(relation_);
    List* read_tables = NIL;
    collect_nyala_tables(reinterpret_cast<Node*>(statement), static_cast<void*>(&read_tables));
    // This removes one element, for the target's own entry.
    read_tables = list_delete_oid(read_tables, plan_.relation_id);
    plan_.has_unchecked_reads = calls_query_function(statement) || read_tables != NIL;
    plan_.has_self_reference = list_member_oid(read_tables, plan_.relation_id) ||
                               has_function_source(reinterpret_cast<Node*>(statement), nullptr);
    if (query_->commandType == CMD_INSERT) {
      split_insert();
    } else if (query_->commandType == CMD_MERGE) {
      split_merge();
    } else {
      split_update_or_delete();
    }
    plan_.assigns_read_values = calls_query_function(plan_.assignments);
    foreach_node(Var, variable, pull_var_clause(reinterpret_cast<Node*>(plan_.assignments), 0)) {
      plan_.assigns_read_values |= variable->varno != kTargetVarno;
    }
    List* sublinks = list_sublinks(query_->returningList);
    if (find_target_attributes(sublinks) != nullptr ||
        has_returning_expression(reinterpret_cast<Node*>(sublinks))) {
      raise_unsupported_subquery("RETURNING");
    }
    plan_.returning = translate_list(query_->returningList);

    query_->commandType = CMD_SELECT;
    query_->resultRelation = 0;
    query_->targetList = merge_ ? merge_->mark_nullable_columns(source_columns_) : source_columns_;
    query_->returningList = NIL;
    query_->onConflict = nullptr;
    query_->withCheckOptions = NIL;
    return plan_;
  }

 private:
  bool has_primary_key() const { return linitial_int(key_attributes_) > 0; }

  Bitmapset* find_target_attributes(void* node) const {
    return bms_union(find_used_attributes(static_cast<Node*>(node), target_index_, relation_),
                     find_used_attributes(static_cast<Node*>(node), excluded_index_, relation_));
  }

  List* list_sublinks(void* node) const {
    List* sublinks = NIL;
    if (query_->hasSubLinks) collect_sublinks(static_cast<Node*>(node), &sublinks);
    return sublinks;
  }

  /// Returns the attributes of the target that subqueries use. Only the source query can run those.
  Bitmapset* find_subquery_attributes(void* node) const {
    return find_target_attributes(list_sublinks(node));
  }

  Var* add_source_column(void* expression) {
    TargetEntry* entry = makeTargetEntry(static_cast<Expr*>(expression),
                                         list_length(source_columns_) + 1, nullptr, false);
    source_columns_ = lappend(source_columns_, entry);
    return makeVarFromTargetEntry(OUTER_VAR, entry);
  }

  Var* make_target_variable(AttrNumber number) const {
    if (number < 0) return make_hidden_key_variable(target_index_, number);
    const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(relation_), number - 1);
    return makeVar(target_index_, number, attribute->atttypid, attribute->atttypmod,
                   attribute->attcollation, 0);
  }

  /// Moves to the source query what the write node cannot evaluate: other tables and subqueries.
  static Node* translate_node(Node* node, void* argument) {
    auto& splitter = *static_cast<StatementSplitter*>(argument);
    if (node == nullptr) return nullptr;
    if (IsA(node, Var)) {
      Var* variable = copyObject(castNode(Var, node));
      if (variable->varno == splitter.target_index_) {
        variable->varno = kTargetVarno;
      } else if (variable->varno == splitter.excluded_index_) {
        variable->varno = INNER_VAR;
      } else {
        variable = splitter.add_source_column(variable);
      }
      return reinterpret_cast<Node*>(variable);
    }
    if (IsA(node, MergeSupportFunc))
      return splitter.merge_->make_action_name(splitter.clause_column_);
    if (needs_source_query(node) ||
        (IsA(node, Param) && castNode(Param, node)->paramkind == PARAM_MULTIEXPR)) {
      Node* column = wrap_uncorrelated_test(copyObject(node));
      if (splitter.merge_ && (has_correlated_subquery(column) || has_volatile_test(column)))
        column = splitter.merge_->restrict_to_clause(column, splitter.clause_index_);
      return reinterpret_cast<Node*>(splitter.add_source_column(column));
    }
    return expression_tree_mutator(node, translate_node, argument);
  }

  List* translate_list(List* list) {
    find_target_attributes(list);  // Rejects system columns.
    return castNode(List, translate_node(reinterpret_cast<Node*>(list), this));
  }

  void add_assignments(List* entries) {
    foreach_node(TargetEntry, entry, translate_list(entries)) {
      // A junk entry is the subquery of SET (a, b) = (SELECT ...), now a source column.
      const bool is_unchanged_key =
          bms_is_member(entry->resno, key_set_) && !has_signed_zeros(relation_, entry->resno) &&
          get_column_attribute(reinterpret_cast<Node*>(entry->expr), INNER_VAR) == entry->resno;
      if (!entry->resjunk && !is_unchanged_key)
        plan_.assignments = lappend(plan_.assignments, entry);
    }
    if (entries == NIL || plan_.assignments != NIL) return;
    // The row is written although no value changes.
    const auto attribute = static_cast<AttrNumber>(linitial_int(key_attributes_));
    auto* key_column = reinterpret_cast<Expr*>(make_target_variable(attribute));
    plan_.assignments =
        translate_list(lappend(NIL, makeTargetEntry(key_column, attribute, nullptr, false)));
  }

  void check_conflict_target(const OnConflictExpr* clause) const {
    Bitmapset* attributes = nullptr;
    foreach_node(InferenceElem, element, clause->arbiterElems) {
      attributes = bms_add_member(attributes, get_column_attribute(element->expr, target_index_));
    }
    if ((attributes != nullptr && !(has_primary_key() && bms_equal(attributes, key_set_))) ||
        (OidIsValid(clause->constraint) && !OidIsValid(get_constraint_index(clause->constraint)))) {
      ereport(ERROR, errcode(ERRCODE_INVALID_COLUMN_REFERENCE),
              errmsg("there is no unique or exclusion constraint matching the ON CONFLICT "
                     "specification"));
    }
  }

  /// The write planner has rejected all check options but those of plan_view_conflicts.
  void add_view_conditions() {
    foreach_node(WithCheckOption, check, query_->withCheckOptions) {
      if (find_subquery_attributes(check->qual) != nullptr || has_volatile_test(check->qual))
        raise_unsupported_subquery("the WHERE clause of a view");
      plan_.conditions = list_concat(plan_.conditions, translate_list(lappend(NIL, check->qual)));
      plan_.condition_views = lappend(plan_.condition_views, makeString(check->relname));
    }
  }

  void split_insert() {
    foreach_node(TargetEntry, entry, query_->targetList) {
      add_source_column(entry->expr);
      plan_.source_attributes = lappend_int(plan_.source_attributes, entry->resno);
    }
    for (int index = 0; index < RelationGetNumberOfAttributes(relation_); ++index) {
      Node* value = make_domain_null(*TupleDescAttr(RelationGetDescr(relation_), index));
      if (value == nullptr || list_member_int(plan_.source_attributes, index + 1)) continue;
      add_source_column(value);
      plan_.source_attributes = lappend_int(plan_.source_attributes, index + 1);
    }
    if (has_primary_key()) add_view_conditions();
    OnConflictExpr* clause = query_->onConflict;
    if (clause == nullptr) return;
    if (query_->hasSubLinks)
      clause = castNode(OnConflictExpr, convert_volatile_tests(reinterpret_cast<Node*>(clause)));
    check_conflict_target(clause);
    if (!has_primary_key()) return;
    plan_.command = clause->action == ONCONFLICT_NOTHING ? SqlWriteCommand::kInsertOrSkip
                                                         : SqlWriteCommand::kUpsert;
    if (find_subquery_attributes(clause->onConflictSet) != nullptr ||
        find_subquery_attributes(clause->onConflictWhere) != nullptr) {
      raise_unsupported_subquery("ON CONFLICT");
    }
    // The source query would call the function for the inserted rows too.
    if (has_volatile_test(reinterpret_cast<Node*>(clause->onConflictSet)) ||
        has_volatile_test(clause->onConflictWhere)) {
      ereport(
          ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("ON CONFLICT cannot compare a VOLATILE function with a subquery of these types"),
          errhint("Write f() = ANY (ARRAY(subquery))."));
    }
    add_assignments(clause->onConflictSet);
    plan_.conditions = list_concat(
        plan_.conditions, translate_list(flatten_boolean(clause->onConflictWhere, AND_EXPR)));
  }

  /// True if the write node can evaluate `conjunct`, and gets the result that a scan would.
  bool is_repeatable(Node* conjunct) const {
    return find_subquery_attributes(conjunct) == nullptr && !contain_volatile_functions(conjunct);
  }

  /// True if the source query gives the same rows and errors without its join to the target.
  bool is_independent_of_target(const KeyConditions& keys) const {
    // Whatever is read under the statement's snapshot applies only to the rows of that snapshot.
    if (plan_.has_unchecked_reads) return false;
    int input_count = list_length(keys.new_entries) + (keys.has_set_values ? 1 : 0);
    foreach_ptr(Node, item, query_->jointree->fromlist) {
      if (!IsA(item, RangeTblRef)) return false;
      const int index = castNode(RangeTblRef, item)->rtindex;
      if (index == target_index_) continue;
      if (!is_computed_before_join(rt_fetch(index, query_->rtable), query_)) return false;
      ++input_count;
    }
    // Inputs that only the target connects would form a Cartesian product.
    return input_count <= 1;
  }

  /// Removes the target from the source query if the statement lists its keys.
  bool split_by_key(List* conjuncts) {
    const std::optional<KeyConditions> keys =
        match_key_conditions(query_, relation_, key_attributes_, conjuncts);
    // The source query would run a correlated subquery for keys that do not exist, too.
    if (!keys || has_correlated_subquery(reinterpret_cast<Node*>(query_->targetList)) ||
        has_correlated_subquery(reinterpret_cast<Node*>(query_->returningList)) ||
        !is_independent_of_target(*keys)) {
      return false;
    }
    List* source_conjuncts = NIL;
    List* target_conjuncts = NIL;
    foreach_ptr(Node, conjunct, keys->remaining_conjuncts) {
      if (find_target_attributes(conjunct) == nullptr) {
        if (contain_volatile_functions(conjunct)) return false;
        source_conjuncts = lappend(source_conjuncts, conjunct);
      } else {
        if (find_subquery_attributes(conjunct) != nullptr) return false;
        target_conjuncts = lappend(target_conjuncts, conjunct);
      }
    }
    foreach_ptr(Node, value, keys->key_values) add_source_column(value);
    plan_.conditions = translate_list(target_conjuncts);
    query_->hasTargetSRFs = keys->has_set_values;

    FromExpr* tree = query_->jointree;
    tree->quals = source_conjuncts == NIL
                      ? nullptr
                      : reinterpret_cast<Node*>(make_ands_explicit(source_conjuncts));
    foreach_ptr(Node, item, tree->fromlist) {
      if (IsA(item, RangeTblRef) && castNode(RangeTblRef, item)->rtindex == target_index_) {
        tree->fromlist = foreach_delete_current(tree->fromlist, item);
      }
    }
    foreach_node(RangeTblEntry, entry, keys->new_entries) {
      query_->rtable = lappend(query_->rtable, entry);
      RangeTblRef* reference = makeNode(RangeTblRef);
      reference->rtindex = list_length(query_->rtable);
      tree->fromlist = lappend(tree->fromlist, reference);
    }
    return true;
  }

  void add_scanned_key() {
    plan_.scans_target = true;
    foreach_int(attribute, key_attributes_) add_source_column(make_target_variable(attribute));
  }

  /// The source query finds the rows. The write node reads each again and repeats the conjuncts
  /// that a concurrent write could have changed, as PostgreSQL does under READ COMMITTED.
  void split_by_scan(List* conjuncts) {
    add_scanned_key();
    Bitmapset* assumed_attributes = find_subquery_attributes(query_->targetList);
    List* repeated_conjuncts = NIL;
    foreach_ptr(Node, conjunct, conjuncts) {
      Bitmapset* attributes = find_target_attributes(conjunct);
      if (bms_is_subset(attributes, key_set_)) continue;
      if (is_repeatable(conjunct)) {
        repeated_conjuncts = lappend(repeated_conjuncts, conjunct);
      } else {
        assumed_attributes = bms_union(assumed_attributes, attributes);
      }
    }
    plan_.conditions = translate_list(repeated_conjuncts);
    add_assumed_values(assumed_attributes);
  }

  void add_assumed_values(const Bitmapset* assumed_attributes) {
    assumed_attributes = bms_difference(assumed_attributes, key_set_);
    for (int attribute = -1; (attribute = bms_next_member(assumed_attributes, attribute)) >= 0;) {
      auto* value = reinterpret_cast<Expr*>(add_source_column(make_target_variable(attribute)));
      plan_.assumed_values =
          lappend(plan_.assumed_values, makeTargetEntry(value, attribute, nullptr, false));
    }
  }

  void split_update_or_delete() {
    plan_.command =
        query_->commandType == CMD_UPDATE ? SqlWriteCommand::kUpdate : SqlWriteCommand::kDelete;
    plan_.source_attributes = key_attributes_;
    List* conjuncts = move_bounds_to_front(flatten_boolean(query_->jointree->quals, AND_EXPR),
                                           RelationGetRelid(relation_), target_index_);
    foreach_ptr(Node, conjunct, conjuncts) {
      if (!IsA(conjunct, CurrentOfExpr)) continue;
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("WHERE CURRENT OF is not supported on Nyala tables"));
    }
    if (!split_by_key(conjuncts)) split_by_scan(conjuncts);
    add_assignments(query_->targetList);
  }

  /// Returns `assignments` with an assignment of NULL to each other column.
  List* assign_all_columns(List* assignments) const {
    for (AttrNumber number = 1; number <= RelationGetNumberOfAttributes(relation_); ++number) {
      const FormData_pg_attribute& attribute =
          *TupleDescAttr(RelationGetDescr(relation_), number - 1);
      if (attribute.attisdropped || get_tle_by_resno(assignments, number) != nullptr) continue;
      void* value = make_domain_null(attribute);
      if (value == nullptr)
        value = makeNullConst(attribute.atttypid, attribute.atttypmod, attribute.attcollation);
      assignments =
          lappend(assignments, makeTargetEntry(static_cast<Expr*>(value), number, nullptr, false));
    }
    return assignments;
  }

  /// The source query chooses each row's clause, which holds while the values that it used do.
  void split_merge() {
    plan_.command = SqlWriteCommand::kMerge;
    plan_.source_attributes = key_attributes_;
    const List* actions = query_->mergeActionList;
    merge_.emplace(query_, make_target_variable(linitial_int(key_attributes_)));
    add_scanned_key();
    clause_column_ = add_source_column(merge_->get_clause_index());
    Bitmapset* assumed_attributes = find_target_attributes(merge_->get_conditions());
    foreach_node(MergeAction, action, actions) {
      if (action->commandType == CMD_NOTHING) continue;
      assumed_attributes =
          bms_join(assumed_attributes, find_subquery_attributes(action->targetList));
      clause_index_ = list_length(plan_.merge_clauses);
      WriteClause clause{.assignments = NIL};
      foreach_node(TargetEntry, entry, translate_list(action->targetList)) {
        if (!entry->resjunk) clause.assignments = lappend(clause.assignments, entry);
      }
      if (action->commandType == CMD_DELETE) clause.command = SqlWriteCommand::kDelete;
      if (action->commandType == CMD_INSERT)
        clause = {SqlWriteCommand::kInsert, assign_all_columns(clause.assignments)};
      append_merge_clause(plan_, clause);
    }
    clause_index_ = kAnyClause;
    add_assumed_values(assumed_attributes);
  }

  Query* query_;
  Relation relation_;
  List* key_attributes_;
  Bitmapset* key_set_ = nullptr;
  const int target_index_;
  const int excluded_index_;
  List* source_columns_ = NIL;
  WritePlan plan_;
  /// These are set for MERGE. The index is that of the clause which is being translated.
  std::optional<MergeSource> merge_;
  Var* clause_column_ = nullptr;
  int clause_index_ = kAnyClause;
};

}  // namespace

WritePlan split_statement(Query* query, Query* statement, Relation relation, List* key_attributes) {
  return StatementSplitter(query, relation, key_attributes).split_statement(statement);
}

void defer_subqueries(WritePlan& plan, Plan* source) {
  for (List** expressions : {&plan.assignments, &plan.conditions, &plan.returning}) {
    *expressions =
        castNode(List, substitute_parameters(reinterpret_cast<Node*>(*expressions), source));
  }
  foreach_node(TargetEntry, entry, source->targetlist) {
    const Param* parameter = find_subquery_parameter(source, entry->resno);
    if (parameter == nullptr || entry->resno <= list_length(plan.source_attributes)) continue;
    entry->expr = reinterpret_cast<Expr*>(
        makeNullConst(parameter->paramtype, parameter->paramtypmod, parameter->paramcollid));
  }
}

List* list_stateful_returning_columns(const WritePlan& plan, const Query* source) {
  List* column_numbers = NIL;
  foreach_node(Var, variable, pull_var_clause(reinterpret_cast<Node*>(plan.returning), 0)) {
    if (variable->varno == OUTER_VAR &&
        calls_stateful_function(list_nth(source->targetList, variable->varattno - 1))) {
      column_numbers = lappend_int(column_numbers, variable->varattno);
    }
  }
  return column_numbers;
}

void defer_returning_columns(WritePlan& plan, Plan* source, const List* column_numbers) {
  foreach_int(column_number, column_numbers) {
    TargetEntry* column = list_nth_node(TargetEntry, source->targetlist, column_number - 1);
    auto* expression = reinterpret_cast<Node*>(column->expr);
    if (IsA(expression, Var)) {
      // A node below the top of the plan, such as a branch of a union, runs the subquery.
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("this statement cannot call a VOLATILE function in a subquery of RETURNING"),
              errhint("Call the function outside the subquery, or declare it STABLE."));
    }
    if (IsA(expression, Const)) continue;
    column->expr = reinterpret_cast<Expr*>(export_variables(expression, source));
    plan.returning =
        castNode(List, substitute_column(reinterpret_cast<Node*>(plan.returning), column));
    column->expr = reinterpret_cast<Expr*>(
        makeNullConst(exprType(expression), exprTypmod(expression), exprCollation(expression)));
  }
}

}  // namespace nyala
