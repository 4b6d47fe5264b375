// CREATE TABLE, and the checks of a table definition that ALTER TABLE shares.
#include "protocol/master_conversion.h"

#include <algorithm>
#include <array>

#include "common/data/hidden_key.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/user_types.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/user_code.h"
#include "gateway/ddl/statement/index_statements.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/retention/retention_policy.h"
#include "protocol/sql_rules_message.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_collation.h>
}

namespace nyala {
namespace {

void check_create_statement(const CreateStmt* statement) {
  if (statement->partbound != nullptr) {
    throw_unsupported("PARTITION OF is not supported within CREATE SCHEMA",
                      "Use a separate statement.");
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

std::string get_range_column_name(const PartitionSpec* partitioning) {
  const auto* element = linitial_node(PartitionElem, partitioning->partParams);
  if (partitioning->strategy != PARTITION_STRATEGY_RANGE ||
      list_length(partitioning->partParams) != 1 || element->collation != NIL ||
      element->opclass != NIL || element->name == nullptr) {
    throw_unsupported("PARTITION BY supports only RANGE of one column",
                      "Every table is hash partitioned; set the count with WITH (tablets = N).");
  }
  return element->name;
}

TableOptions parse_create_options(const CreateStmt* statement) {
  TableOptions options = parse_table_options(statement->options);
  if (statement->partspec != nullptr) {
    if (options.range_column) {
      throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                     .message = "table option \"range_column\" conflicts with PARTITION BY"};
    }
    options.range_column = get_range_column_name(statement->partspec);
  }
  if (options.ranges && !options.range_column) {
    throw SqlError{
        .sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
        .message = "table option \"ranges\" requires PARTITION BY RANGE or range_column"};
  }
  return options;
}

/// Gives a new relation the range column of `options`, if any, and returns its initial ranges.
std::vector<KeyRange> define_ranges(Relation relation, const TableOptions& options) {
  if (!options.range_column) return {};
  const auto table = get_relation_table(relation);
  const ColumnSchema* column = table->schema.find_column(*options.range_column);
  if (column == nullptr || is_hidden_column(column->id)) {
    throw SqlError{.sqlstate = ERRCODE_UNDEFINED_COLUMN,
                   .message = fmt::format("column \"{}\" named in partition key does not exist",
                                          *options.range_column)};
  }
  set_range_attribute(RelationGetRelid(relation), get_attribute_number(column->id));
  if (is_catalog_worker()) return {};
  return options.ranges ? parse_ranges(*options.ranges, *column)
                        : read_retention_policy(relation).list_missing_ranges({}, get_local_time());
}

/// True for an index that restricts rows, other than the primary key. Requires PostgreSQL mode.
bool has_unenforceable_index(Relation relation) {
  if (relation->rd_rel->relkind == RELKIND_MATVIEW) return false;
  foreach_oid(index_id, RelationGetIndexList(relation)) {
    const auto* index = static_cast<Form_pg_index>(
        GETSTRUCT(SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index_id))));
    if ((index->indisunique || index->indisexclusion) &&
        index_id != RelationGetPrimaryKeyIndex(relation, false)) {
      return true;
    }
  }
  return false;
}

template <bool (*kIsMatch)(Oid)>
bool has_matching_function(Node* node, void*) {
  if (node == nullptr) return false;
  const auto is_match = [](Oid id, void*) { return kIsMatch(id); };
  return walk_domain_checks(node, has_matching_function<kIsMatch>) ||
         check_functions_in_node(node, is_match, nullptr) ||
         expression_tree_walker(node, has_matching_function<kIsMatch>, nullptr);
}

bool is_user_function(Oid function_id) { return function_id >= FirstNormalObjectId; }

}  // namespace

bool is_builtin_expression(Node* expression) {
  return !has_matching_function<can_run_user_code>(expression, nullptr);
}

bool has_user_function(Node* expression) {
  return has_matching_function<is_user_function>(expression, nullptr);
}

Oid find_created_relation(const RangeVar* name) {
  return pg_call([&] {
    CommandCounterIncrement();
    return get_relname_relid(name->relname, RangeVarGetCreationNamespace(name));
  });
}

Oid create_missing_relation(const RangeVar* name, const RunStatement& run_statement) {
  const Oid former_id = find_created_relation(name);
  run_statement();
  // While the statement waited for the DDL lock, others may have dropped or created the relation.
  const Oid relation_id = find_created_relation(name);
  return relation_id != former_id && get_pending_definition(relation_id).is_created ? relation_id
                                                                                    : InvalidOid;
}

void reject_unique_constraint() {
  throw_unsupported("UNIQUE, EXCLUDE and deferrable constraints are not supported by Nyala",
                    "Only the primary key is unique. Omit the constraint, or make its columns a "
                    "PRIMARY KEY that is NOT DEFERRABLE.");
}

void reject_foreign_key() {
  throw_unsupported("foreign keys are supported by Nyala only as NOT ENFORCED",
                    "Omit the constraint, or write FOREIGN KEY (...) REFERENCES ... NOT ENFORCED.");
}

void check_table_definition(Relation relation) {
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(relation), index);
    if (!attribute->attisdropped) check_column(attribute);
  }
  const auto table = get_relation_table(relation);
  for (const ColumnId id : table->schema.key_columns) {
    if (is_hidden_column(id)) continue;
    const Form_pg_attribute attribute =
        TupleDescAttr(RelationGetDescr(relation), get_attribute_number(id) - 1);
    const ColumnType type = pg_call([&] { return resolve_column_type(*attribute); });
    if (!type.is_stored_as_text()) continue;
    const bool is_range_column =
        attribute->attnum == get_range_attribute(RelationGetRelid(relation));
    if (type.can_be_key() && !is_range_column) continue;
    throw_unsupported(
        fmt::format("{} column \"{}\" cannot have type {}",
                    is_range_column ? "range" : "primary key", NameStr(attribute->attname),
                    pg_call([&] { return format_type_be(attribute->atttypid); })),
        "Use text or varchar.");
  }
  if (pg_call([&] { return has_unenforceable_index(relation); })) reject_unique_constraint();
  if (relation->rd_rel->relhastriggers) reject_foreign_key();
  read_retention_policy(relation);
}

void record_created_table(Relation relation, const TableOptions& options,
                          std::span<const KeyRange> ranges) {
  const Oid relation_id = RelationGetRelid(relation);
  Schema schema = get_relation_table(relation)->schema;
  const std::set<ColumnId> indexed_columns = list_indexed_columns(relation_id);
  for (ColumnSchema& column : schema.columns) {
    column.is_indexed = indexed_columns.contains(column.id);
    if (!schema.is_key_column(column.id)) {
      column.default_value = find_constant_default(relation, column).value_or(Value());
    }
  }
  if (schema.version_column && options.tombstone_retention_ms != 0)
    schema.tombstone_retention = std::chrono::milliseconds(options.tombstone_retention_ms);
  // The masters have accepted a replayed table, which can have placeholders for dropped columns.
  if (!is_catalog_worker()) get_or_throw(validate_schema(schema));
  // Without a primary key, hash_columns waits for ADD PRIMARY KEY, as in the output of pg_dump.
  const size_t hash_column_count =
      has_hidden_key(schema) ? kHiddenKeyColumns.size() : options.hash_column_count;
  if (hash_column_count > schema.key_columns.size()) {
    throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                   .message = fmt::format("hash_columns={} exceeds the {} primary key columns",
                                          options.hash_column_count, schema.key_columns.size())};
  }
  pb::TableChange change;
  pb::CreateTable& creation = *change.mutable_create_table();
  creation.set_schema(encode_schema(schema));
  creation.set_max_column_id(RelationGetNumberOfAttributes(relation));
  creation.set_is_rewrite(options.is_rewrite);
  creation.set_history_window_ms(options.history_window_ms);
  creation.set_replication_factor(options.replication_factor);
  pb::PartitionSchema& partition_schema = *creation.mutable_partition_schema();
  partition_schema.set_bucket_count(options.tablet_count);
  partition_schema.set_hash_column_count(hash_column_count);
  if (const AttrNumber attribute = get_range_attribute(relation_id);
      attribute != InvalidAttrNumber) {
    const auto key_column = std::ranges::find(schema.key_columns, get_column_id(attribute));
    if (key_column == schema.key_columns.end()) {
      throw_unsupported("the primary key must include the column of PARTITION BY RANGE");
    }
    partition_schema.set_range_key_index(key_column - schema.key_columns.begin());
  }
  for (const KeyRange& range : ranges) *creation.add_ranges() = convert_to_message(range);
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  if (is_catalog_worker()) return;
  pb::TableChange rule_change;
  *rule_change.mutable_set_sql_rules() =
      remove_shared_defaults(read_relation_rules(relation), schema);
  if (has_rules(rule_change.set_sql_rules()))
    record_table_change(relation_id, get_table_name(relation_id), std::move(rule_change));
}

void create_table(CreateStmt* statement, const RunStatement& run_statement) {
  check_create_statement(statement);
  const TableOptions options = parse_create_options(statement);
  List* option_list = std::exchange(statement->options, list_heap_options(statement->options));
  statement->partspec = nullptr;
  statement->accessMethod = const_cast<char*>(kAccessMethodName);

  const bool is_present = OidIsValid(find_created_relation(statement->relation));
  run_statement();
  if (is_present) return;  // IF NOT EXISTS.

  const Oid relation_id = find_created_relation(statement->relation);
  store_table_options(relation_id, option_list);
  const OpenRelation table(relation_id, NoLock);
  const std::vector<KeyRange> ranges = define_ranges(table.get_relation(), options);
  check_table_definition(table.get_relation());
  record_created_table(table.get_relation(), options, ranges);
}

}  // namespace nyala
