// Decides how long an idle log waits for more records before it writes.
#pragma once

#include <algorithm>

#include "common/ids.h"

namespace nyala {

/// A client's batch reaches a server twice within a millisecond: from the client, and from a leader
/// that the server follows. A short delay then saves one of two syncs. It is a pure loss when
/// nothing follows the first record, so it is used only while something usually does.
/// journal/design/wal-group-commit.md has the measurements.
class GroupCommitDelay {
 public:
  explicit GroupCommitDelay(Duration max_delay) : max_delay_(max_delay) {}

  /// Records a write that an idle log started. `had_arrivals` says whether more records that need a
  /// sync arrived during its delay or during the write itself.
  void record_write(Duration write_time, bool had_arrivals) {
    mean_write_time_ += (write_time - mean_write_time_) / kAveragedWriteCount;
    arrival_fraction_ += (double(had_arrivals) - arrival_fraction_) / kAveragedWriteCount;
  }

  Duration get_delay() const {
    return arrival_fraction_ > 0.5 ? std::min(mean_write_time_ / 2, max_delay_) : Duration();
  }

 private:
  static constexpr int kAveragedWriteCount = 32;

  const Duration max_delay_;
  Duration mean_write_time_{};
  double arrival_fraction_ = 0;
};

}  // namespace nyala
