#include "tserver/flow/apply_batcher.h"

#include "io/heavy_work_governor.h"

namespace nyala {
namespace {

/// So many applies of one row take about a tenth of the period.
constexpr size_t kMaxUnbatchedCount = 64;
constexpr Duration kPeriod = std::chrono::milliseconds(4);
constexpr size_t kMaxBatchSize = 64;

}  // namespace

bool ApplyBatcher::should_batch_apply() {
  if (const MonotonicTime now = environment_.get_loop().get_monotonic_time();
      now >= period_end_time_) {
    period_end_time_ = now + kPeriod;
    period_apply_count_ = 0;
  }
  // Once an iteration has a hand-off, its other applies share that.
  return ++period_apply_count_ > kMaxUnbatchedCount || is_submission_scheduled_ ||
         environment_.should_inject_fault("tserver.batch_applies");
}

void ApplyBatcher::submit_apply(Task work, Task on_done) {
  applies_.emplace_back(std::move(work), std::move(on_done));
  if (applies_.size() == kMaxBatchSize) submit_batch();
  if (std::exchange(is_submission_scheduled_, true)) return;
  environment_.get_loop().defer_task([this] {
    is_submission_scheduled_ = false;
    if (!applies_.empty()) submit_batch();
  });
}

void ApplyBatcher::submit_batch() {
  environment_.get_executor().submit_task(
      TaskPriority::kWrite, [this, start_time = environment_.get_loop().get_monotonic_time(),
                             applies = std::exchange(applies_, {})] mutable {
        for (Apply& apply : applies) apply.work();
        environment_.get_loop().post_task([this, start_time, applies = std::move(applies)] mutable {
          environment_.get_governor().record_delay(
              DelaySignal::kApply, environment_.get_loop().get_monotonic_time() - start_time);
          for (Apply& apply : applies) apply.on_done();
        });
      });
}

}  // namespace nyala
