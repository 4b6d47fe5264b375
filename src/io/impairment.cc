#include "io/impairment.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "common/random.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constinit std::atomic<Impairment> current_impairment = Impairment::kNone;

MonotonicTime reserve_disk_time(Duration duration) {
  static std::mutex mutex;
  static MonotonicTime end_time;
  const std::scoped_lock lock(mutex);
  return end_time = std::max(end_time, std::chrono::steady_clock::now()) + duration;
}

}  // namespace

void set_impairment(Impairment impairment) { current_impairment = impairment; }

void wait_for_impaired_disk() {
  if (current_impairment != Impairment::kSlowDisk) return;
  std::this_thread::sleep_until(reserve_disk_time(10ms));
}

Duration draw_impaired_send_delay() {
  const Impairment impairment = current_impairment;
  if (impairment == Impairment::kSendDelay) return 50ms;
  if (impairment != Impairment::kPacketLoss) return {};
  thread_local Random random(1);
  return random.draw_below(100) < 3 ? 200ms : 0ms;
}

}  // namespace nyala
