// The part of TransactionTable that frees the staging files of aborted transactions without a
// flush.
#include <ranges>

#include "tablet/transaction/transaction_table.h"

namespace nyala {
namespace {

constexpr size_t kMaxAbortedBodyCount = 64;

}  // namespace

void TransactionTable::abort_staged_body(ClientId coordinator_id, LogIndex index) {
  remove_early_dry_run(coordinator_id);
  const auto removed = staged_bodies_.extract(coordinator_id);
  if (!removed || removed.mapped().is_needed_by_replay) return;
  const TransactionBody& body = removed.mapped();
  auto bodies = std::make_shared<std::vector<AbortedBody>>();
  bodies->push_back({coordinator_id, body.first_sequence, index});
  if (aborted_bodies_ != nullptr) {
    bodies->append_range(*aborted_bodies_ | std::views::take(kMaxAbortedBodyCount - 1));
  }
  aborted_bodies_ = std::move(bodies);
  if (!body.file.index) return;
  // A flush has removed the oldest, or the next one will.
  if (aborted_files_.size() >= kMaxAbortedBodyCount) aborted_files_.erase(aborted_files_.begin());
  aborted_files_.push_back(body.file);
}

void TransactionTable::discard_chunks(
    const std::function<bool(ClientId, const TransactionBody&)>& should_discard) {
  const auto discard_body = [&](ClientId coordinator_id, TransactionBody& body) {
    if (!body.file.index || !should_discard(coordinator_id, body)) return;
    aborted_files_.push_back(body.file);
    body.discard_chunks();
    remove_early_dry_run(coordinator_id);
  };
  for (auto& [coordinator_id, body] : staged_bodies_) discard_body(coordinator_id, body);
  for (const Timestamp prepare_time :
       std::vector(std::from_range, queue_.get_prepared_work() | std::views::keys)) {
    Work work = queue_.take_prepared_work(prepare_time);
    discard_body(work.id.coordinator_id, work.body);
    queue_.add_prepared_work(prepare_time, std::move(work));
  }
}

}  // namespace nyala
