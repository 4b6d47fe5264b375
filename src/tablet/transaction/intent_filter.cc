#include "tablet/transaction/intent_filter.h"

#include <algorithm>
#include <ranges>

namespace nyala {

uint64_t IntentSummary::get_key_bits(Timestamp snapshot) const {
  if (snapshot < release_time) return UINT64_MAX;
  if (snapshot < period_end_time) return deletion_bits | update_bits | earlier_update_bits;
  const bool is_recent = snapshot < add_duration(period_end_time, IntentFilter::kUpdatePeriod);
  return deletion_bits | (is_recent ? update_bits : 0);
}

void IntentFilter::add_intent(const MarkRequest& request, uint64_t key_bits, Timestamp timestamp) {
  if (timestamp >= summary_.period_end_time) {
    const bool is_recent = timestamp < add_duration(summary_.period_end_time, kUpdatePeriod);
    summary_.earlier_update_bits = is_recent ? summary_.update_bits : 0;
    summary_.update_bits = 0;
    summary_.period_end_time = add_duration(timestamp, kUpdatePeriod);
  }
  if (request.action == MarkAction::kMarkValues) summary_.update_bits |= key_bits;
  if (request.intent != MarkIntent::kDelete) return;
  auto& [last_time, owner_bits] = deletions_[request.owner_id];
  last_time = timestamp;
  owner_bits |= key_bits;
  summary_.deletion_bits |= key_bits;
  if (deletions_.size() <= kMaxOwnerCount) return;
  const auto oldest = std::ranges::min_element(deletions_ | std::views::values).base();
  evicted_deletion_bits_ |= oldest->second.second;
  deletions_.erase(oldest);
}

void IntentFilter::release_owner(uint64_t owner_id, Timestamp commit_time) {
  if (deletions_.erase(owner_id) == 0) return;
  summary_.release_time = std::max(summary_.release_time, commit_time);
  summary_.deletion_bits = evicted_deletion_bits_;
  for (const uint64_t key_bits : deletions_ | std::views::values | std::views::values)
    summary_.deletion_bits |= key_bits;
}

}  // namespace nyala
