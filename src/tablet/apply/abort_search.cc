#include "tablet/apply/abort_search.h"

#include <algorithm>

namespace nyala {

AbortSearch::AbortSearch(const WorkQueue& queue, Work work, LogIndex prepare_index,
                         Timestamp expiry_time)
    : work_(std::move(work)),
      expiry_time_(expiry_time),
      has_excluded_work_(!queue.get_parked_work().empty()) {
  const auto reservation = queue.get_reservations().find(work_.id.coordinator_id);
  if (reservation != queue.get_reservations().end()) reservation_ = reservation->second;
  if (queue.get_first_unexecuted_time() == kMaxTimestamp &&
      std::ranges::all_of(queue.get_parked_work(),
                          std::bind_front(&AbortSearch::is_excluded, this))) {
    next_index_ = prepare_index + 1;
  }
}

bool AbortSearch::find_abort(std::span<const LogEntry> entries) {
  for (const LogEntry& entry : entries) {
    if (entry.index != next_index_) continue;
    const Effect effect = classify_entry(entry);
    next_index_ = effect == Effect::kIgnoresVote ? entry.index + 1 : LogIndex{};
    if (effect == Effect::kAborts) return true;
  }
  return false;
}

AbortSearch::Effect AbortSearch::classify_entry(const LogEntry& entry) {
  if (entry.timestamp > expiry_time_) return Effect::kMayDependOnVote;
  if (entry.kind != EntryKind::kCommand) return Effect::kIgnoresVote;
  std::string scratch;
  const Result<TabletCommand> command = decode_command(entry.payload.get_view(), scratch);
  if (!command) return Effect::kMayDependOnVote;
  if (const auto* write = std::get_if<WriteCommand>(&*command)) {
    return classify_work({.age = entry.timestamp,
                          .write_index = entry.index,
                          .write_command = encode_command(*write)});
  }
  if (const auto* transaction = std::get_if<TransactionCommand>(&*command)) {
    const TransactionHeader& header = transaction->header;
    if (header.id.coordinator_id == work_.id.coordinator_id) return classify_own_step(header);
    // No other transaction is prepared, and each parked work is excluded, so these release nothing.
    if (header.step != TransactionStep::kPrepare && header.step != TransactionStep::kExecute) {
      return Effect::kIgnoresVote;
    }
    // Its staged chunks could only add keys.
    Work other = make_transaction_work(header);
    other.body.add_last_chunk(transaction->step);
    return classify_work(other);
  }
  return std::holds_alternative<LeaseCommand>(*command) ||
                 std::holds_alternative<AdvanceTimeCommand>(*command)
             ? Effect::kIgnoresVote
             : Effect::kMayDependOnVote;
}

AbortSearch::Effect AbortSearch::classify_own_step(const TransactionHeader& header) {
  if (header.id != work_.id) {
    return header.id < work_.id ? Effect::kIgnoresVote : Effect::kMayDependOnVote;
  }
  switch (header.step) {
    case TransactionStep::kAbort:
      return Effect::kAborts;
    case TransactionStep::kStage:
    case TransactionStep::kPrepare:
    case TransactionStep::kFence:
      return Effect::kIgnoresVote;
    case TransactionStep::kRelease:
      reservation_.reset();
      return header.keeps_staged_chunks && !has_excluded_work_ ? Effect::kIgnoresVote
                                                               : Effect::kMayDependOnVote;
    default:
      return Effect::kMayDependOnVote;
  }
}

AbortSearch::Effect AbortSearch::classify_work(const Work& other) {
  has_excluded_work_ = true;
  return is_excluded(other) ? Effect::kIgnoresVote : Effect::kMayDependOnVote;
}

bool AbortSearch::is_excluded(const Work& other) const {
  return reservation_ && reserves_key_of(*reservation_, other) && checks_key_of(work_, other);
}

}  // namespace nyala
