#include "master/split/tablet_counts.h"

#include <algorithm>

#include "common/limits.h"

namespace nyala {
namespace {

/// How much more than the mean one server may lead of an expanded table.
constexpr double kMaxLeaderImbalance = 1.125;

uint32_t get_tablets_per_server(bool has_range_column) { return has_range_column ? 1 : 2; }

/// Returns `bucket_count` times a power of two, above 3/4 of `default_count`.
uint32_t compute_expanded_count(uint32_t bucket_count, uint32_t default_count) {
  while (4 * bucket_count <= 3 * default_count) bucket_count *= 2;
  return bucket_count;
}

}  // namespace

// The count leaves room for the cluster to double before any tablet has to be split. A table with a
// range column has half as many in each range, since it also grows by adding ranges.
uint32_t choose_default_tablet_count(ClusterLoad& load, bool has_range_column) {
  const size_t server_count = std::ranges::count_if(load.get_servers(), &ServerLoad::is_active);
  return get_tablets_per_server(has_range_column) * std::clamp<size_t>(server_count, 2, 256);
}

bool should_start_small(const Catalog& catalog, const ClusterView& view, size_t new_table_count) {
  const auto is_oversplit = [&](const pb::TableRecord& table) {
    if (!table.definition().has_default_tablet_count() || table.definition().is_small())
      return false;
    if (table.ranges().empty()) return true;
    // The tablets of a range have similar sizes.
    const pb::RangeRecord& range = table.ranges(0);
    const TabletView& sample = view.get_tablet({range.tablets(0).tablet_id()});
    const auto tablet_count = static_cast<uint64_t>(range.tablets_size());
    return !is_tablet_large({.row_count = sample.row_count * tablet_count,
                             .row_bytes = sample.row_bytes * tablet_count},
                            view.get_options());
  };
  const size_t max_count = view.get_options().max_oversplit_table_count;
  size_t table_count = new_table_count;
  for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
    if (table_count >= max_count) break;
    table_count += is_oversplit(table);
  }
  return table_count >= max_count;
}

uint32_t choose_small_bucket_count(ClusterLoad& load, bool has_range_column) {
  const uint32_t default_count = choose_default_tablet_count(load, has_range_column);
  const uint32_t server_count = default_count / get_tablets_per_server(has_range_column);
  for (uint32_t bucket_count = 1;; ++bucket_count) {
    const uint32_t tablet_count = compute_expanded_count(bucket_count, default_count);
    const uint32_t max_leader_count = (tablet_count + server_count - 1) / server_count;
    if (max_leader_count * server_count <= kMaxLeaderImbalance * tablet_count) return bucket_count;
  }
}

bool is_tablet_large(const TabletView& tablet, const MasterOptions& options) {
  // Rows that are not flushed yet have no size.
  constexpr uint64_t kTypicalRowBytes = 64;
  return std::max(tablet.row_count, tablet.row_bytes / kTypicalRowBytes) >=
         options.min_large_row_count;
}

pb::CatalogEntry::ExpandTable plan_expansion(ClusterLoad& load, const pb::TableRecord& table) {
  const pb::PartitionSchema& partition_schema = table.definition().partition_schema();
  const uint32_t tablet_count = compute_expanded_count(
      partition_schema.bucket_count(),
      choose_default_tablet_count(load, partition_schema.has_range_key_index()));
  pb::CatalogEntry::ExpandTable expansion;
  expansion.set_table_id(table.definition().table_id());
  expansion.set_tablet_count(
      std::min<uint32_t>(tablet_count, kMaxTabletsPerTable / std::max(table.ranges_size(), 1)));
  return expansion;
}

}  // namespace nyala
