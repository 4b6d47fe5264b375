#include "client/admission/plan_shape.h"

#include <bit>
#include <utility>

namespace nyala::client_internal {
namespace {

uint64_t hash_shape(uint64_t hash, const Expression& expression) {
  hash = combine_hash(combine_hash(hash, std::to_underlying(expression.kind)),
                      expression.column.value);
  for (const Expression& argument : expression.arguments) hash = hash_shape(hash, argument);
  return hash;
}

}  // namespace

uint64_t hash_shape(uint64_t hash, const ScanPlan& plan) {
  if (plan.filter) hash = hash_shape(hash, *plan.filter);
  for (const Expression& projection : plan.projections) hash = hash_shape(hash, projection);
  for (const Aggregate& aggregate : plan.aggregates) {
    hash = combine_hash(hash, std::to_underlying(aggregate.kind));
    if (aggregate.argument) hash = hash_shape(hash, *aggregate.argument);
  }
  for (const size_t size :
       {plan.keys ? plan.keys->size() : 0, plan.limit.value_or(0), plan.sort_keys.size()}) {
    hash = combine_hash(hash, std::bit_width(size));
  }
  return combine_hash(hash, plan.allows_scan_cache ? 1 : 0);
}

}  // namespace nyala::client_internal
