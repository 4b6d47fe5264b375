#include "gateway/write/planner/write_plan.h"

#include <initializer_list>

#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {
namespace {

template <class... Integers>
List* make_integer_list(Integers... integers) {
  List* list = NIL;
  ((list = lappend_int(list, static_cast<int>(integers))), ...);
  return list;
}

struct AttributeSearch {
  int varno = 0;
  Index query_depth = 0;
  TupleDesc descriptor = nullptr;
  Bitmapset* attributes = nullptr;
};

bool collect_attributes(Node* node, void* argument) {
  auto& search = *static_cast<AttributeSearch*>(argument);
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    ++search.query_depth;
    query_tree_walker(castNode(Query, node), collect_attributes, argument, QTW_IGNORE_JOINALIASES);
    --search.query_depth;
    return false;
  }
  if (!IsA(node, Var)) return expression_tree_walker(node, collect_attributes, argument);
  const Var* variable = castNode(Var, node);
  if (variable->varno != search.varno || variable->varlevelsup != search.query_depth) return false;
  if (variable->varattno < 0) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("Nyala tables have no system columns"));
  }
  if (variable->varattno > 0) {
    search.attributes = bms_add_member(search.attributes, variable->varattno);
    return false;
  }
  for (int index = 0; index < search.descriptor->natts; ++index) {
    if (TupleDescAttr(search.descriptor, index)->attisdropped) continue;
    search.attributes = bms_add_member(search.attributes, index + 1);
  }
  return false;
}

}  // namespace

bool has_signed_zeros(Relation relation, int attribute) {
  const Oid type =
      get_base_type(TupleDescAttr(RelationGetDescr(relation), attribute - 1)->atttypid);
  return type == FLOAT4OID || type == FLOAT8OID;
}

List* encode_write_plan(const WritePlan& plan) {
  List* encoded = NIL;
  for (List* element :
       {make_integer_list(plan.relation_id, plan.command, plan.is_blind, plan.has_volatile_source,
                          plan.can_queue_rows, plan.has_unchecked_reads, plan.has_self_reference,
                          plan.assigns_read_values, plan.scans_target, plan.is_deferrable,
                          plan.allows_repeated_keys, plan.can_return_at_commit),
        plan.source_attributes, plan.assignments, plan.conditions, plan.assumed_values,
        plan.returning, plan.blind_values, plan.program, plan.program_inputs, plan.merge_clauses,
        plan.input_writes, plan.partition_checks, plan.condition_views}) {
    encoded = lappend(encoded, element);
  }
  return encoded;
}

WritePlan decode_write_plan(const List* encoded) {
  const auto get_list = [&](int index) { return list_nth_node(List, encoded, index); };
  const auto get_integer = [&](int index) { return list_nth_int(get_list(0), index); };
  return {.relation_id = static_cast<Oid>(get_integer(0)),
          .command = static_cast<SqlWriteCommand>(get_integer(1)),
          .source_attributes = get_list(1),
          .assignments = get_list(2),
          .conditions = get_list(3),
          .condition_views = get_list(12),
          .assumed_values = get_list(4),
          .returning = get_list(5),
          .is_blind = get_integer(2) != 0,
          .can_return_at_commit = get_integer(11) != 0,
          .blind_values = get_list(6),
          .program = get_list(7),
          .program_inputs = get_list(8),
          .has_volatile_source = get_integer(3) != 0,
          .can_queue_rows = get_integer(4) != 0,
          .has_unchecked_reads = get_integer(5) != 0,
          .has_self_reference = get_integer(6) != 0,
          .assigns_read_values = get_integer(7) != 0,
          .scans_target = get_integer(8) != 0,
          .is_deferrable = get_integer(9) != 0,
          .allows_repeated_keys = get_integer(10) != 0,
          .merge_clauses = get_list(9),
          .input_writes = get_list(10),
          .partition_checks = get_list(11)};
}

void append_blind_value(WritePlan& plan, const BlindValue& value) {
  plan.blind_values = lappend(
      lappend(plan.blind_values,
              make_integer_list(value.attribute, value.action, value.guard, value.is_negated)),
      value.expression);
}

void set_row_program(WritePlan& plan, std::string_view program, List* inputs) {
  const Datum bytes = make_datum({TypeKind::kBinary}, program);
  plan.program = lappend(NIL, makeConst(BYTEAOID, -1, InvalidOid, -1, bytes, false, false));
  plan.program_inputs = inputs;
}

void append_merge_clause(WritePlan& plan, const WriteClause& clause) {
  plan.merge_clauses =
      lappend(plan.merge_clauses, make_integer_list(clause.command, list_length(plan.assignments),
                                                    list_length(clause.assignments)));
  plan.assignments = list_concat(plan.assignments, clause.assignments);
}

std::vector<WriteClause> list_clauses(const WritePlan& plan) {
  if (plan.command != SqlWriteCommand::kMerge) return {{plan.command, plan.assignments}};
  std::vector<WriteClause> clauses;
  foreach_ptr(List, fields, plan.merge_clauses) {
    List* assignments = pg_call([&] {
      return list_truncate(list_copy_tail(plan.assignments, lsecond_int(fields)),
                           lthird_int(fields));
    });
    clauses.push_back({static_cast<SqlWriteCommand>(linitial_int(fields)), assignments});
  }
  return clauses;
}

List* describe_result_columns(const WritePlan& plan) {
  List* columns = NIL;
  foreach_node(TargetEntry, entry, plan.returning) {
    const auto* expression = reinterpret_cast<Node*>(entry->expr);
    TargetEntry* column = flatCopyTargetEntry(entry);
    column->expr = reinterpret_cast<Expr*>(
        makeNullConst(exprType(expression), exprTypmod(expression), exprCollation(expression)));
    columns = lappend(columns, column);
  }
  return columns;
}

std::string_view get_row_program(const WritePlan& plan) {
  if (plan.program == NIL) return {};
  const Pointer bytes = DatumGetPointer(linitial_node(Const, plan.program)->constvalue);
  return {VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes)};
}

std::vector<BlindValue> list_blind_values(const WritePlan& plan) {
  std::vector<BlindValue> values;
  for (int index = 0; index < list_length(plan.blind_values); index += 2) {
    const List* fields = list_nth_node(List, plan.blind_values, index);
    values.push_back({.attribute = static_cast<AttrNumber>(list_nth_int(fields, 0)),
                      .action = static_cast<UpdateAction>(list_nth_int(fields, 1)),
                      .guard = static_cast<VersionGuard>(list_nth_int(fields, 2)),
                      .is_negated = list_nth_int(fields, 3) != 0,
                      .expression = static_cast<Expr*>(list_nth(plan.blind_values, index + 1))});
  }
  return values;
}

Bitmapset* find_used_attributes(Node* node, int varno, Relation relation) {
  AttributeSearch search{.varno = varno, .descriptor = RelationGetDescr(relation)};
  collect_attributes(node, &search);
  return search.attributes;
}

}  // namespace nyala
