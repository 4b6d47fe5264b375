// The memory of a server's running reads. docs/internals/tablet-server.md describes the policy.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "io/event_loop.h"

namespace nyala {

/// A read reserves its working memory before it reads a block, and waits if there is none.
/// Thread-safe.
class ReadMemory {
 public:
  /// A reservation up to this size overtakes waiting ones, and may exceed the capacity by an eighth
  /// of the limit.
  static constexpr size_t kSmallReservationBytes = 1 << 20;

  /// `on_growth` runs, on any thread, when the used bytes have grown by 1/16 of `limit_bytes`.
  ReadMemory(size_t limit_bytes, std::function<void()> on_growth)
      : limit_bytes_(limit_bytes), on_growth_(std::move(on_growth)), capacity_bytes_(limit_bytes) {}

  size_t get_limit_bytes() const { return limit_bytes_; }
  size_t get_used_bytes() const { return used_bytes_; }
  bool has_waiting_reads() const { return waiting_count_ != 0; }
  bool has_capacity(size_t size_bytes, size_t excess_bytes = 0) const {
    return used_bytes_ + response_bytes_ + size_bytes <= capacity_bytes_ + excess_bytes;
  }
  /// True while the reads and their unsent responses exceed the capacity.
  bool is_exhausted() const { return !has_capacity(0); }

  /// Returns true if it has reserved `size_bytes`, and then drops `on_reserved`. Otherwise that
  /// runs once it has, on any thread. A reservation above the capacity is granted when no other
  /// large one is held.
  bool reserve_bytes(size_t size_bytes, Task on_reserved);
  /// Reserves only within half of the capacity, for work that is optional. A preferred reservation
  /// of up to 1/64 of the limit may use 7/8 of it.
  bool try_reserve_spare_bytes(size_t size_bytes, bool is_preferred = false);
  /// Counts memory that is already in use.
  void add_bytes(size_t size_bytes);
  /// Ends the reservation of `reserved_bytes`, and returns `added_bytes` of the other two kinds.
  void release_bytes(size_t reserved_bytes, size_t added_bytes);

  /// Lowers the capacity to what is in use plus `free_bytes`, but not below a quarter of the limit.
  void set_free_bytes(size_t free_bytes);
  /// Unsent responses use the capacity too.
  void set_response_bytes(size_t response_bytes);

  /// Returns true if `job` is the one that may grow beyond the capacity, which ensures progress.
  /// The first that asks keeps that right until it calls release_priority.
  bool acquire_priority(const void* job);
  void release_priority(const void* job);

 private:
  struct WaitingRead {
    size_t size_bytes = 0;
    Task on_reserved;
  };

  /// Requires mutex_, unless the reservation is small.
  bool try_reserve_bytes(size_t size_bytes);
  void admit_waiting_reads();

  const size_t limit_bytes_;
  const std::function<void()> on_growth_;
  std::atomic<size_t> capacity_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<size_t> response_bytes_ = 0;
  /// used_bytes_ at the last on_growth_ or set_free_bytes.
  std::atomic<size_t> reported_bytes_ = 0;
  std::atomic<size_t> large_reservation_count_ = 0;
  std::atomic<const void*> priority_job_ = nullptr;
  std::atomic<size_t> waiting_count_ = 0;
  std::mutex mutex_;
  std::deque<WaitingRead> waiting_reads_;  ///< Guarded by mutex_.
};

}  // namespace nyala
