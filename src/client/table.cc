#include "client/table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/master_call.h"
#include "common/limits.h"
#include "protocol/catalog_read.pb.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

constexpr uint64_t kTableFormatVersion = 8;

Result<void> validate_partitioning(const Table& table) {
  const PartitionSchema& partitioning = table.partition_schema;
  const size_t key_column_count = table.schema.key_columns.size();
  if (partitioning.bucket_count == 0 || partitioning.bucket_count > kMaxTabletsPerTable ||
      partitioning.hash_column_count == 0 || partitioning.hash_column_count > key_column_count ||
      partitioning.range_key_index.value_or(0) >= key_column_count ||
      (!partitioning.range_key_index && table.tablets.size() < partitioning.bucket_count)) {
    return make_error(ErrorCode::kCorruption,
                      "invalid partitioning: table={} bucket_count={} tablet_count={}", table.name,
                      partitioning.bucket_count, table.tablets.size());
  }
  return {};
}

/// True if `partition` may follow `previous`, which is null for the first one. Each range is
/// divided into subbuckets without a gap, and a table without a range column has every bucket.
bool is_next_partition(const Partition* previous, const Partition& partition,
                       bool has_range_column) {
  if (!partition.subbucket.is_valid()) return false;
  const uint32_t first_offset = partition.subbucket.get_first_offset();
  if (previous != nullptr && previous->subbucket.get_last_offset() != UINT32_MAX) {
    return previous->bucket == partition.bucket && previous->range == partition.range &&
           previous->subbucket.get_last_offset() + 1 == first_offset;
  }
  if (first_offset != 0) return false;
  if (!has_range_column)
    return partition.range == KeyRange() &&
           partition.bucket == (previous != nullptr ? previous->bucket + 1 : 0);
  if (previous == nullptr) return true;
  if (previous->bucket != partition.bucket) return previous->bucket < partition.bucket;
  return !previous->range.upper.empty() && previous->range.upper <= partition.range.lower;
}

bool is_last_partition(const PartitionSchema& partitioning, const Partition& partition) {
  return partition.subbucket.get_last_offset() == UINT32_MAX &&
         (partitioning.range_key_index || partition.bucket + 1 == partitioning.bucket_count);
}

Result<TableHandle> validate_table(Table table) {
  RETURN_IF_ERROR(validate_partitioning(table));
  absl::flat_hash_set<TabletId> ids(table.tablets.size());
  for (size_t index = 0; index < table.tablets.size(); ++index) {
    const TabletRoute& tablet = table.tablets[index];
    if (tablet.replicas.empty() || !ids.insert(tablet.id).second ||
        tablet.partition.bucket >= table.partition_schema.bucket_count ||
        !is_next_partition(index > 0 ? &table.tablets[index - 1].partition : nullptr,
                           tablet.partition, table.partition_schema.range_key_index.has_value()) ||
        (index + 1 == table.tablets.size() &&
         !is_last_partition(table.partition_schema, tablet.partition))) {
      return make_error(ErrorCode::kCorruption, "invalid tablet route: table={} tablet={}",
                        table.name, tablet.id);
    }
  }
  return std::make_shared<const Table>(std::move(table));
}

/// Writes each distinct address once, since a large table repeats few of them.
void write_tablets(ByteWriter& writer, const std::vector<TabletRoute>& tablets) {
  absl::flat_hash_map<std::string_view, size_t> address_indexes;
  writer.write_varint(tablets.size());
  for (const TabletRoute& tablet : tablets) {
    writer.write_varint(tablet.id.value);
    writer.write_varint(tablet.partition.bucket);
    writer.write_varint(tablet.partition.subbucket.node);
    writer.write_varint(tablet.id - tablet.origin_id);
    writer.write_string(tablet.partition.range.lower);
    writer.write_string(tablet.partition.range.upper);
    writer.write_varint(tablet.creation_timestamp.value);
    writer.write_varint(tablet.has_removed_producers);
    writer.write_varint(tablet.replicas.size());
    for (const Address& address : tablet.replicas) {
      const auto [entry, is_new] = address_indexes.try_emplace(address, address_indexes.size());
      writer.write_varint(entry->second);
      if (is_new) writer.write_string(address);
    }
  }
}

std::vector<TabletRoute> read_tablets(ByteReader& reader) {
  std::vector<std::string_view> addresses;
  std::vector<TabletRoute> tablets;
  for (size_t remaining = reader.read_count(); remaining > 0 && !reader.has_failed(); --remaining) {
    TabletRoute& tablet = tablets.emplace_back();
    tablet.id = {reader.read_varint()};
    tablet.partition.bucket = static_cast<uint32_t>(reader.read_varint());
    tablet.partition.subbucket.node = static_cast<uint32_t>(reader.read_varint());
    tablet.origin_id = tablet.id - reader.read_varint();
    tablet.partition.range.lower = reader.read_string();
    tablet.partition.range.upper = reader.read_string();
    tablet.creation_timestamp = {reader.read_varint()};
    tablet.has_removed_producers = reader.read_varint() != 0;
    for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
      const uint64_t index = reader.read_varint();
      if (index == addresses.size()) addresses.push_back(reader.read_string());
      if (index < addresses.size()) {
        tablet.replicas.emplace_back(addresses[index]);
      } else {
        reader.mark_failed();
      }
    }
  }
  return tablets;
}

SqlRules convert_sql_rules(const pb::SqlRules& message) {
  SqlRules rules{.is_materialized_view = message.is_materialized_view(),
                 .is_unpopulated_view = message.is_unpopulated_view()};
  for (const pb::SqlRules::Check& check : message.checks()) {
    if (check.column_type().empty()) rules.checks.emplace_back(check.name());
    for (const uint32_t id : check.column_ids()) {
      if (check.column_type().empty()) {
        rules.checks.back().columns.push_back({id});
      } else {
        rules.column_types.push_back({{id}, check.column_type()});
        for (const pb::SqlRules::EnumValue& value : check.enum_values())
          rules.column_types.back().enum_values.push_back({value.label(), value.stored_text()});
      }
    }
  }
  for (const pb::SqlRules::Default& rule : message.defaults())
    rules.default_columns.push_back({rule.column_id()});
  return rules;
}

}  // namespace

std::vector<KeyRange> list_table_ranges(const Table& table) {
  std::vector<KeyRange> ranges;
  for (const TabletRoute& tablet : table.tablets) {
    if (tablet.partition.bucket != 0) break;
    if (tablet.partition.subbucket.get_first_offset() == 0)
      ranges.push_back(tablet.partition.range);
  }
  return ranges;
}

const TabletRoute& find_route(const Table& table, const PartitionKey& key) {
  const auto starts_at_or_before_key = [&](const TabletRoute& tablet) {
    const Partition& partition = tablet.partition;
    if (partition.bucket != key.hash.bucket) return partition.bucket < key.hash.bucket;
    if (!partition.range.contains_key(key.range_value))
      return partition.range.lower <= key.range_value;
    return partition.subbucket.get_first_offset() <= key.hash.offset;
  };
  return std::ranges::partition_point(table.tablets, starts_at_or_before_key)[-1];
}

std::string encode_table(const Table& table) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(kTableFormatVersion);
  writer.write_varint(table.id.value);
  writer.write_string(table.name);
  writer.write_string(encode_schema(table.schema));
  writer.write_varint(table.partition_schema.bucket_count);
  writer.write_varint(table.partition_schema.hash_column_count);
  const auto& range_key_index = table.partition_schema.range_key_index;
  writer.write_varint(range_key_index ? *range_key_index + 1 : 0);
  writer.write_fixed(table.history_window.count());
  writer.write_fixed(table.earliest_snapshot.value);
  write_tablets(writer, table.tablets);
  write_sql_rules(writer, table.sql_rules);
  writer.write_fixed(table.catalog_commit_time.value);
  writer.write_fixed(table.cluster_id.value);
  writer.write_fixed(table.name_reuse_time.value);
  writer.write_varint(table.is_small);
  return encoded;
}

Result<TableHandle> decode_table(std::string_view encoded) {
  ByteReader reader(encoded);
  const uint64_t version = reader.read_varint();
  if (version != kTableFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "decode_table: format version: expected={} actual={}", kTableFormatVersion,
                      version);
  }
  Table table;
  table.id = {reader.read_varint()};
  table.name = reader.read_string();
  ASSIGN_OR_RETURN(table.schema, decode_schema(reader.read_string()));
  table.partition_schema.bucket_count = static_cast<uint32_t>(reader.read_varint());
  table.partition_schema.hash_column_count = static_cast<uint32_t>(reader.read_varint());
  if (const uint64_t index = reader.read_varint(); index > 0) {
    table.partition_schema.range_key_index = static_cast<uint32_t>(index - 1);
  }
  table.history_window = Duration(reader.read_fixed<Duration::rep>());
  table.earliest_snapshot = {reader.read_fixed<uint64_t>()};
  table.tablets = read_tablets(reader);
  table.sql_rules = read_sql_rules(reader);
  table.catalog_commit_time = {reader.read_fixed<uint64_t>()};
  table.cluster_id = {reader.read_fixed<uint64_t>()};
  table.name_reuse_time = {reader.read_fixed<uint64_t>()};
  table.is_small = reader.read_varint() != 0;
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_table: malformed input: size={}",
                      encoded.size());
  }
  return validate_table(std::move(table));
}

Result<TableHandle> convert_table(const pb::GetTableResponse& response) {
  return convert_cluster_table(response, {});
}

Result<TableHandle> convert_cluster_table(const pb::GetTableResponse& response,
                                          ClusterId cluster_id) {
  const pb::TableDefinition& definition = response.table();
  if (!response.missed_range_error().empty())
    return make_error(ErrorCode::kUnavailable, "{}", response.missed_range_error());
  if (response.has_unfenced_tablets()) {
    return make_error(ErrorCode::kUnavailable, "table {} is waiting for tablets to be dropped",
                      definition.name());
  }
  Table table{.id = {definition.table_id()},
              .name = definition.name(),
              .partition_schema = convert_from_message(definition.partition_schema()),
              .history_window = std::chrono::milliseconds(definition.history_window_ms()),
              .earliest_snapshot = {definition.earliest_snapshot()},
              .sql_rules = convert_sql_rules(definition.sql_rules()),
              .catalog_commit_time = {definition.catalog_commit_timestamp()},
              .cluster_id = cluster_id,
              .name_reuse_time = {response.name_reuse_timestamp()},
              .is_small = definition.is_small(),
              .enum_rename_time = {response.enum_rename_timestamp()}};
  for (const auto& [name, timestamp] : response.lost_names()) table.lost_names[name] = {timestamp};
  for (const auto& [name, list] : response.former_column_names())
    table.former_column_names[name].assign_range(list.names());
  ASSIGN_OR_RETURN(table.schema, decode_schema(definition.schema()));
  table.tablets.reserve(response.tablets_size());
  for (const pb::TabletLocation& location : response.tablets()) {
    TabletRoute& tablet = table.tablets.emplace_back(TabletId{location.tablet_id()},
                                                     convert_from_message(location.partition()));
    tablet.creation_timestamp = {location.creation_timestamp()};
    tablet.has_removed_producers = location.has_removed_producers();
    if (location.origin_id() != 0) tablet.origin_id = {location.origin_id()};
    if (location.replicas().empty()) {
      return make_error(ErrorCode::kUnavailable, "tablet {} of table {} is not placed yet",
                        tablet.id, table.name);
    }
    for (const pb::Member& member : location.replicas()) {
      if (member.is_learner()) continue;
      tablet.replicas.push_back(member.address());
      if (member.server_id() == location.leader_id()) {
        std::swap(tablet.replicas.front(), tablet.replicas.back());
      }
    }
  }
  return validate_table(std::move(table));
}

}  // namespace nyala
