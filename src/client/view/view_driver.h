// Performs the I/O of one exec::View, and runs its work on the executor.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "client/view/change_feed.h"
#include "client/view/view_read.h"
#include "client/view/view_work.h"

namespace nyala::client_internal {

/// Steps and scans wait in one queue, so each scan finds the view at the snapshot of its round. A
/// scan that has its snapshot already reads a *private step* from the view's to that, and holds the
/// queue meanwhile. One task at a time works through the queue. An aggregation needs the subclass
/// AggregateDriver. Thread ownership: the event loop.
class ViewDriver : public FeedSubscriber, public std::enable_shared_from_this<ViewDriver> {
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
  /// The same, but the scan waits for no round if the last step is within `bound`.
  void add_stale_read(std::unique_ptr<ViewRead> read, const StalenessBound& bound);
  /// Makes its scans read the tablets, and calls the observer no more.
  virtual void stop_view();

  virtual bool is_building() const { return false; }
  bool has_reads() const { return read_token_.use_count() > 1; }
  /// That of the last hit, or else the first.
  const std::shared_ptr<const exec::ViewPlan>& get_plan() const { return plan_; }
  uint64_t get_covered_row_count() const { return covered_row_count_; }
  size_t get_size_bytes() const { return size_bytes_; }

  std::span<const Expression> get_columns() const override { return columns_; }
  void start_subscription(const IssuedTimestamp& snapshot) override;
  void add_step(const std::shared_ptr<FeedStep>& step) override;
  void end_subscription(const Error& cause) override;

 protected:
  using UpdateCallback = std::move_only_function<void()>;

  virtual void enqueue_read(std::unique_ptr<ViewRead> read);
  /// Runs between tasks, when the next item is a gap. By default, the view reads that step again
  /// with only its own columns, and with the servers' limit on the rows.
  virtual void handle_gap();
  /// Follows each task that has succeeded.
  virtual void inspect_view() {}
  virtual void wait_for_margin(std::unique_ptr<ViewRead> read) {}
  /// For the error of a task.
  virtual void handle_failure(const Error& cause) { fail_view(cause); }
  void fail_view(const Error& cause);

  /// The update follows the queued items. With `on_done`, it starts a task.
  void enqueue_update(ViewUpdate update, UpdateCallback on_done = {});
  /// The update precedes the queued items, and runs even while those are suspended.
  void submit_update(ViewUpdate update, UpdateCallback on_done = {});
  void suspend_queue() { is_suspended_ = true; }
  void resume_queue();
  /// Discards the queued steps and updates, which makes the last step's snapshot the view's.
  void skip_steps();
  /// Starts with an empty view, and ignores any running task. Requires a suspended queue.
  void replace_view();

  bool is_stopped() const { return observer_ == nullptr; }
  bool has_queued_reads() const;
  /// Requires that no task is running.
  exec::View& get_view() const { return *view_; }
  const IssuedTimestamp& get_snapshot() const { return snapshot_; }
  /// After all queued items.
  const IssuedTimestamp& get_last_snapshot() const { return last_snapshot_; }

  Context& context_;
  const std::shared_ptr<ChangeFeed> feed_;
  const exec::ViewOptions options_;
  /// Of all steps and builds.
  ScanMetadata metadata_;

 private:
  struct PrivateRead {
    /// Where the queue must have left the view.
    Timestamp origin;
    std::shared_ptr<FeedStep> step;
    /// Null once it has ended. The step is a gap after a failure.
    std::unique_ptr<PartialResultRead> calls;
    std::shared_ptr<void> token;
  };
  /// One step, scan, update or result of a load.
  struct Item {
    bool is_urgent() const {
      return on_done != nullptr || std::holds_alternative<ViewScan>(work) ||
             std::holds_alternative<LoadResult>(work);
    }
    /// Returns null unless it is a step.
    const FeedStep* find_step() const {
      const auto* step = std::get_if<std::shared_ptr<FeedStep>>(&work);
      return step != nullptr ? step->get() : nullptr;
    }

    ViewWork work;
    /// Null for a ViewScan that only starts a load.
    std::unique_ptr<ViewRead> read;
    UpdateCallback on_done;
    /// That of the view during `work`. Set when the item leaves the queue.
    IssuedTimestamp snapshot;
    /// For a scan at another snapshot than the view's.
    std::unique_ptr<PrivateRead> private_read;
  };
  struct Load {
    /// Destroying it cancels the scan.
    std::shared_ptr<void> operation;
    std::vector<std::unique_ptr<ViewRead>> reads;
  };

  /// Returns null if the scan must read the tablets.
  std::unique_ptr<PrivateRead> start_private_read(const IssuedTimestamp& snapshot);
  /// Requires that the scan has left the queue. Returns false unless the view can answer it now.
  bool prepare_scan(Item& item);
  /// Lets the load of a new slice overlap the round of `read`.
  void preload_slice(ViewRead& read);
  void schedule_load(exec::ViewLoad load, const IssuedTimestamp& snapshot);
  void start_load(exec::ViewLoad load, const IssuedTimestamp& snapshot);
  void enqueue_item(Item item);
  Item dequeue_item();
  /// Starts a task after the ready events, if one is due.
  void schedule_task();
  void start_task();
  /// Moves items from queue_ to running_items_.
  void take_items();
  void finish_task(ViewWorkBatch batch);
  void handle_answer(Item& item, exec::ViewAnswer answer);

  std::shared_ptr<const exec::ViewPlan> plan_;
  const std::vector<Expression> columns_;
  /// Null once the view has stopped.
  Observer* observer_;
  /// Null while a task has it.
  std::unique_ptr<exec::View> view_;

  /// After the items that have left queue_.
  IssuedTimestamp snapshot_;
  IssuedTimestamp last_snapshot_;
  std::vector<Item> submitted_items_;
  bool is_suspended_ = false;
  std::deque<Item> queue_;
  /// The sums over the steps of queue_, and the number of its items that start a task.
  uint64_t queued_cost_ = 0;
  size_t queued_bytes_ = 0;
  size_t urgent_item_count_ = 0;
  std::vector<Item> running_items_;
  bool is_task_scheduled_ = false;
  uint64_t task_number_ = 0;
  MonotonicTime task_start_time_;
  /// See handle_gap.
  std::shared_ptr<FeedStep> gap_step_;
  std::unique_ptr<PartialResultRead> gap_read_;
  const std::shared_ptr<void> read_token_ = std::make_shared<char>();
  const std::shared_ptr<void> private_read_token_ = std::make_shared<char>();
  std::map<uint64_t, Load> loads_;
  /// The hashes of the slices that the view probably has. No answer depends on them.
  absl::flat_hash_set<uint64_t> requested_slices_;
  /// As of the last task.
  uint64_t covered_row_count_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace nyala::client_internal
