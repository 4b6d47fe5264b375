// The encoding of the structures that messages, log entries and a tablet's files share.
#pragma once

#include "protocol/field_codec.h"
#include "protocol/transaction_protocol.h"

namespace nyala {

constexpr TransactionStep get_last_value(TransactionStep) {
  return TransactionStep::kQueryProgress;
}
constexpr TransactionState get_last_value(TransactionState) { return TransactionState::kUnknown; }

void visit_fields(auto& codec, MessageOf<TransactionId> auto& value) {
  codec.code_fields(value.coordinator_id, value.sequence);
}
void visit_fields(auto& codec, MessageOf<TransactionHeader> auto& value) {
  codec.code_fields(value.step, value.id, value.attempt_time, value.timestamp, value.first_sequence,
                    value.reports_row_outcomes, value.is_decided_in_catalog,
                    value.keeps_staged_chunks);
  codec.require_condition(value.id.coordinator_id && value.id.sequence != 0);
  // Adding kRetryWindow must not overflow.
  codec.require_condition(value.attempt_time.value <= kMaxTimestamp.value / 2);
}
/// The fields that the log entries of version 0.3.0 lack, and which therefore follow the steps.
void visit_trailing_fields(auto& codec, MessageOf<TransactionHeader> auto& value) {
  codec.code_fields(value.locks_all_keys, value.applied_catalog_time, value.min_write_versions);
  // Only the method for such a prepare requires the role for DDL.
  codec.require_condition(value.is_decided_in_catalog || value.min_write_versions.empty());
}
void visit_fields(auto& codec, MessageOf<TabletStep> auto& value) {
  codec.code_fields(value.tablet_id, value.schema_version, value.staged_chunk_count,
                    value.operations, value.participants, value.is_removed_by_commit);
}
void visit_fields(auto& codec, MessageOf<RowRejection> auto& value) {
  codec.code_fields(value.batch_index, value.key, value.outcome);
}
void visit_fields(auto& codec, MessageOf<TransactionReply> auto& value) {
  constexpr uint8_t kContendedFlag = 1;
  constexpr uint8_t kReturnsRowFlag = 2;
  uint8_t flags = (value.is_contended ? kContendedFlag : 0) |
                  (value.returned_values.empty() ? 0 : kReturnsRowFlag);
  codec.code_fields(value.state, value.timestamp, value.rejection, value.error, flags,
                    value.outcome_counts, value.outcomes);
  if constexpr (requires { value.is_contended = true; })
    value.is_contended = (flags & kContendedFlag) != 0;
  if ((flags & kReturnsRowFlag) != 0) codec.code_fields(value.returned_values);
  codec.require_condition(flags <= (kContendedFlag | kReturnsRowFlag));
  codec.require_condition(value.outcome_counts.size() <= OutcomeCounts::kOutcomeLimit);
}

}  // namespace nyala
