#include "protocol/exchange_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {
namespace {

bool is_partition_list(const std::vector<uint32_t>& partitions) {
  return partitions.size() <= kMaxTabletsPerCluster &&
         std::ranges::adjacent_find(partitions, std::greater_equal<>()) == partitions.end();
}

}  // namespace

void visit_fields(auto& codec, MessageOf<OutputLocation> auto& value) {
  codec.code_fields(value.address, value.output_id);
}
void visit_fields(auto& codec, MessageOf<ExchangeLocation> auto& value) {
  codec.code_fields(value.exchange_id, value.outputs);
}
void visit_fields(auto& codec, MessageOf<StageRequest> auto& value) {
  codec.code_fields(value.scan, value.stage, value.inputs, value.partitions, value.exchange_id,
                    value.is_long);
  codec.require_condition(is_partition_list(value.partitions));
}
void visit_fields(auto& codec, MessageOf<StageResponse> auto& value) {
  codec.code_fields(value.server_clock, value.snapshot, value.covered_tablets, value.errors,
                    value.partial_result, value.catalog_commit_time, value.input_error,
                    value.output_id, value.output_bytes, value.max_input_bytes);
}
void visit_fields(auto& codec, MessageOf<FetchRequest> auto& value) {
  codec.code_fields(value.exchange_id, value.output_id, value.partitions, value.position);
  codec.require_condition(is_partition_list(value.partitions));
}
void visit_fields(auto& codec, MessageOf<FetchedPart> auto& value) {
  codec.code_fields(value.partition, value.is_aggregated, value.bytes);
}
void visit_fields(auto& codec, MessageOf<FetchResponse> auto& value) {
  codec.code_fields(value.parts, value.next_position);
}
void visit_fields(auto& codec, MessageOf<RetentionRequest> auto& value) {
  codec.code_fields(value.exchange_id, value.is_released);
}

NYALA_INSTANTIATE_MESSAGE(StageRequest);
NYALA_INSTANTIATE_MESSAGE(StageResponse);
NYALA_INSTANTIATE_MESSAGE(FetchRequest);
NYALA_INSTANTIATE_MESSAGE(FetchResponse);
NYALA_INSTANTIATE_MESSAGE(RetentionRequest);

}  // namespace nyala
