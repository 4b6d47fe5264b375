#include "client/master_call.h"

#include "gateway/ddl/statement/sql_rules.h"

#include <algorithm>
#include <map>

#include "common/data/hidden_key.h"
#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/ddl/statement/default_sequences.h"
#include "gateway/ddl/statement/sql_objects.h"
#include "gateway/ddl/statement/type_rules.h"
#include "gateway/ddl/statement/view_features.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/sql_rules_message.h"

extern "C" {
#include <access/relation.h>
#include <access/transam.h>
#include <catalog/pg_collation_d.h>
#include <optimizer/optimizer.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
#include <utils/ruleutils.h>
}

namespace nyala {
namespace {

/// These make the text of an expression the same in every session.
constexpr std::pair<const char*, const char*> kDeparseSettings[] = {
    {"search_path", "pg_catalog"},
    {"DateStyle", "ISO"},
    {"IntervalStyle", "postgres"},
    {"TimeZone", "UTC"},
    {"bytea_output", "hex"},
    {"extra_float_digits", "1"},
    {"quote_all_identifiers", "off"},
    {"standard_conforming_strings", "on"},
    {"array_nulls", "on"},
    {"transform_null_equals", "off"},
    {"lc_monetary", "C"}};

std::string format_expression(Relation relation, const char* node_text) {
  const char* text = nullptr;
  run_with_rule_settings([&] {
    text = pg_call([&] {
      return deparse_expression(
          static_cast<Node*>(stringToNode(node_text)),
          deparse_context_for(RelationGetRelationName(relation), RelationGetRelid(relation)), false,
          false);
    });
  });
  return text;
}

void add_check(Relation relation, const Schema& schema, const ConstrCheck& check,
               pb::SqlRules::Check& rule) {
  rule.set_name(check.ccname);
  rule.set_expression(format_expression(relation, check.ccbin));
  const Bitmapset* attributes = pg_call([&] {
    Bitmapset* members = nullptr;
    pull_varattnos(static_cast<Node*>(stringToNode(check.ccbin)), 1, &members);
    return members;
  });
  const auto is_used = [&](AttrNumber attribute) {
    return bms_is_member(attribute - FirstLowInvalidHeapAttributeNumber, attributes);
  };
  for (const ColumnSchema& column : schema.columns) {
    // A reference to the whole row has InvalidAttrNumber.
    if (is_used(InvalidAttrNumber) || is_used(get_attribute_number(column.id)))
      rule.add_column_ids(column.id.value);
  }
}

bool collect_user_functions(Node* node, void* function_ids) {
  if (node == nullptr) return false;
  const auto add_function = [](Oid function_id, void* context) {
    List*& ids = *static_cast<List**>(context);
    if (function_id >= FirstNormalObjectId &&
        get_namespace_name(get_func_namespace(function_id)) != std::string_view("nyala")) {
      ids = list_append_unique_oid(ids, function_id);
    }
    return false;
  };
  check_functions_in_node(node, add_function, function_ids);
  return expression_tree_walker(node, collect_user_functions, function_ids);
}

void add_function_signatures(const char* node_text, pb::SqlRules& rules) {
  List* function_ids = NIL;
  pg_call(
      [&] { collect_user_functions(static_cast<Node*>(stringToNode(node_text)), &function_ids); });
  foreach_oid(function_id, function_ids) {
    rules.mutable_details()->add_function_signatures(
        pg_call([&] { return format_function_signature(function_id); }));
  }
}

/// Records the names that do not follow from the masters' name of the table.
void add_names(Relation relation, pb::SqlRules& rules) {
  const std::string name = RelationGetRelationName(relation);
  const std::string schema_name =
      pg_call([&] { return get_namespace_name(RelationGetNamespace(relation)); });
  if ((schema_name == "public" ? name : schema_name).contains('.'))
    rules.mutable_details()->set_schema_name(schema_name);
  const char* key_name =
      pg_call([&] { return get_rel_name(RelationGetPrimaryKeyIndex(relation, true)); });
  if (key_name != nullptr && key_name != name + "_pkey")
    rules.mutable_details()->set_primary_key_name(key_name);
}

/// Returns the checks, and the defaults that exist, without their constants.
pb::SqlRules read_rule_expressions(Relation relation) {
  pb::SqlRules rules;
  rules.set_is_materialized_view(relation->rd_rel->relkind == RELKIND_MATVIEW);
  rules.set_is_unpopulated_view(!RelationIsPopulated(relation) && can_record_unpopulated_views());
  if (relation->rd_rel->relrowsecurity) rules.mutable_details()->set_has_row_security(true);
  if (relation->rd_rel->relforcerowsecurity) rules.mutable_details()->set_forces_row_security(true);
  // An invalidation can replace the relation's descriptor while an expression is formatted.
  const TupleConstr* constraints =
      pg_call([&] { return CreateTupleDescCopyConstr(RelationGetDescr(relation)); })->constr;
  const TupleConstr no_constraints{};
  if (constraints == nullptr) constraints = &no_constraints;
  const auto table = get_relation_table(relation);
  for (const ConstrCheck& check : std::span(constraints->check, constraints->num_check)) {
    add_check(
        relation, table->schema, check,
        check.ccenforced ? *rules.add_checks() : *rules.mutable_details()->add_unenforced_checks());
    add_function_signatures(check.ccbin, rules);
  }
  for (const AttrDefault& column_default :
       std::span(constraints->defval, constraints->num_defval)) {
    pb::SqlRules::Default& rule = *rules.add_defaults();
    rule.set_column_id(get_column_id(column_default.adnum).value);
    rule.set_expression(format_expression(relation, column_default.adbin));
    add_function_signatures(column_default.adbin, rules);
  }
  for (const ColumnSchema& column : table->schema.columns) {
    if (is_hidden_column(column.id)) continue;
    const int index = get_attribute_number(column.id) - 1;
    const FormData_pg_attribute attribute = *TupleDescAttr(RelationGetDescr(relation), index);
    if (attribute.attidentity != '\0') rules.add_defaults()->set_column_id(column.id.value);
    add_type_rules(attribute, rules);
    if (attribute.attcollation == C_COLLATION_OID)
      rules.mutable_details()->add_c_collation_column_ids(column.id.value);
  }
  record_default_sequences(relation, rules);
  add_names(relation, rules);
  return rules;
}

/// The preceding_position of one sequence ID can differ between gateways, and needs no correction.
void copy_sequence_positions(const pb::SqlRules& stored_rules, pb::SqlRules& rules) {
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    for (const pb::SqlRules::Sequence& stored : stored_rules.sequences()) {
      if (stored.sequence_id() == sequence.sequence_id() && stored.has_preceding_position())
        sequence.set_preceding_position(stored.preceding_position());
    }
  }
}

/// Returns false if a transaction is changing the relation.
bool add_rule_correction(Oid relation_id, const pb::TableDefinition& table,
                         pb::ChangeCatalogRequest& request) {
  if (!pg_call([&] { return ConditionalLockRelationOid(relation_id, AccessShareLock); }))
    return false;
  try_definition(fmt::format("could not read the rules of table \"{}\"", table.name()), [&] {
    const OpenRelation relation(relation_id, NoLock);
    pb::SqlRules rules = remove_shared_defaults(read_relation_rules(relation.get_relation()),
                                                get_or_throw(decode_schema(table.schema())));
    copy_sequence_positions(table.sql_rules(), rules);
    if (rules.SerializeAsString() == table.sql_rules().SerializeAsString()) return;
    pb::TableChange& change = *request.add_changes();
    change.set_table_id(table.table_id());
    *change.mutable_set_sql_rules() = std::move(rules);
  });
  pg_call([&] { UnlockRelationOid(relation_id, AccessShareLock); });
  return true;
}

/// PostgreSQL accepts a default that fails, until a row uses it. Requires PostgreSQL mode.
Node* fold_default(Node* expression, const ColumnSchema& column) {
  const MemoryContext caller_memory = CurrentMemoryContext;
  Node* result = nullptr;
  PG_TRY();
  {
    result = eval_const_expressions(nullptr, expression);
  }
  PG_CATCH();
  {
    if (ERRCODE_TO_CATEGORY(geterrcode()) != ERRCODE_DATA_EXCEPTION) PG_RE_THROW();
    MemoryContextSwitchTo(caller_memory);
    const ErrorData* error = CopyErrorData();
    FlushErrorState();
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("column \"%s\" cannot have a constant default that fails: %s",
                   column.name.c_str(), error->message));
  }
  PG_END_TRY();
  return result;
}

}  // namespace

bool can_record_unpopulated_views() {
  const MasterClient& masters = get_backend_client().get_async_client().get_master_client();
  return masters.get_version_gate().is_feature_enabled(kUnpopulatedViewFeature);
}

void run_with_rule_settings(const std::function<void()>& function) {
  run_with_local_settings([&] {
    for (const auto& [name, value] : kDeparseSettings) set_setting(name, value);
    function();
  });
}

std::optional<Value> find_constant_default(Relation relation, const ColumnSchema& column) {
  bool is_constant = true;
  const ValueView value = pg_call([&]() -> ValueView {
    Node* expression = build_column_default(relation, get_attribute_number(column.id));
    if (expression == nullptr) return {};
    if (is_builtin_expression(expression)) expression = fold_default(expression, column);
    is_constant = IsA(expression, Const);
    if (!is_constant || castNode(Const, expression)->constisnull) return {};
    return convert_column_datum(column, exprType(expression),
                                castNode(Const, expression)->constvalue);
  });
  return is_constant ? std::optional(copy_value(value)) : std::nullopt;
}

std::string describe_sql_rules(Relation relation) {
  return read_rule_expressions(relation).SerializeAsString();
}

pb::SqlRules read_relation_rules(Relation relation) {
  pb::SqlRules rules = read_rule_expressions(relation);
  const auto existing_defaults = std::exchange(*rules.mutable_defaults(), {});
  const auto table = get_relation_table(relation);
  for (const ColumnSchema& column : table->schema.columns) {
    if (is_hidden_column(column.id)) continue;
    pb::SqlRules::Default& rule = *rules.add_defaults();
    const auto existing =
        std::ranges::find(existing_defaults, column.id.value, &pb::SqlRules::Default::column_id);
    if (existing != existing_defaults.end()) rule = *existing;
    rule.set_column_id(column.id.value);
    if (const std::optional<Value> constant = find_constant_default(relation, column)) {
      ByteWriter writer(*rule.mutable_constant());
      write_value(writer, view_value(*constant));
    }
  }
  return rules;
}

Result<void> reconcile_sql_rules(Duration timeout, const std::function<void()>& on_progress) {
  ASSIGN_OR_RETURN(
      const pb::ListTablesResponse response,
      call_master(get_backend_client(), kListTablesMethod, pb::ListTablesRequest(), timeout));
  std::map<TableId, const pb::TableDefinition*> tables;
  for (const auto& entry : response.tables()) tables[{entry.table().table_id()}] = &entry.table();

  pb::ChangeCatalogRequest request;
  bool is_current = true;
  run_transaction([&] {
    // A later entry that changes the rules of a table has a change of that table.
    request.set_expected_position(std::min(read_applied_position(), response.catalog_version()));
    request.set_ignores_unrelated_entries(true);
    foreach_oid(relation_id, pg_call([] { return list_nyala_relations(InvalidOid); })) {
      on_progress();
      const auto table = tables.find(get_table_id(relation_id));
      if (table != tables.end())
        is_current &= add_rule_correction(relation_id, *table->second, request);
    }
  });
  if (!is_current) return make_error(ErrorCode::kConflict, "the catalog is being changed");
  if (request.changes().empty()) return {};
  request.set_request_id(generate_request_id());
  request.set_reader_id(get_shared_state().reader_id);
  return call_master(get_backend_client(), kChangeCatalogMethod, request, timeout)
      .transform([](const auto&) {});
}

}  // namespace nyala
