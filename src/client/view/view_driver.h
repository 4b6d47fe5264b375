// Performs the I/O of one exec::View, and runs its work on the executor.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "client/view/change_feed.h"
#include "client/view/view_read.h"
#include "client/view/view_work.h"

namespace nyala::client_internal {

/// Steps and scans wait in one queue, so each scan finds the view at the snapshot of its round. One
/// task at a time works through the queue. Thread ownership: the event loop.
class ViewDriver final : public FeedSubscriber, public std::enable_shared_from_this<ViewDriver> {
 public:
  enum class ScanOutcome : uint8_t { kHit, kMiss, kTooFar };

  /// Its methods must not destroy the driver.
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void observe_step(const FeedStep& step) = 0;
    virtual void observe_scan(const exec::ViewPlan& plan, ScanOutcome outcome) = 0;
    /// Follows each task, which may have changed the size or ended the build.
    virtual void observe_progress() = 0;
    virtual void observe_failure(const Error& cause) = 0;
  };

  /// `observer` must be valid until stop_view. Add the driver to the subscribers of `feed`.
  ViewDriver(Context& context, std::shared_ptr<ChangeFeed> feed,
             std::shared_ptr<const exec::ViewPlan> plan, const exec::ViewOptions& options,
             Observer& observer);

  void add_read(std::unique_ptr<ViewRead> read);
  /// Makes its scans read the tablets, and calls the observer no more.
  void stop_view();

  bool is_built() const { return is_built_; }
  uint64_t get_covered_row_count() const { return covered_row_count_; }
  size_t get_size_bytes() const { return size_bytes_; }

  std::span<const Expression> get_columns() const override { return columns_; }
  void start_subscription(const IssuedTimestamp& snapshot) override;
  void add_step(const std::shared_ptr<FeedStep>& step) override;
  void end_subscription(const Error& cause) override;

 private:
  /// One step, scan, result of the build or result of a load.
  struct Item {
    ViewWork work;
    std::unique_ptr<ViewRead> read;
    /// That of the view during `work`. Set when the item leaves the queue.
    IssuedTimestamp snapshot;
  };
  struct Load {
    /// Destroying it cancels the scan.
    std::shared_ptr<void> operation;
    std::vector<std::unique_ptr<ViewRead>> reads;
  };

  void start_build();
  void start_load(exec::ViewLoad load, const IssuedTimestamp& snapshot);
  void finish_load(LoadResult result);
  void enqueue_read(std::unique_ptr<ViewRead> read);
  /// Starts a task after the ready events, if one is due.
  void schedule_task();
  void start_task();
  /// Moves items from queue_ to running_items_.
  void take_items();
  void finish_task(ViewWorkBatch batch);
  void handle_answer(Item& item, exec::ViewAnswer answer);
  void fail_view(const Error& cause);

  Context& context_;
  const std::shared_ptr<ChangeFeed> feed_;
  const std::shared_ptr<const exec::ViewPlan> plan_;
  const exec::ViewOptions options_;
  const std::vector<Expression> columns_;
  /// Null once the view has stopped.
  Observer* observer_;
  /// Null while a task has it.
  std::unique_ptr<exec::View> view_;

  /// After the items that have left queue_.
  IssuedTimestamp snapshot_;
  /// Of all steps.
  ScanMetadata metadata_;
  std::unique_ptr<PartialResultRead> build_;
  std::vector<SharedBytes> build_results_;
  bool is_built_ = false;
  std::deque<Item> queue_;
  /// The sums over the steps of queue_, and the number of its other items.
  uint64_t queued_cost_ = 0;
  size_t queued_bytes_ = 0;
  size_t urgent_item_count_ = 0;
  std::vector<Item> running_items_;
  bool is_task_scheduled_ = false;
  MonotonicTime task_start_time_;
  std::map<uint64_t, Load> loads_;
  /// As of the last task.
  uint64_t covered_row_count_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace nyala::client_internal
