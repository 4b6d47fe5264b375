#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {

bool is_retractable(const Aggregate& aggregate) {
  switch (aggregate.kind) {
    case AggregateKind::kCount:
    case AggregateKind::kCountDistinct:
    case AggregateKind::kSum:
      return true;
    case AggregateKind::kMin:
    case AggregateKind::kMax:
      return get_physical_type(aggregate.argument->type) != PhysicalType::kBytes;
    default:
      return false;
  }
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
    default:
      return make_retractable_extreme(aggregate.argument->type,
                                      aggregate.kind == AggregateKind::kMax);
  }
}

}  // namespace nyala::exec
