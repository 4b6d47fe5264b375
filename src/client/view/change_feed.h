// The changes of a set of tablets, read once for all views of that set.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "client/routing/tablet_list.h"
#include "client/scan/round_pacer.h"
#include "client/scan/scan_calls.h"
#include "client/snapshot/latest_snapshot.h"
#include "exec/view/change_step.h"

namespace nyala::client_internal {

/// What one round has read: the changes from the previous round's snapshot to its own.
struct FeedStep {
  /// Decodes the parts at the first call. Thread-safe.
  const Result<exec::ChangeStep>& get_changes();

  IssuedTimestamp snapshot;
  /// The sums of RowChanges::cost and written_row_count, and the size of the parts.
  uint64_t cost = 0;
  uint64_t row_count = 0;
  size_t size_bytes = 0;
  uint64_t recovery_epoch_sum = 0;
  /// A server has omitted its rows, so the step has only its snapshot.
  bool is_gap = false;
  ScanMetadata metadata;
  ScanTiming timing;
  std::vector<Expression> columns;
  std::vector<SharedBytes> parts;

 private:
  std::once_flag decoding_flag_;
  Result<exec::ChangeStep> changes_;
};

/// Its methods must not call the feed.
class FeedSubscriber {
 public:
  virtual ~FeedSubscriber() = default;

  /// The kColumn expressions that its steps must have.
  virtual std::span<const Expression> get_columns() const = 0;
  /// The first call. The first step leads from `snapshot`.
  virtual void start_subscription(const IssuedTimestamp& snapshot) = 0;
  virtual void add_step(const std::shared_ptr<FeedStep>& step) = 0;
  /// The last call: the feed cannot continue from its snapshot.
  virtual void end_subscription(const Error& cause) = 0;
};

/// A sequence of *rounds*, each of which reads the changes of all tablets, from any replicas.
/// Rounds overlap, and end in the order in which they got their snapshots. While no scan asks for
/// one, they run often enough to keep each step small. Thread ownership: the event loop.
class ChangeFeed {
 public:
  /// Runs once the subscribers have the round's step. After a timeout, it waits for the next round,
  /// or gets the error if it has waited for the client's default timeout. It is destroyed without a
  /// call after any other failure.
  using Waiter = std::move_only_function<void(const Result<const FeedStep*>&)>;

  /// `tablets` has one owner.
  ChangeFeed(Context& context, TabletSet tablets);

  /// True if its tablets are these or have been split into them, and it has the schema version of
  /// `routes`. It then keeps those.
  bool adopt_routes(const RoutesHandle& routes, const TabletList& tablets);
  bool has_failed() const { return has_failed_; }
  const TabletSet& get_tablets() const { return tablets_; }
  /// Returns the settings of a read of `plan` from the tablets.
  ReadSettings make_read_settings(const ScanPlan& plan, const IssuedTimestamp& snapshot,
                                  ScanMetadata* metadata = nullptr) const;
  /// Returns a read that fills `step`, which has its snapshot and columns, and must outlive the
  /// read. If `limits_rows`, a burst of writes makes the step a gap.
  std::unique_ptr<PartialResultRead> make_step_read(const IssuedTimestamp& origin, FeedStep& step,
                                                    bool limits_rows) const;
  /// False if a recovery may have discarded writes between the last round and that complete read.
  bool has_same_epochs(const FeedStep& step) const {
    return recovery_epoch_sum_ == step.recovery_epoch_sum;
  }
  void add_subscriber(std::weak_ptr<FeedSubscriber> subscriber);
  size_t get_subscriber_count() const { return subscriptions_.size(); }

  /// Waits for a round whose snapshot is fetched after this call.
  void wait_for_latest(Waiter waiter);
  /// Runs `task` when the next round sends its requests, so that its own share their packets, or at
  /// once if no round is about to. The feed's end drops it. It must not call the feed.
  void run_with_next_round(Task task);
  /// Makes the next rounds at least this frequent, even if no scan waits for them.
  void limit_idle_interval(Duration interval);

 private:
  struct Subscription {
    std::weak_ptr<FeedSubscriber> subscriber;
    /// The round that has started it, or 0.
    uint64_t round_number = 0;
  };
  struct TimedWaiter {
    Waiter callback;
    MonotonicTime start_time;
  };
  struct Fetch {
    std::vector<TimedWaiter> waiters;
    RoundPacer::RoundHandle shared_round;
    std::optional<SnapshotChoice> choice;
  };
  struct Round {
    uint64_t number = 0;
    std::shared_ptr<FeedStep> step;
    std::vector<TimedWaiter> waiters;
    /// Between its two snapshots.
    Duration interval{};
    std::unique_ptr<PartialResultRead> read;
    RoundPacer::RoundHandle shared_round;
    bool is_complete = false;
  };

  Duration get_retry_timeout() const;
  /// Sets the timer for the next fetch.
  void schedule_fetch();
  /// A round for scans is one of the client's RoundPacer, whose lookups then share its fetch.
  void join_shared_round();
  void start_fetch(RoundPacer::RoundHandle shared_round);
  void start_round(const IssuedTimestamp& snapshot, std::vector<TimedWaiter> waiters,
                   Duration fetch_time, RoundPacer::RoundHandle shared_round);
  /// Returns the columns of all subscribers, and starts the new ones.
  std::vector<Expression> prepare_subscribers(const IssuedTimestamp& snapshot);
  void finish_rounds();
  /// After a timeout, abandons the running rounds, and continues from the last step.
  void handle_failure(const Error& cause);
  void retry_waiters(std::vector<TimedWaiter>& waiters, const Error& cause);
  void fail_feed(const Error& cause);

  Context& context_;
  TabletSet tablets_;
  /// The last list that had the same tablets. Comparing a copy of it takes constant time.
  TabletList adopted_list_;
  std::vector<Subscription> subscriptions_;
  /// For the next fetch.
  std::vector<TimedWaiter> waiters_;
  std::shared_ptr<RoundPacer::StartCallback> pacer_waiter_;
  /// See run_with_next_round.
  std::vector<Task> round_tasks_;
  std::list<Fetch> fetches_;
  std::deque<Round> rounds_;
  uint64_t last_round_number_ = 0;
  /// Of the last round that has started.
  IssuedTimestamp snapshot_;
  /// Of the last round that has ended.
  uint64_t finished_round_number_ = 0;
  IssuedTimestamp finished_snapshot_;
  MonotonicTime finish_time_;
  MonotonicTime warming_time_;
  /// Of the rounds that have ended. A recovery can discard writes that the steps have had.
  std::optional<uint64_t> recovery_epoch_sum_;
  bool has_failed_ = false;

  /// The rounds with waiters that have not ended.
  size_t awaited_round_count_ = 0;
  MonotonicTime last_fetch_time_;
  MonotonicTime last_awaited_fetch_time_;
  /// The least time between rounds with waiters, and the time between the others.
  Duration min_interval_{};
  Duration idle_interval_{};
  Timer timer_;
};

}  // namespace nyala::client_internal
