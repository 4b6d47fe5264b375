#include "client/admission/read_kind.h"

#include "client/admission/plan_shape.h"
#include "client/scan/combined_lookup.h"
#include "exec/query/query_plan.h"

namespace nyala::client_internal {

ReadKind classify_scan(const Table& table, std::span<RemoteTablet* const> tablets,
                       const ScanPlan& plan, bool uses_index) {
  using enum AccessPath;
  const AccessPath path = plan.keys                                         ? kKeys
                          : tablets.size() == 1                             ? kOneTablet
                          : !uses_index                                     ? kTablets
                          : CombinedLookup::can_combine(plan, table.schema) ? kLookup
                                                                            : kIndex;
  uint64_t source_hash = combine_hash(std::to_underlying(path), table.id.value);
  if (path != kKeys && path != kOneTablet) {
    source_hash =
        combine_hash(combine_hash(source_hash, tablets.front()->id.value), tablets.size());
  }
  return {path, source_hash, hash_shape(source_hash, plan)};
}

ReadKind classify_view_read(const ReadKind& scan) {
  const uint64_t hash = combine_hash(scan.shape_hash, std::to_underlying(AccessPath::kView));
  return {AccessPath::kView, hash, hash};
}

ReadKind classify_query(std::span<const TableHandle> tables, const QueryPlan& plan) {
  uint64_t source_hash = std::to_underlying(AccessPath::kQuery);
  for (const TableHandle& table : tables) source_hash = combine_hash(source_hash, table->id.value);
  uint64_t shape_hash = source_hash;
  for (const QueryNode& node : plan.nodes) {
    shape_hash = combine_hash(shape_hash, node.operation.index());
    if (const auto* table = std::get_if<TableNode>(&node.operation))
      shape_hash = hash_shape(shape_hash, table->plan);
  }
  return {AccessPath::kQuery, source_hash, shape_hash};
}

}  // namespace nyala::client_internal
