#include "gateway/catalog/relation_table.h"

#include <algorithm>

#include "common/data/hidden_key.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_cache.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/version_column.h"
#include "gateway/context/backend_context.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <access/genam.h>
#include <access/relation.h>
#include <access/tupdesc_details.h>
#include <catalog/pg_class.h>
#include <commands/defrem.h>
#include <commands/seclabel.h>
#include <utils/inval.h>
}

namespace nyala {

struct CachedRelationTables : RelationCache<std::shared_ptr<const RelationTable>> {};

namespace {

constexpr auto kFetchTimeout = std::chrono::seconds(30);

CachedRelationTables& get_cache() { return get_process_context().relation_tables.get_state(); }

ColumnSchema read_column(Relation relation, Form_pg_attribute attribute) {
  const std::optional<Type> type =
      pg_call([&] { return resolve_column_type(*attribute).stored_type; });
  if (!type) {
    const char* type_name = pg_call(
        [&] { return format_type_with_typemod(attribute->atttypid, attribute->atttypmod); });
    throw_unsupported(
        fmt::format("column \"{}\" has type {}, which Nyala tables do not support",
                    NameStr(attribute->attname), type_name),
        "Use boolean, smallint, integer, bigint, real, double precision, numeric, "
        "text, varchar, char, bytea, uuid, date, timestamp, timestamptz, time, timetz, json, "
        "jsonb, interval, inet, cidr, macaddr, an enum, an array of one of those, or a domain.");
  }
  ColumnSchema column{.id = get_column_id(attribute->attnum),
                      .name = NameStr(attribute->attname),
                      .type = *type,
                      .is_nullable = !attribute->attnotnull};
  if (attribute->atthasmissing) {
    const AttrMissing& missing = RelationGetDescr(relation)->constr->missing[attribute->attnum - 1];
    column.default_value = copy_value(pg_call(
        [&] { return convert_column_datum(column, attribute->atttypid, missing.am_value); }));
  }
  return column;
}

std::vector<ColumnId> read_key_columns(Relation relation) {
  std::vector<ColumnId> key_columns;
  const Oid index_id = pg_call([&] { return RelationGetPrimaryKeyIndex(relation, false); });
  if (!OidIsValid(index_id)) return key_columns;
  const HeapTuple tuple =
      pg_call([&] { return SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index_id)); });
  const auto* index = reinterpret_cast<Form_pg_index>(GETSTRUCT(tuple));
  for (int position = 0; position < index->indnkeyatts; ++position) {
    key_columns.push_back(get_column_id(index->indkey.values[position]));
  }
  return key_columns;
}

void define_hidden_key(Oid relation_id, Schema& schema) {
  const ColumnId range_column_id = get_column_id(get_range_attribute(relation_id));
  for (ColumnSchema& column : schema.columns) {
    if (column.id != range_column_id) continue;
    column.is_nullable = false;
    schema.key_columns = {column.id};
  }
  add_hidden_key(schema);
}

ObjectAddress get_relation_address(Oid relation_id) { return {RelationRelationId, relation_id, 0}; }

TableHandle try_open_table(TableId id) {
  if (!id) return nullptr;
  Result<TableHandle> table = open_cached_table(id, kFetchTimeout);
  if (!table && table.error().code == ErrorCode::kNotFound) return nullptr;
  return get_or_throw(std::move(table));
}

}  // namespace

bool is_nyala_relation(Relation relation) {
  return relation->rd_tableam == get_table_access_method();
}

bool is_nyala_relation(Oid relation_id) {
  if (relation_id < FirstNormalObjectId) return false;
  const HeapTuple tuple = SearchSysCache1(RELOID, ObjectIdGetDatum(relation_id));
  if (!HeapTupleIsValid(tuple)) return false;
  const Oid access_method_id = reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple))->relam;
  ReleaseSysCache(tuple);
  return access_method_id >= FirstNormalObjectId &&
         access_method_id == get_table_am_oid(kAccessMethodName, true);
}

List* list_nyala_relations(Oid namespace_id) {
  const Oid access_method_id = get_table_am_oid(kAccessMethodName, false);
  List* relation_ids = NIL;
  const Relation catalog = table_open(RelationRelationId, AccessShareLock);
  const SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 0, nullptr);
  while (const HeapTuple tuple = systable_getnext(scan)) {
    const auto* entry = reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple));
    if (entry->relam == access_method_id &&
        (!OidIsValid(namespace_id) || entry->relnamespace == namespace_id)) {
      relation_ids = lappend_oid(relation_ids, entry->oid);
    }
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return relation_ids;
}

std::shared_ptr<const RelationTable> get_relation_table(Relation relation) {
  const Oid relation_id = RelationGetRelid(relation);
  CachedRelationTables& cache = get_cache();
  if (const auto entry = cache.values.find(relation_id); entry != cache.values.end()) {
    return entry->second;
  }
  const uint64_t initial_invalidation_count = cache.invalidation_count;
  auto table = std::make_shared<RelationTable>();
  table->table_id = get_table_id(relation_id);
  table->schema.key_columns = read_key_columns(relation);
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(relation), index);
    if (!attribute->attisdropped) table->schema.columns.push_back(read_column(relation, attribute));
  }
  if (table->schema.key_columns.empty()) define_hidden_key(relation_id, table->schema);
  define_version_column(relation, table->schema);
  // After a rollback, an open relation keeps its stale columns until it is opened again.
  if (cache.invalidation_count == initial_invalidation_count && relation->rd_isvalid) {
    cache.values[relation_id] = table;
  }
  return table;
}

std::optional<int> find_padded_length(Relation relation, ColumnId id) {
  if (is_hidden_column(id)) return std::nullopt;
  const auto* attribute = TupleDescAttr(RelationGetDescr(relation), get_attribute_number(id) - 1);
  return pg_call([&] { return resolve_column_type(*attribute).find_padded_length(); });
}

void invalidate_relation_table(Oid relation_id) { get_cache().invalidate_relation(relation_id); }

// The ID is a security label, because PostgreSQL versions a label and drops it with its relation.
TableId get_table_id(Oid relation_id) {
  const ObjectAddress address = get_relation_address(relation_id);
  const char* label = pg_call([&] { return GetSecurityLabel(&address, kAccessMethodName); });
  return {label == nullptr ? 0 : std::strtoull(label, nullptr, 10)};
}

void set_table_id(Oid relation_id, TableId table_id) {
  const ObjectAddress address = get_relation_address(relation_id);
  const std::string label = fmt::to_string(table_id);
  pg_call([&] {
    SetSecurityLabel(&address, kAccessMethodName, label.c_str());
    CacheInvalidateRelcacheByRelid(relation_id);
    CommandCounterIncrement();
  });
}

TableHandle open_table_for_scan(Relation relation) {
  const std::shared_ptr<const RelationTable> local = get_relation_table(relation);
  const PendingDefinition pending =
      get_transaction().get_ddl().get_definition(RelationGetRelid(relation));
  if (!local->table_id || pending.is_truncated) return nullptr;
  if (pending.has_dropped_range) {
    throw_unsupported("cannot use a table in the transaction that drops one of its ranges");
  }
  TableHandle table = get_or_throw(open_cached_table(local->table_id, kFetchTimeout));
  // Column IDs ascend, so a cached table that lacks any added column lacks the last one.
  const auto columns = local->schema.columns | std::views::reverse;
  const auto last_column = std::ranges::find_if_not(columns, is_hidden_column, &ColumnSchema::id);
  if (!pending.is_changed && last_column != columns.end() &&
      table->schema.find_column(last_column->id) == nullptr) {
    table = get_or_throw(fetch_table(local->table_id, kFetchTimeout));
  }
  return table;
}

TableHandle open_table_for_write(Relation relation) {
  const PendingDefinition pending =
      get_transaction().get_ddl().get_definition(RelationGetRelid(relation));
  if (!pending.is_created && !pending.is_truncated &&
      (pending.needs_new_tablet_schema || pending.has_added_range)) {
    throw_unsupported(
        fmt::format(
            "cannot write table \"{}\" in the transaction that changed its columns or ranges",
            RelationGetRelationName(relation)),
        pending.has_added_range
            ? "Commit the change first."
            : "Commit the change first, or write the table once while no cursor or query uses it.");
  }
  return open_table_for_scan(relation);
}

double get_row_count_estimate(Relation relation) {
  const TableId id = get_relation_table(relation)->table_id;
  return id ? static_cast<double>(get_shared_state().get_table_slot(id).row_count) : 0;
}

TableHandle open_stored_table(Oid relation_id) { return try_open_table(get_table_id(relation_id)); }

std::vector<TableHandle> open_all_tables() {
  std::vector<TableHandle> tables;
  const List* relation_ids = pg_call([] { return list_nyala_relations(InvalidOid); });
  for (int index = 0; index < list_length(relation_ids); ++index) {
    TableHandle table = open_stored_table(list_nth_oid(relation_ids, index));
    if (table) tables.push_back(std::move(table));
  }
  for (const TableId id : get_transaction().get_ddl().list_dropped_tables()) {
    if (TableHandle table = try_open_table(id)) tables.push_back(std::move(table));
  }
  return tables;
}

OpenRelation::OpenRelation(Oid relation_id, LOCKMODE lock_mode)
    : relation_(pg_call([&] { return relation_open(relation_id, lock_mode); })) {}

}  // namespace nyala
