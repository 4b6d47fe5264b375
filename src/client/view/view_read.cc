#include "client/view/view_read.h"

#include "client/context.h"

namespace nyala::client_internal {

bool is_recent_snapshot(const Context& context, Timestamp snapshot) {
  constexpr Duration kMaxAge = std::chrono::seconds(5);
  return add_duration(snapshot, kMaxAge) >= context.clock.get_greatest_clock();
}

ViewRead::ViewRead(Context& context, std::weak_ptr<ViewCallback> callback)
    : context_(context),
      callback_(std::move(callback)),
      stage_start_time_(context.scheduler.get_time()) {}

ViewRead::~ViewRead() {
  if (is_cancelled() || context_.is_closing) return;
  context_.views.get_metrics().add_count(ViewCounter::kFallbacks);
  context_.scheduler.get_loop().post_task([callback = std::move(callback_)] {
    if (const std::shared_ptr<ViewCallback> function = callback.lock()) (*function)(std::nullopt);
  });
}

void ViewRead::enter_stage(Stage stage) {
  const MonotonicTime now = context_.scheduler.get_time();
  stage_times_[std::to_underlying(std::exchange(stage_, stage))] +=
      now - std::exchange(stage_start_time_, now);
}

void ViewRead::report_timeout(Error cause) {
  context_.scheduler.get_loop().post_task(
      [callback = std::exchange(callback_, {}), cause = std::move(cause)] {
        if (const auto function = callback.lock()) (*function)(ViewResult{.timeout_error = cause});
      });
}

void ViewRead::send_result(ViewResult result) {
  enter_stage(stage_);
  const auto [round_wait, queue_wait, load_wait] = stage_times_;
  ViewMetrics& metrics = context_.views.get_metrics();
  metrics.add_count(ViewCounter::kHits);
  metrics.round_waits.record_latency(round_wait);
  metrics.queue_waits.record_latency(queue_wait);
  if (load_wait != Duration()) metrics.load_waits.record_latency(load_wait);
  if (const auto function = std::exchange(callback_, {}).lock()) (*function)(std::move(result));
}

}  // namespace nyala::client_internal
