#include "client/routing/split_routes.h"

#include <algorithm>
#include <tuple>

namespace nyala::client_internal {

std::span<const TabletRoute> find_contained_routes(const Table& table, const Partition& partition) {
  const auto make_position = [](const Partition& containing, uint32_t offset) {
    return std::tuple(containing.bucket, std::string_view(containing.range.lower), offset);
  };
  const auto get_first_position = [&](const TabletRoute& route) {
    return make_position(route.partition, route.partition.subbucket.get_first_offset());
  };
  const Subbucket subbucket = partition.subbucket;
  const std::span<const TabletRoute> routes(
      std::ranges::lower_bound(table.tablets,
                               make_position(partition, subbucket.get_first_offset()), {},
                               get_first_position),
      std::ranges::upper_bound(table.tablets, make_position(partition, subbucket.get_last_offset()),
                               {}, get_first_position));
  const bool is_contained = !routes.empty() && routes.front().partition.range == partition.range &&
                            routes.front().partition.subbucket.get_depth() >= subbucket.get_depth();
  return is_contained ? routes : routes.first(0);
}

TableHandle merge_splits(const TableHandle& table, const Table& other) {
  if (other.tablets.size() <= other.partition_schema.bucket_count) return table;
  std::shared_ptr<Table> merged;
  for (size_t index = 0; index < table->tablets.size(); ++index) {
    const TabletRoute& route = table->tablets[index];
    const std::span<const TabletRoute> successors = find_contained_routes(other, route.partition);
    if (successors.size() > 1 && successors.front().origin_id == route.origin_id) {
      if (merged == nullptr) {
        merged = std::make_shared<Table>(*table);
        merged->tablets.resize(index);
      }
      for (const TabletRoute& successor : successors) {
        merged->tablets.emplace_back(successor).has_removed_producers = route.has_removed_producers;
      }
    } else if (merged != nullptr) {
      merged->tablets.push_back(route);
    }
  }
  return merged != nullptr ? merged : table;
}

}  // namespace nyala::client_internal
