// CREATE TABLE, and the checks of a table definition that ALTER TABLE shares.
#include "protocol/master.pb.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/statement/table_options.h"
#include "gateway/ddl/statement/table_statements.h"
#include "gateway/postgres/datum_conversion.h"
#include "gateway/postgres/error_bridge.h"
#include "protocol/sql_rules_message.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_collation.h>
}

namespace nyala {
namespace {

void check_create_statement(const CreateStmt* statement) {
  if (statement->partbound != nullptr) {
    throw_unsupported("PARTITION OF is not supported by Nyala",
                      "Use SELECT nyala.add_range_partition('table', lower, upper).");
  }
  if (statement->inhRelations != NIL || statement->ofTypename != nullptr) {
    throw_unsupported("inheritance and typed tables are not supported by Nyala");
  }
  if (statement->relation->relpersistence != RELPERSISTENCE_PERMANENT ||
      statement->tablespacename != nullptr ||
      (statement->accessMethod != nullptr &&
       std::string_view(statement->accessMethod) != kAccessMethodName)) {
    throw_unsupported("UNLOGGED, TABLESPACE and USING are not supported by Nyala",
                      "A gateway stores only temporary tables. Use CREATE TEMPORARY TABLE.");
  }
}

void check_column(Form_pg_attribute attribute) {
  if (attribute->attgenerated != '\0') {
    throw_unsupported(fmt::format("generated column \"{}\" is not supported by Nyala",
                                  NameStr(attribute->attname)),
                      "Compute the value in a view.");
  }
  constexpr std::array<Oid, 3> kByteOrderCollations = {InvalidOid, DEFAULT_COLLATION_OID,
                                                       C_COLLATION_OID};
  if (!std::ranges::contains(kByteOrderCollations, attribute->attcollation)) {
    throw_unsupported(fmt::format("the collation of column \"{}\" is not supported by Nyala",
                                  NameStr(attribute->attname)),
                      "Text columns are ordered by bytes. Use COLLATE in queries.");
  }
}

/// Returns the position of the column of PARTITION BY RANGE within the primary key.
uint32_t get_range_key_index(const PartitionSpec* partitioning, const Schema& schema) {
  const auto* element = linitial_node(PartitionElem, partitioning->partParams);
  const ColumnSchema* column =
      element->name == nullptr ? nullptr : schema.find_column(element->name);
  if (partitioning->strategy != PARTITION_STRATEGY_RANGE ||
      list_length(partitioning->partParams) != 1 || element->collation != NIL ||
      element->opclass != NIL || column == nullptr || !schema.is_key_column(column->id)) {
    throw_unsupported("PARTITION BY supports only RANGE of one primary key column",
                      "Every table is hash partitioned; set the count with WITH (tablets = N).");
  }
  return std::ranges::find(schema.key_columns, column->id) - schema.key_columns.begin();
}

void record_created_table(Relation relation, const TableOptions& options,
                          const PartitionSpec* partitioning) {
  Schema schema = get_relation_table(relation)->schema;
  for (ColumnSchema& column : schema.columns) {
    if (!schema.is_key_column(column.id)) {
      column.default_value = find_constant_default(relation, column).value_or(Value());
    }
  }
  // The masters have accepted a replayed table, which can have placeholders for dropped columns.
  if (!is_catalog_worker()) get_or_throw(validate_schema(schema));
  if (options.hash_column_count > schema.key_columns.size()) {
    throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                   .message = fmt::format("hash_columns={} exceeds the {} primary key columns",
                                          options.hash_column_count, schema.key_columns.size())};
  }
  pb::TableChange change;
  pb::CreateTable& creation = *change.mutable_create_table();
  creation.set_schema(encode_schema(schema));
  creation.set_history_window_ms(options.history_window_ms);
  creation.set_replication_factor(options.replication_factor);
  pb::PartitionSchema& partition_schema = *creation.mutable_partition_schema();
  partition_schema.set_bucket_count(options.tablet_count);
  partition_schema.set_hash_column_count(options.hash_column_count);
  if (partitioning != nullptr) {
    partition_schema.set_range_key_index(get_range_key_index(partitioning, schema));
  }
  const Oid relation_id = RelationGetRelid(relation);
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  if (is_catalog_worker()) return;
  pb::TableChange rule_change;
  *rule_change.mutable_set_sql_rules() =
      remove_shared_defaults(read_relation_rules(relation), schema);
  if (has_rules(rule_change.set_sql_rules()))
    record_table_change(relation_id, get_table_name(relation_id), std::move(rule_change));
}

bool has_user_function(Node* node, void*) {
  if (node == nullptr) return false;
  const auto is_user_function = [](Oid id, void*) { return id >= FirstNormalObjectId; };
  return check_functions_in_node(node, is_user_function, nullptr) ||
         expression_tree_walker(node, has_user_function, nullptr);
}

}  // namespace

bool is_builtin_expression(Node* expression) { return !has_user_function(expression, nullptr); }

Oid find_created_relation(const RangeVar* name) {
  return pg_call([&] {
    CommandCounterIncrement();
    return get_relname_relid(name->relname, RangeVarGetCreationNamespace(name));
  });
}

void check_table_definition(Relation relation) {
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(relation), index);
    if (!attribute->attisdropped) check_column(attribute);
  }
  const auto table = get_relation_table(relation);
  for (const ColumnId id : table->schema.key_columns) {
    const Form_pg_attribute attribute =
        TupleDescAttr(RelationGetDescr(relation), get_attribute_number(id) - 1);
    if (!is_stored_as_text(attribute->atttypid)) continue;
    throw_unsupported(
        fmt::format("primary key column \"{}\" cannot have type {}", NameStr(attribute->attname),
                    pg_call([&] { return format_type_be(attribute->atttypid); })),
        "Use text or varchar.");
  }
  if (table->schema.key_columns.empty()) {
    throw_unsupported(
        fmt::format("table \"{}\" needs a primary key", RelationGetRelationName(relation)),
        "Declare a PRIMARY KEY that is not deferrable in CREATE TABLE itself, such as \"id "
        "bigserial PRIMARY KEY\", or use CREATE TEMPORARY TABLE.");
  }
  if (list_length(pg_call([&] { return RelationGetIndexList(relation); })) != 1) {
    throw_unsupported("UNIQUE and EXCLUDE constraints are not supported by Nyala",
                      "Only the primary key is unique.");
  }
  if (relation->rd_rel->relhastriggers) {
    throw_unsupported("foreign keys are not supported by Nyala",
                      "Omit the constraint, or document it with NOT ENFORCED.");
  }
}

void create_table(CreateStmt* statement, const RunStatement& run_statement) {
  check_create_statement(statement);
  List* option_list = std::exchange(statement->options, NIL);
  const TableOptions options = parse_table_options(option_list);
  const PartitionSpec* partitioning = std::exchange(statement->partspec, nullptr);
  statement->accessMethod = const_cast<char*>(kAccessMethodName);

  const bool is_present = OidIsValid(find_created_relation(statement->relation));
  run_statement();
  if (is_present) return;  // IF NOT EXISTS.

  const Oid relation_id = find_created_relation(statement->relation);
  store_table_options(relation_id, option_list);
  const OpenRelation table(relation_id, NoLock);
  check_table_definition(table.get_relation());
  record_created_table(table.get_relation(), options, partitioning);
}

}  // namespace nyala
