#include "protocol/query_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<PartitionRange> auto& value) {
  codec.code_fields(value.first, value.end);
  codec.require_condition(value.first < value.end && value.end <= kOutputPartitionCount);
}
void visit_fields(auto& codec, MessageOf<OutputSource> auto& value) {
  codec.code_fields(value.address, value.task_id);
}
void visit_fields(auto& codec, MessageOf<TaskInput> auto& value) {
  codec.code_fields(value.runs, value.sources, value.partitions);
}
void visit_fields(auto& codec, MessageOf<TaskTablets> auto& value) {
  codec.code_fields(value.schema_version, value.tablets);
  codec.require_condition(!value.tablets.empty());
}
void visit_fields(auto& codec, MessageOf<RunTaskRequest> auto& value) {
  codec.code_fields(value.attempt_id, value.task_id, value.snapshot_timeout, value.timestamp,
                    value.issued, value.plan, value.tables, value.inputs, value.max_inline_bytes);
}
void visit_fields(auto& codec, MessageOf<TaskOutputSummary> auto& value) {
  codec.code_fields(value.row_count, value.size_bytes, value.spilled_bytes, value.is_kept,
                    value.runs, value.partition_row_counts);
  codec.require_condition(value.partition_row_counts.size() ==
                          (value.is_kept ? kOutputPartitionCount : 0));
}
void visit_fields(auto& codec, MessageOf<RunTaskResponse> auto& value) {
  codec.code_fields(value.server_clock, value.errors, value.failed_source,
                    value.catalog_commit_time, value.output, value.scanned_row_count,
                    value.cpu_time, value.max_task_bytes);
}
void visit_fields(auto& codec, MessageOf<FetchOutputRequest> auto& value) {
  codec.code_fields(value.attempt_id, value.task_id, value.partitions, value.first_run_index);
}
void visit_fields(auto& codec, MessageOf<FetchOutputResponse> auto& value) {
  codec.code_fields(value.runs, value.next_run_index);
}
void visit_fields(auto& codec, MessageOf<RetainOutputsRequest> auto& value) {
  codec.code_fields(value.attempt_id, value.released_tasks, value.is_finished);
}

NYALA_INSTANTIATE_MESSAGE(RunTaskRequest);
NYALA_INSTANTIATE_MESSAGE(RunTaskResponse);
NYALA_INSTANTIATE_MESSAGE(FetchOutputRequest);
NYALA_INSTANTIATE_MESSAGE(FetchOutputResponse);
NYALA_INSTANTIATE_MESSAGE(RetainOutputsRequest);

}  // namespace nyala
