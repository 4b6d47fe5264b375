#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {

bool is_retractable(const Aggregate& aggregate) {
  return aggregate.kind != AggregateKind::kNumericSum;
}

std::unique_ptr<RetractableAccumulator> make_retractable_accumulator(const Aggregate& aggregate,
                                                                     size_t memory_limit_bytes) {
  switch (aggregate.kind) {
    case AggregateKind::kCount:
      return nullptr;
    case AggregateKind::kCountDistinct:
      return make_retractable_distinct_count(aggregate.argument->type, memory_limit_bytes);
    case AggregateKind::kSum:
      return make_retractable_sum(aggregate.argument->type);
    case AggregateKind::kSquaredDeviation:
      return make_retractable_variance();
    case AggregateKind::kIntervalSum:
      return make_retractable_interval_sum();
    default:
      return make_retractable_extreme(aggregate.argument->type,
                                      aggregate.kind == AggregateKind::kMax, memory_limit_bytes);
  }
}

}  // namespace nyala::exec
