// The encoding of the structures that messages, log entries and a tablet's files share.
#pragma once

#include "protocol/field_codec.h"
#include "protocol/transaction_protocol.h"

namespace nyala {

constexpr TransactionStep get_last_value(TransactionStep) {
  return TransactionStep::kQueryProgress;
}
constexpr TransactionState get_last_value(TransactionState) { return TransactionState::kUnknown; }

/// Codes `flags` as the bits of one byte, the first in the lowest.
void code_flags(auto& codec, auto&... flags) {
  uint8_t bits = 0;
  int index = 0;
  ((bits |= static_cast<uint8_t>(flags << index++)), ...);
  codec.code_fields(bits);
  codec.require_condition(bits >> index == 0);
  if constexpr (std::same_as<decltype(codec), FieldDecoder&>)
    ((flags = (std::exchange(bits, bits >> 1) & 1) != 0), ...);
}

void visit_fields(auto& codec, MessageOf<TransactionId> auto& value) {
  codec.code_fields(value.coordinator_id, value.sequence);
}
void visit_fields(auto& codec, MessageOf<TransactionHeader> auto& value) {
  codec.code_fields(value.step, value.id, value.attempt_time, value.timestamp, value.first_sequence,
                    value.reports_row_outcomes, value.is_decided_in_catalog);
  code_flags(codec, value.keeps_staged_chunks, value.is_one_round);
  codec.require_condition(!value.is_one_round || !value.is_decided_in_catalog);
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
  bool returns_row = !value.returned_values.empty();
  codec.code_fields(value.state, value.timestamp, value.rejection, value.error);
  code_flags(codec, value.is_contended, returns_row, value.is_timely, value.is_pinned);
  codec.code_fields(value.outcome_counts, value.outcomes);
  if (returns_row) codec.code_fields(value.returned_values);
  codec.require_condition(value.outcome_counts.size() <= OutcomeCounts::kOutcomeLimit);
}

}  // namespace nyala
