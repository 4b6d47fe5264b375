#include "master/membership/server_memory.h"

#include <algorithm>
#include <ranges>

#include "common/data/schema.h"
#include "common/limits.h"
#include "common/process/machine_resources.h"
#include "master/catalog/table_change.h"

namespace nyala {
namespace {

// What a tablet server keeps for a table with one block in each tablet.
constexpr size_t kReplicaBytes = 10 << 10;
constexpr size_t kBlockColumnBytes = 100;
constexpr size_t kColumnBytes = 1 << 10;
/// Each flush and each schema change of a tablet makes several copies of its encoded schema.
constexpr size_t kSchemaShareDivisor = 128;

struct TableSize {
  /// The total over `server_count` servers.
  size_t estimate_bytes(size_t server_count) const {
    return replica_count * (kReplicaBytes + column_count * kBlockColumnBytes) +
           std::min(replica_count, server_count) * (column_count * kColumnBytes + schema_bytes);
  }

  size_t replica_count = 0;
  size_t column_count = 0;
  size_t schema_bytes = 0;
};

size_t count_range_replicas(const pb::CreateTable& table) {
  return size_t{std::max(table.partition_schema().bucket_count(), table.min_tablet_count())} *
         table.replication_factor();
}

size_t count_columns(const std::string& encoded_schema) {
  const Result<Schema> schema = decode_schema(encoded_schema);
  return schema ? schema->columns.size() : 0;
}

/// Unless `is_exact`, it counts dropped columns too, which spares decoding the schema.
TableSize measure_table(const pb::TableRecord& table, bool is_exact = true) {
  const pb::TableDefinition& definition = table.definition();
  return {std::max(count_tablets(table),
                   size_t{get_range_tablet_count(definition)} * table.ranges_size()) *
              definition.replication_factor(),
          is_exact ? count_columns(definition.schema()) : definition.max_column_id(),
          definition.schema().size()};
}

TableSize measure_table(const pb::CreateTable& table) {
  return {count_range_replicas(table) * std::max(table.ranges_size(), 1),
          count_columns(table.schema()), table.schema().size()};
}

struct Growth {
  /// Negative if the request drops more than it adds.
  int64_t total_bytes = 0;
  /// The largest of the schemas that are created or extended.
  size_t max_schema_bytes = 0;
};

Growth estimate_growth(const Catalog& catalog, const pb::ChangeCatalogRequest& request,
                       size_t server_count) {
  struct ChangedTable {
    TableSize size;
    size_t range_replica_count = 0;
    size_t replication_factor = 1;
  };
  std::map<std::pair<uint64_t, std::string>, ChangedTable> tables;
  Growth growth;
  for (const pb::TableChange& change : request.changes()) {
    // The catalog has a staged table already.
    if (change.staged_table_id() != 0) continue;
    const auto [entry, is_new] = tables.try_emplace({change.table_id(), change.table_name()});
    auto& [size, range_replica_count, replication_factor] = entry->second;
    const auto table = catalog.find_table({change.table_id()}, change.table_name());
    if (change.has_create_table()) {
      entry->second = {{},
                       count_range_replicas(change.create_table()),
                       change.create_table().replication_factor()};
    } else if (table && is_new) {
      entry->second = {measure_table(**table),
                       size_t{std::max(get_range_tablet_count((*table)->definition()),
                                       change.range_tablet_count())} *
                           (*table)->definition().replication_factor(),
                       (*table)->definition().replication_factor()};
    }
    const size_t previous_bytes = size.estimate_bytes(server_count);
    if (change.has_create_table()) size = measure_table(change.create_table());
    if (change.has_add_range()) size.replica_count += range_replica_count;
    if (change.has_drop_range())
      size.replica_count -= std::min(size.replica_count, range_replica_count);
    if (const size_t new_factor = change.set_replication_factor(); new_factor != 0) {
      for (size_t* count : {&size.replica_count, &range_replica_count}) {
        *count = *count / replication_factor * new_factor;
      }
      replication_factor = new_factor;
    }
    if (change.has_set_tablet_count() && table) {
      range_replica_count = change.set_tablet_count() * replication_factor;
      size.replica_count =
          std::max(size.replica_count, range_replica_count * (*table)->ranges_size());
    }
    if (change.has_drop_table()) size = {};
    if (change.has_add_column()) {
      ++size.column_count;
      size.schema_bytes += change.add_column().ByteSizeLong();
    }
    growth.total_bytes += static_cast<int64_t>(size.estimate_bytes(server_count) - previous_bytes);
    if (change.has_create_table() || change.has_add_column()) {
      growth.max_schema_bytes = std::max(growth.max_schema_bytes, size.schema_bytes);
    }
  }
  return growth;
}

}  // namespace

Result<void> check_server_memory(const Catalog& catalog, const ClusterView& view,
                                 const pb::ChangeCatalogRequest& request) {
  // New tablets are spread by count, so the least limit applies to the mean load.
  size_t limit_bytes = SIZE_MAX;
  size_t server_count = 0;
  for (const auto& [server_id, record] : catalog.get_servers()) {
    if (record.is_replaced() || record.mode() == pb::SERVER_MODE_DECOMMISSIONING) continue;
    ++server_count;
    if (const size_t bytes = view.get_server(server_id).capacity.memory_limit_bytes()) {
      limit_bytes = std::min(limit_bytes, std::max(bytes, kMinServerMemoryBytes));
    }
  }
  const Growth growth = estimate_growth(catalog, request, server_count);
  if (limit_bytes == SIZE_MAX) return {};
  if (growth.max_schema_bytes > limit_bytes / kSchemaShareDivisor) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a table's columns and defaults would have {} bytes; a tablet server with "
                      "--memory-limit={}MiB allows {}",
                      growth.max_schema_bytes, limit_bytes >> 20,
                      limit_bytes / kSchemaShareDivisor);
  }
  if (growth.total_bytes <= 0) return {};
  const auto estimate_mean_bytes = [&](bool is_exact) {
    size_t total_bytes = growth.total_bytes;
    for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
      total_bytes += measure_table(table, is_exact).estimate_bytes(server_count);
    }
    return total_bytes / server_count;
  };
  // The rest is for the metadata of rows.
  const size_t max_bytes = get_max_pinned_bytes(limit_bytes) / 4 * 3;
  if (estimate_mean_bytes(false) <= max_bytes) return {};
  const size_t mean_bytes = estimate_mean_bytes(true);
  if (mean_bytes <= max_bytes) return {};
  return make_error(
      ErrorCode::kLimitExceeded,
      "the tablets and columns of all tables would need {} MiB on each tablet server; "
      "--memory-limit={}MiB allows {} MiB",
      (mean_bytes >> 20) + 1, limit_bytes >> 20, max_bytes >> 20);
}

}  // namespace nyala
