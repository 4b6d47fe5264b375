#include "io/delay_monitor.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <ranges>

namespace nyala {
namespace {

constexpr size_t kMaxHistoryLength = 2048;
/// A sample takes about 0.1 ms, and the kernel counts stolen time in units of 10 ms.
constexpr Duration kMinSampledTime = std::chrono::milliseconds(25);

template <class Element>
void append_bounded(std::deque<Element>& history, const Element& element) {
  if (history.size() == kMaxHistoryLength) history.pop_front();
  history.push_back(element);
}

int64_t read_number(std::ifstream& file, size_t word_index) {
  file.clear();
  file.seekg(0);
  for (std::string word; word_index > 0; --word_index) file >> word;
  int64_t number = 0;
  file >> number;
  return number;
}

}  // namespace

std::move_only_function<CpuDelays()> open_cpu_delay_reader() {
  return [thread_file = std::ifstream("/proc/thread-self/schedstat"),
          machine_file = std::ifstream("/proc/stat")] mutable {
    const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
    return CpuDelays{.cpu_wait = Duration(read_number(thread_file, 1)),
                     .stolen_cpu = read_number(machine_file, 8) * tick};
  };
}

DelayMonitor::DelayMonitor(Duration log_threshold,
                           std::move_only_function<CpuDelays()> read_cpu_delays)
    : read_cpu_delays_(std::move(read_cpu_delays)),
      loop_log_("event loop", std::max(log_threshold, kMinSampledTime)),
      sync_log_("sync", std::max(log_threshold, kMinSampledTime)) {}

void DelayMonitor::record_loop_stall(MonotonicTime start, MonotonicTime end) {
  const std::scoped_lock lock(mutex_);
  record_interval(loop_stalls_, loop_log_, {start, end});
}

void DelayMonitor::record_sync(MonotonicTime start, MonotonicTime end) {
  const std::scoped_lock lock(mutex_);
  record_interval(syncs_, sync_log_, {start, end});
}

void DelayMonitor::sample_cpu_delays(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  add_cpu_sample(now);
}

ProcessDelays DelayMonitor::measure_delays(MonotonicTime start, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  return sum_delays(start, now);
}

void DelayMonitor::record_interval(std::deque<Interval>& intervals, SlowEventLog& log,
                                   Interval interval) {
  append_bounded(intervals, interval);
  if (!log.admit_event(interval.end - interval.start, interval.end)) return;
  const ProcessDelays delays = sum_delays(interval.start, interval.end);
  log.log_event(interval.end - interval.start, {}, &delays);
}

void DelayMonitor::add_cpu_sample(MonotonicTime now) {
  if (!cpu_samples_.empty() && now - cpu_samples_.back().time < kMinSampledTime) return;
  append_bounded(cpu_samples_, {now, read_cpu_delays_()});
}

ProcessDelays DelayMonitor::sum_delays(MonotonicTime start, MonotonicTime now) {
  ProcessDelays delays;
  // A request waits in its socket during a stall, so it seems to arrive just after that.
  for (const Interval& stall : std::views::reverse(loop_stalls_)) {
    if (stall.end + kMinLoopStall < start) break;
    delays.loop_lag += stall.end - stall.start;
  }
  for (const Interval& sync : std::views::reverse(syncs_)) {
    if (sync.end <= start) break;
    delays.sync_time += sync.end - std::max(sync.start, start);
  }
  if (now - start < kMinSampledTime) return delays;
  add_cpu_sample(now);
  auto first = std::ranges::upper_bound(cpu_samples_, start, {}, &CpuSample::time);
  if (first != cpu_samples_.begin()) --first;
  const CpuDelays& last = cpu_samples_.back().delays;
  delays.cpu_wait = std::min(last.cpu_wait - first->delays.cpu_wait, now - start);
  delays.stolen_cpu = last.stolen_cpu - first->delays.stolen_cpu;
  return delays;
}

}  // namespace nyala
