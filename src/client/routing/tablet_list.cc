#include "client/routing/tablet_list.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "client/routing/router.h"

namespace nyala::client_internal {

TabletList::TabletList(std::vector<RemoteTablet*> tablets)
    : state_(std::make_shared<State>(std::move(tablets))), view_(state_->tablets) {}

bool TabletList::operator==(const TabletList& other) const {
  return state_ == other.state_ || std::ranges::equal(view_, other.view_);
}

Timestamp TabletList::get_last_creation_timestamp() const {
  if (empty()) return {};
  if (!state_->last_creation_timestamp) {
    state_->last_creation_timestamp =
        std::ranges::max(view_, {}, &RemoteTablet::creation_timestamp)->creation_timestamp;
  }
  return *state_->last_creation_timestamp;
}

std::pair<double, double> TabletList::count_buckets(MonotonicTime now) const {
  constexpr Duration kMaxAge = std::chrono::milliseconds(100);
  if (empty()) return {};
  if (state_->count_time && now - *state_->count_time <= kMaxAge) return state_->bucket_counts;
  absl::flat_hash_map<const RemoteServer*, double> counts_by_leader;
  double total_count = 0;
  double greatest_count = 0;
  for (const RemoteTablet* tablet : view_) {
    const double count = 1.0 / (1U << tablet->subbucket.get_depth());
    total_count += count;
    greatest_count = std::max(greatest_count, counts_by_leader[tablet->leader] += count);
  }
  state_->count_time = now;
  return state_->bucket_counts = {total_count, greatest_count};
}

}  // namespace nyala::client_internal
