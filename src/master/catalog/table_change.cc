#include "master/catalog/table_change.h"

#include <algorithm>
#include <map>

#include "common/data/hidden_key.h"
#include "common/limits.h"
#include "master/catalog/range_layout.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"
#include "protocol/sql_rules_message.h"
#include "protocol/table_defaults.h"

namespace nyala {
namespace {

constexpr size_t kMaxTableNameBytes = 1024;
constexpr uint64_t kMaxHistoryWindowMs = uint64_t{10} * 366 * 24 * 3600 * 1000;
constexpr uint32_t kMaxReplicationFactor = 7;

Result<void> set_table_name(pb::TableDefinition& table, const std::string& name) {
  if (name.empty() || name.size() > kMaxTableNameBytes ||
      !validate_value({TypeKind::kText}, name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a table name must be 1 to {} bytes of UTF-8: size={}", kMaxTableNameBytes,
                      name.size());
  }
  table.set_name(name);
  return {};
}

Result<void> set_history_window(pb::TableDefinition& table, uint64_t window_ms) {
  if (window_ms > kMaxHistoryWindowMs) {
    return make_error(ErrorCode::kLimitExceeded, "history_window_ms={} exceeds the limit of {}",
                      window_ms, kMaxHistoryWindowMs);
  }
  table.set_history_window_ms(window_ms == 0 ? kDefaultHistoryWindowMs : window_ms);
  return {};
}

Result<void> set_replication_factor(pb::TableDefinition& table, uint32_t replication_factor) {
  if (replication_factor == 0 || replication_factor > kMaxReplicationFactor) {
    return make_error(ErrorCode::kInvalidArgument, "replication_factor={} must be between 1 and {}",
                      replication_factor, kMaxReplicationFactor);
  }
  table.set_replication_factor(replication_factor);
  return {};
}

Result<PartitionSchema> resolve_partition_schema(const pb::PartitionSchema& message,
                                                 const Schema& schema) {
  PartitionSchema partition_schema = convert_from_message(message);
  const auto key_column_count = static_cast<uint32_t>(schema.key_columns.size());
  if (partition_schema.hash_column_count == 0) {
    const uint32_t range_key_index = partition_schema.range_key_index.value_or(0);
    partition_schema.hash_column_count = range_key_index > 0 ? range_key_index : key_column_count;
  }
  if (partition_schema.bucket_count == 0 || partition_schema.bucket_count > kMaxTabletsPerTable) {
    return make_error(ErrorCode::kLimitExceeded, "bucket_count={} must be between 1 and {}",
                      partition_schema.bucket_count, kMaxTabletsPerTable);
  }
  if (partition_schema.hash_column_count > key_column_count ||
      partition_schema.range_key_index.value_or(0) >= key_column_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "partition columns must be key columns: hash_column_count={} "
                      "range_key_index={} key_column_count={}",
                      partition_schema.hash_column_count,
                      partition_schema.range_key_index.value_or(0), key_column_count);
  }
  return partition_schema;
}

void allocate_tablet_ids(pb::RangeRecord& range, uint64_t& next_id) {
  renumber_tablets(range, next_id);
  range.clear_initial_table_index();
  range.clear_is_adopted();
}

Result<void> check_tablet_count(size_t tablet_count) {
  if (tablet_count <= kMaxTabletsPerTable) return {};
  return make_error(ErrorCode::kLimitExceeded, "the table would have {} tablets; the limit is {}",
                    tablet_count, kMaxTabletsPerTable);
}

Result<void> set_tablet_count(pb::TableRecord& table, uint32_t tablet_count) {
  pb::TableDefinition& definition = *table.mutable_definition();
  if (tablet_count < get_range_tablet_count(definition)) {
    return make_error(ErrorCode::kUnsupported, "tablets cannot be merged: tablets={} is below {}",
                      tablet_count, get_range_tablet_count(definition));
  }
  RETURN_IF_ERROR(check_tablet_count(size_t{tablet_count} * std::max(table.ranges_size(), 1)));
  definition.set_min_tablet_count(tablet_count);
  definition.clear_has_default_tablet_count();
  definition.clear_is_small();
  return {};
}

Result<void> validate_range(const pb::TableDefinition& table, const Schema& schema,
                            const pb::RangeBounds& bounds) {
  if (!table.partition_schema().has_range_key_index()) {
    return make_error(ErrorCode::kInvalidArgument, "the table has no range column");
  }
  const Type type = schema.get_key_types()[table.partition_schema().range_key_index()];
  for (std::string_view bound : {bounds.lower(), bounds.upper()}) {
    if (bound.empty()) continue;
    if (bound.size() > kMaxKeyBytes || split_key_column(bound, get_physical_type(type)).empty() ||
        !bound.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "a range bound is not a value of type {}",
                        type);
    }
  }
  if (!bounds.upper().empty() && bounds.lower() >= bounds.upper()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the lower bound of a range must be below its upper bound");
  }
  return {};
}

Result<void> insert_range(pb::TableRecord& table, const pb::RangeBounds& bounds, uint64_t& next_id,
                          uint32_t min_tablet_count = 0) {
  auto& ranges = *table.mutable_ranges();
  const uint32_t tablet_count =
      std::max(min_tablet_count, get_range_tablet_count(table.definition()));
  RETURN_IF_ERROR(check_tablet_count(count_tablets(table) + tablet_count));
  int index = ranges.size();
  while (index > 0 && is_range_below(bounds, ranges[index - 1].bounds())) --index;
  if (index > 0 && !is_range_below(ranges[index - 1].bounds(), bounds)) {
    return make_error(ErrorCode::kAlreadyExists, "the range overlaps an existing range");
  }
  pb::RangeRecord& range = *ranges.Add();
  *range.mutable_bounds() = bounds;
  range.set_creation_timestamp(table.definition().change_timestamp());
  add_range_tablets(range, table.definition().partition_schema().bucket_count(), tablet_count);
  allocate_tablet_ids(range, next_id);
  std::rotate(ranges.pointer_begin() + index, ranges.pointer_end() - 1, ranges.pointer_end());
  return {};
}

Result<void> drop_range(pb::TableRecord& table, const pb::RangeBounds& bounds) {
  auto& ranges = *table.mutable_ranges();
  const auto range = std::ranges::find_if(ranges, [&](const pb::RangeRecord& candidate) {
    return convert_from_message(candidate.bounds()) == convert_from_message(bounds);
  });
  if (range == ranges.end()) {
    return make_error(ErrorCode::kNotFound, "no range has exactly these bounds");
  }
  ranges.erase(range);
  return {};
}

Result<void> add_column(pb::TableDefinition& table, Schema& schema, const pb::AddColumn& request) {
  if (schema.find_column(request.name()) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "column \"{}\" already exists", request.name());
  }
  ByteReader type_reader(request.type());
  ByteReader default_reader(request.default_value());
  ColumnSchema column{
      {table.max_column_id() + 1}, request.name(), read_type(type_reader), request.is_nullable()};
  if (!default_reader.is_at_end()) column.default_value = read_value(default_reader);
  if (type_reader.has_failed() || default_reader.has_failed()) {
    return make_error(ErrorCode::kInvalidArgument, "column \"{}\" has a malformed type or default",
                      column.name);
  }
  if (!column.is_nullable && is_null(column.default_value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "new column \"{}\" must be nullable or have a default", column.name);
  }
  table.set_max_column_id(column.id.value);
  schema.columns.push_back(std::move(column));
  return {};
}

Result<std::vector<ColumnSchema>::iterator> find_column(Schema& schema, const std::string& name) {
  const auto column = std::ranges::find(schema.columns, name, &ColumnSchema::name);
  if (column != schema.columns.end()) return column;
  return make_error(ErrorCode::kNotFound, "column \"{}\" does not exist", name);
}

/// validate_schema checks the result.
Result<void> alter_column(Schema& schema, const pb::TableChange& change) {
  if (change.has_drop_column()) {
    ASSIGN_OR_RETURN(const auto column, find_column(schema, change.drop_column()));
    if (schema.is_key_column(column->id)) {
      return make_error(ErrorCode::kInvalidArgument, "key column \"{}\" cannot be dropped",
                        column->name);
    }
    schema.columns.erase(column);
  } else if (change.has_rename_column()) {
    ASSIGN_OR_RETURN(const auto column, find_column(schema, change.rename_column().name()));
    column->name = change.rename_column().new_name();
  } else {
    ASSIGN_OR_RETURN(const auto column, find_column(schema, change.make_column_nullable()));
    column->is_nullable = true;
  }
  return {};
}

uint32_t skip_lost_versions(const pb::TableRecord& table, uint32_t schema_version) {
  return table.lost_versions().empty()
             ? schema_version
             : std::max(schema_version, table.lost_versions().rbegin()->end());
}

Result<void> apply_change(pb::TableRecord& table, Schema& schema, const pb::TableChange& change,
                          uint64_t& next_id) {
  pb::TableDefinition& definition = *table.mutable_definition();
  switch (change.change_case()) {
    case pb::TableChange::kTruncateTable:
      table.clear_has_lost_changes();
      for (pb::RangeRecord& range : *table.mutable_ranges()) {
        allocate_tablet_ids(range, next_id);
      }
      return {};
    case pb::TableChange::kRenameTable:
      return set_table_name(definition, change.rename_table());
    case pb::TableChange::kAddColumn:
      if (table.has_lost_changes()) {
        return make_error(ErrorCode::kUnsupported,
                          "the recovery of the masters has lost changes of table \"{}\", so it can "
                          "get no new column: copy its rows to a new table",
                          definition.name());
      }
      return add_column(definition, schema, change.add_column());
    case pb::TableChange::kDropColumn:
    case pb::TableChange::kRenameColumn:
    case pb::TableChange::kMakeColumnNullable:
      return alter_column(schema, change);
    case pb::TableChange::kAddRange:
      RETURN_IF_ERROR(validate_range(definition, schema, change.add_range()));
      return insert_range(table, change.add_range(), next_id, change.range_tablet_count());
    case pb::TableChange::kDropRange:
      RETURN_IF_ERROR(validate_range(definition, schema, change.drop_range()));
      return drop_range(table, change.drop_range());
    case pb::TableChange::kSetHistoryWindowMs:
      return set_history_window(definition, change.set_history_window_ms());
    case pb::TableChange::kSetReplicationFactor:
      return set_replication_factor(definition, change.set_replication_factor());
    case pb::TableChange::kSetTabletCount:
      return set_tablet_count(table, change.set_tablet_count());
    case pb::TableChange::kSetIndexedColumns:
      for (ColumnSchema& column : schema.columns) {
        column.is_indexed =
            std::ranges::contains(change.set_indexed_columns().column_ids(), column.id.value);
      }
      return {};
    case pb::TableChange::kSetSqlRules:
      *definition.mutable_sql_rules() = remove_shared_defaults(change.set_sql_rules(), schema);
      return {};
    default:
      return make_error(ErrorCode::kUnsupported, "unknown table change");
  }
}

}  // namespace

Result<pb::TableRecord> make_table_record(const std::string& name, const pb::CreateTable& request,
                                          uint64_t& next_id) {
  ASSIGN_OR_RETURN(Schema schema, decode_schema(request.schema()));
  ASSIGN_OR_RETURN(const PartitionSchema partition_schema,
                   resolve_partition_schema(request.partition_schema(), schema));
  schema.version = 1;
  pb::TableRecord table;
  pb::TableDefinition& definition = *table.mutable_definition();
  RETURN_IF_ERROR(set_table_name(definition, name));
  RETURN_IF_ERROR(set_history_window(definition, request.history_window_ms()));
  definition.set_table_id(next_id++);
  definition.set_schema(encode_schema(schema));
  *definition.mutable_partition_schema() = convert_to_message(partition_schema);
  RETURN_IF_ERROR(set_replication_factor(definition, request.replication_factor()));
  if (request.has_sql_rules()) *definition.mutable_sql_rules() = request.sql_rules();
  definition.set_max_column_id(request.max_column_id());
  definition.set_has_default_tablet_count(request.has_default_tablet_count());
  definition.set_is_small(request.is_small());
  RETURN_IF_ERROR(check_tablet_count(request.min_tablet_count()));
  definition.set_min_tablet_count(request.min_tablet_count());
  for (const ColumnSchema& column : schema.columns) {
    if (is_hidden_column(column.id)) continue;
    definition.set_max_column_id(std::max(definition.max_column_id(), column.id.value));
  }
  if (!partition_schema.range_key_index) RETURN_IF_ERROR(insert_range(table, {}, next_id));
  for (const pb::RangeBounds& bounds : request.ranges()) {
    RETURN_IF_ERROR(validate_range(definition, schema, bounds));
    RETURN_IF_ERROR(insert_range(table, bounds, next_id));
  }
  return table;
}

Result<void> alter_table_record(pb::TableRecord& table, Schema& schema,
                                const pb::TableChange& change, uint64_t timestamp,
                                uint64_t& next_id) {
  pb::TableDefinition& definition = *table.mutable_definition();
  definition.set_change_timestamp(std::max(definition.change_timestamp(), timestamp));
  const pb::SqlRules previous_rules = definition.sql_rules();
  RETURN_IF_ERROR(apply_change(table, schema, change, next_id));
  // Every change needs a new version, so that the tablets reject clients that have not seen it.
  schema.version = skip_lost_versions(table, schema.version + 1);
  if (changes_ranges(change)) {
    // One request can have thousands of these, during which the master answers nobody.
    write_schema_version(*definition.mutable_schema(), schema.version);
  } else {
    RETURN_IF_ERROR(validate_schema(schema));
    definition.set_schema(encode_schema(schema));
  }
  if (change.has_set_sql_rules() && !differ_only_in_details(previous_rules, definition.sql_rules()))
    definition.set_min_write_version(schema.version);
  if (change.has_truncate_table() || change.has_drop_range()) {
    reject_snapshots_through(definition, timestamp);
    table.clear_before_rewrite();
  }
  return {};
}

pb::TableRecord make_staged_record(const pb::TableRecord& table, uint64_t& next_id) {
  pb::TableRecord staged = table;
  staged.clear_before_range_drop();
  staged.clear_before_rewrite();
  pb::TableDefinition& definition = *staged.mutable_definition();
  definition.set_table_id(next_id++);
  definition.set_is_staged(true);
  // Staged tablets are not split.
  definition.clear_is_small();
  for (pb::RangeRecord& range : *staged.mutable_ranges()) {
    allocate_tablet_ids(range, next_id);
  }
  return staged;
}

Result<void> attach_staged_ranges(pb::TableRecord& table, const pb::TableRecord& staged) {
  const auto get_bounds = [](const pb::RangeRecord& range) {
    return convert_from_message(range.bounds());
  };
  // The default bucket count follows the size of the cluster, which may have changed.
  pb::PartitionSchema& partition_schema = *table.mutable_definition()->mutable_partition_schema();
  partition_schema.set_bucket_count(staged.definition().partition_schema().bucket_count());
  const uint64_t tablet_table_id = staged.truncated_table_id() != 0
                                       ? staged.truncated_table_id()
                                       : staged.definition().table_id();
  if (table.definition().table_id() != tablet_table_id ||
      table.definition().schema() != staged.definition().schema() ||
      partition_schema.SerializeAsString() !=
          staged.definition().partition_schema().SerializeAsString() ||
      std::ranges::any_of(table.ranges(), &pb::RangeRecord::has_initial_table_index) ||
      !std::ranges::equal(table.ranges(), staged.ranges(), {}, get_bounds, get_bounds)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "table \"{}\" must be new or truncated, and match staged table {}",
                      table.definition().name(), staged.definition().table_id());
  }
  *table.mutable_ranges() = staged.ranges();
  *table.mutable_initial_tables() = staged.initial_tables();
  return {};
}

void compact_initial_tables(pb::TableRecord& table) {
  auto old_tables = std::exchange(*table.mutable_initial_tables(), {});
  std::map<int, int> new_indexes;
  std::map<std::string, int> legacy_indexes;
  const auto add_table = [&](auto& indexes, auto key, pb::TableDefinition& definition) {
    const auto [entry, is_new] = indexes.try_emplace(std::move(key), table.initial_tables_size());
    if (is_new) *table.add_initial_tables() = std::move(definition);
    return entry->second;
  };
  for (pb::RangeRecord& range : *table.mutable_ranges()) {
    if (range.has_legacy_initial_table()) {
      pb::TableDefinition& definition = *range.mutable_legacy_initial_table();
      range.set_initial_table_index(
          add_table(legacy_indexes, definition.SerializeAsString(), definition));
      range.clear_legacy_initial_table();
    } else if (range.has_initial_table_index()) {
      const int old_index = range.initial_table_index();
      range.set_initial_table_index(add_table(new_indexes, old_index, old_tables[old_index]));
    }
  }
}

void reserve_lost_versions(pb::TableRecord& table) {
  constexpr uint32_t kLostVersionCount = 1 << 22;
  const uint32_t first_version = get_schema_version(table.definition()) + 1;
  const uint32_t end_version = skip_lost_versions(table, first_version) + kLostVersionCount;
  pb::TableRecord::LostVersions& versions = *table.add_lost_versions();
  versions.set_first(first_version);
  versions.set_end(end_version);
  versions.set_max_column_id(table.definition().max_column_id());
}

const pb::TableRecord::LostVersions* find_lost_versions(const pb::TableRecord& table,
                                                        uint32_t schema_version) {
  for (const pb::TableRecord::LostVersions& versions : table.lost_versions()) {
    if (versions.first() <= schema_version && schema_version < versions.end()) return &versions;
  }
  return nullptr;
}

void record_lost_changes(pb::TableRecord& table) {
  table.set_has_lost_changes(true);
  write_schema_version(*table.mutable_definition()->mutable_schema(),
                       skip_lost_versions(table, get_schema_version(table.definition())));
}

void reject_snapshots_through(pb::TableDefinition& table, uint64_t timestamp) {
  table.set_earliest_snapshot(std::max(table.earliest_snapshot(), timestamp + 1));
}

bool is_range_below(const pb::RangeBounds& left, const pb::RangeBounds& right) {
  return !left.upper().empty() && left.upper() <= right.lower();
}

uint32_t get_range_tablet_count(const pb::TableDefinition& table) {
  return std::max(table.partition_schema().bucket_count(), table.min_tablet_count());
}

uint32_t get_schema_version(const pb::TableDefinition& table) {
  return read_schema_version(table.schema());
}

}  // namespace nyala
