// Reads the rows of a new view on several threads, while scans wait for it.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "exec/view/range_reader.h"

namespace nyala::exec {

class AggregateView;
class RetractableAggregation;

/// The *primary* worker adds its blocks to the view. Each other one fills a part of its own, and
/// the last to end merges those. Thread-safe.
class ViewBuild : public std::enable_shared_from_this<ViewBuild> {
 public:
  /// One thread's share. Destroying it early fails the build. Not thread-safe.
  class Worker {
   public:
    Worker(std::shared_ptr<ViewBuild> build, std::unique_ptr<RetractableAggregation> part);
    Worker(const Worker&) = delete;
    ~Worker();

    /// Returns true once this worker has ended.
    bool run_step(size_t max_block_count = 16);
    ViewBuild& get_build() const { return *build_; }

   private:
    /// Returns false if no block is left for this worker.
    Result<bool> read_block();
    bool claim_cursor();
    /// Leaves the cursor to the primary worker and returns false, or else becomes that.
    bool release_part();
    void finish_worker(Result<void> result);

    const std::shared_ptr<ViewBuild> build_;
    /// Null for the primary worker.
    std::unique_ptr<RetractableAggregation> part_;
    std::unique_ptr<BlockCursor> cursor_;
    bool has_ended_ = false;
  };
  using Waiter = std::move_only_function<void()>;

  /// The last worker calls `on_end`. `view` must be valid until then. All parts
  /// together take about memory_limit_bytes at most.
  ViewBuild(AggregateView& view, RangeReader reader, size_t memory_limit_bytes,
            std::move_only_function<void(Result<void>)> on_end);
  ~ViewBuild();

  /// Returns null if the build has had max_worker_count, or cannot use another. The first call
  /// succeeds.
  std::unique_ptr<Worker> add_worker(size_t max_worker_count);
  /// Returns false if the build has ended. Otherwise `waiter` runs in resume_waiters,
  /// which must follow the last step of each worker.
  bool add_waiter(Waiter waiter);
  void resume_waiters();

  /// Those of all workers.
  uint64_t get_row_count() const { return row_count_; }
  /// Of the view, without the parts.
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  Result<void> merge_parts();

  AggregateView& view_;
  const uint64_t row_count_;
  const size_t max_part_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
  std::move_only_function<void(Result<void>)> on_end_;

  /// Guards the members below. After the last worker has ended, it guards only the last two.
  std::mutex mutex_;
  RangeReader reader_;
  std::vector<std::unique_ptr<BlockCursor>> released_cursors_;
  std::vector<std::unique_ptr<RetractableAggregation>> parts_;
  Result<void> result_;
  size_t started_worker_count_ = 0;
  size_t running_worker_count_ = 0;
  bool has_primary_worker_ = true;
  bool has_ended_ = false;
  std::vector<Waiter> waiters_;
};

}  // namespace nyala::exec
