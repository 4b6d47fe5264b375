// The commit timestamps of the transactions with DDL that the local catalog includes.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "common/ids.h"

namespace nyala {

/// Lives in shared memory. The timestamps ascend with the DDL log.
class AppliedCommits {
 public:
  /// Requires that the local transaction has committed and sent its invalidation messages.
  void add_commit(Timestamp commit_time) {
    uint64_t last_time = last_time_;
    if (commit_time.value <= last_time) return;
    recent_times_[next_index_++ % recent_times_.size()] = commit_time.value;
    while (last_time < commit_time.value &&
           !last_time_.compare_exchange_weak(last_time, commit_time.value)) {
    }
  }

  Timestamp get_last_time() const { return {last_time_}; }

  /// False if none of the commits is above `after_time` and at most `max_time`.
  bool may_have_commit(Timestamp after_time, Timestamp max_time) const {
    const auto is_later = [&](uint64_t time) { return time > after_time.value; };
    return std::ranges::any_of(
               recent_times_,
               [&](uint64_t time) { return is_later(time) && time <= max_time.value; }) ||
           std::ranges::all_of(recent_times_, is_later);
  }

 private:
  std::atomic<uint64_t> last_time_;
  std::array<std::atomic<uint64_t>, 256> recent_times_;
  std::atomic<size_t> next_index_;
};

}  // namespace nyala
