// Divides a DistributedPlan into stages. It does no I/O.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/distributed_plan.h"

namespace nyala::client_internal {

/// Numbers the aggregations and the joins of a plan, whatever its stages are.
using OperatorId = uint32_t;

/// The inputs of planning. The failures of one attempt change them for the next.
struct StageOptions {
  size_t server_count = 1;
  /// Of the table that has the most.
  size_t tablet_count = 0;
  uint64_t exchange_threshold = 0;
  /// The aggregations that have exceeded exchange_threshold.
  std::map<OperatorId, StateOverflow> overflows;
  /// The joins whose build side is too large for one hash table, or for one per bucket.
  std::set<OperatorId> partitioned_joins;
  /// The stages run this many times, each time for a part of the rows.
  uint32_t pass_count = 1;
};

/// The aggregation of the outermost plan.
inline constexpr OperatorId kRootOperator = 0;

struct Stage {
  /// Null if `plan` has a source.
  TableHandle table;
  /// Selects the tablets and the blocks, and lists the columns that the stage reads.
  ScanPlan table_plan;
  StagePlan plan;
  /// The indexes of earlier stages. Each stage with an output is the input of exactly one.
  std::vector<size_t> inputs;
  /// Each pass reads only the buckets, or else the partitions, that have its remainder.
  bool is_divided = false;
  /// With more passes, the stage needs less memory.
  bool shrinks_with_passes = false;
  /// The aggregation that a StateOverflow of this stage concerns.
  OperatorId aggregation_id = kRootOperator;
  /// Set if every server fetches the whole output, as the build side of this join.
  std::optional<OperatorId> broadcast_join_id;
  /// Set if the output is the build side of this join by bucket.
  std::optional<OperatorId> bucket_join_id;
};

/// Returns valid stages in execution order. The partial results of those without an output, from
/// all passes, are the input of a ScanMerger for the plan of the first of them.
Result<std::vector<Stage>> plan_stages(const DistributedPlan& plan, const StageOptions& options);

/// Sets or clears ScanPlan::exchange_threshold.
void set_exchange_threshold(ScanPlan& plan, uint64_t threshold);

/// Returns the tables that `plan` reads.
std::vector<TableHandle> list_tables(const DistributedPlan& plan);

}  // namespace nyala::client_internal
