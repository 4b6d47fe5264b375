// Issues the commit timestamps of a submission once all its writes have ended. Until then, latest
// snapshots stay below them, and so need not wait for them. See docs/internals/timestamps.md.
#pragma once

#include <list>

#include "client/snapshot/timestamp_client.h"
#include "client/write/submission.h"

namespace nyala::client_internal {

class CommitIssuer {
 public:
  /// `on_done` gets each submission of issue_commits, whose result is then final.
  CommitIssuer(Context& context, std::function<void(std::shared_ptr<Submission>)> on_done);

  /// Takes the result of each of the pipeline's fetches.
  void observe_fetch(const IssuedTimestamp& issued);
  /// Returns the timestamp above which the writes of a flush with that fetch should be stamped.
  Timestamp choose_commit_timestamp(const IssuedTimestamp& issued);

  /// Requires a submission without unfinished writes. If no fetch succeeds until `deadline`, the
  /// outcomes of its committed rows become unknown. `on_done` may run inside this call.
  void issue_commits(std::shared_ptr<Submission> submission, MonotonicTime deadline);
  /// The submissions that `is_cancelled` selects wait only for their running fetch.
  void cancel_submissions(const std::function<bool(const Submission&)>& is_cancelled);
  size_t get_submission_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    std::shared_ptr<Submission> submission;
    MonotonicTime deadline;
    bool is_cancelled = false;
    TimestampClient::PendingFetch fetch;
  };

  void start_fetch(std::list<Waiter>::iterator waiter);

  Context& context_;
  const std::function<void(std::shared_ptr<Submission>)> on_done_;
  IssuedTimestamp last_fetch_;
  /// The last result of choose_commit_timestamp.
  Timestamp chosen_timestamp_;
  MonotonicTime choice_time_;
  std::list<Waiter> waiters_;
};

}  // namespace nyala::client_internal
