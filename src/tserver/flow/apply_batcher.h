// Moves small applies off the event loop when many tablets have one at the same time.
#pragma once

#include <vector>

#include "io/environment.h"

namespace nyala {

/// A small apply takes about as long as a hand-off to the executor and back. So a few per
/// millisecond run inline, and the others share their hand-offs.
/// See journal/design/cheap-commit-entries.md. Thread ownership: the event loop.
class ApplyBatcher {
 public:
  explicit ApplyBatcher(Environment& environment) : environment_(environment) {}

  /// Counts a small apply, and returns whether it should be passed to submit_apply.
  bool should_batch_apply();
  /// Runs `work`, which must not block, on the executor, and then `on_done` on the event loop.
  void submit_apply(Task work, Task on_done);

 private:
  struct Apply {
    Task work;
    Task on_done;
  };

  void submit_batch();

  Environment& environment_;
  std::vector<Apply> applies_;
  bool is_submission_scheduled_ = false;
  MonotonicTime period_end_time_;
  size_t period_apply_count_ = 0;
};

}  // namespace nyala
