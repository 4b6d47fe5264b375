#include "tablet/apply/abort_search.h"

namespace nyala {

AbortSearch::AbortSearch(const TransactionCommand& prepare, LogIndex prepare_index)
    : header_(prepare.header),
      participants_(std::string(prepare.step.participants.get_view())),
      next_index_(prepare_index + 1) {}

void AbortSearch::search_entries(std::span<const LogEntry> entries) {
  using enum TransactionStep;
  for (const LogEntry& entry : entries) {
    if (entry.index != next_index_) continue;
    ++next_index_;
    if (entry.kind != EntryKind::kCommand) continue;
    const std::optional<TransactionHeader> header = decode_control_step(entry.payload.get_view());
    if (!header || header->id != header_.id) continue;
    if (header->step == kFence) fence_index_ = entry.index;
    has_found_pin_ |=
        header->step == kFence && header->is_one_round && !lists_other_participants(participants_);
    has_found_abort_ = header->step == kAbort && !(has_found_pin_ && header->is_one_round);
    if (has_found_abort_ || header->step == kForceCommit ||
        (header->step == kCommit && !fence_index_)) {
      next_index_ = {};
    }
  }
}

}  // namespace nyala
