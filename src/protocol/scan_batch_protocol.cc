#include "protocol/scan_batch_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {
namespace {

/// Checks the count first, because an element of one byte takes tens of bytes once it is decoded.
void code_list(auto& codec, auto& values) {
  size_t count = values.size();
  codec.code_fields(count);
  codec.require_condition(count >= 1 && count <= kMaxBatchedPlanCount);
  if constexpr (requires { values.resize(count); })
    values.resize(std::min(count, kMaxBatchedPlanCount));
  for (auto& value : values) codec.code_fields(value);
}

}  // namespace

void visit_fields(auto& codec, MessageOf<BatchedPlans> auto& value) {
  code_list(codec, value.plans);
}
void visit_fields(auto& codec, MessageOf<BatchedResults> auto& value) {
  code_list(codec, value.partial_results);
}

NYALA_INSTANTIATE_MESSAGE(BatchedPlans);
NYALA_INSTANTIATE_MESSAGE(BatchedResults);

}  // namespace nyala
