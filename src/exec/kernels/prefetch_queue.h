// Spreads the prefetches of a scan's next block over the work on its current one.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace nyala::exec {

/// A processor has about 16 cache misses in flight, and stalls at a further prefetch. A page is too
/// short for the hardware prefetcher. So each kernel call requests a few lines of the next block.
/// There is one queue per thread. It holds only addresses, whose memory may have been freed.
/// See journal/design/scan-memory-access.md.
class PrefetchQueue {
 public:
  static PrefetchQueue& get_instance() {
    static constinit thread_local PrefetchQueue queue;
    return queue;
  }

  /// Starts a block. It discards the lines that remain, which their reader is about to load.
  void clear_ranges() {
    // The last block predicts the number of steps.
    // A step that ends a range is short.
    expected_step_count_ =
        std::clamp(step_count_ - std::min(step_count_, range_count_), kMinStepCount, kMaxStepCount);
    step_count_ = range_count_ = range_index_ = line_count_ = 0;
  }
  /// A full queue ignores it.
  void add_range(const char* start, size_t size_bytes) {
    if (size_bytes == 0 || range_count_ == ranges_.size()) return;
    ranges_[range_count_++] = {start, start + size_bytes + kLineBytes - 1};
    line_count_ += size_bytes / kLineBytes + 1;
    step_bytes_ = (line_count_ / expected_step_count_ + 1) * kLineBytes;
  }

  void run_step() {
    ++step_count_;
    if (range_index_ == range_count_) return;
    Range& range = ranges_[range_index_];
    const char* const end = std::min(range.end, range.next + step_bytes_);
    const char* line = range.next;
    for (; line < end; line += kLineBytes) __builtin_prefetch(line, /*rw=*/0, /*locality=*/2);
    range.next = line;
    range_index_ += line >= range.end ? 1 : 0;
  }

 private:
  static constexpr size_t kLineBytes = 64;
  static constexpr size_t kMinStepCount = 8;
  static constexpr size_t kMaxStepCount = 256;

  struct Range {
    const char* next = nullptr;
    const char* end = nullptr;
  };

  size_t step_count_ = 0;
  size_t range_index_ = 0;
  size_t range_count_ = 0;
  size_t step_bytes_ = 0;
  size_t line_count_ = 0;
  size_t expected_step_count_ = kMinStepCount;
  std::array<Range, 32> ranges_{};
};

}  // namespace nyala::exec
