#include "client/write/commit_issuer.h"

#include <algorithm>
#include <ranges>

#include "client/context.h"
#include "protocol/deferred_issue.h"
#include "protocol/timestamp_protocol.h"

namespace nyala::client_internal {
namespace {

/// A later read could still miss these rows.
void mark_commits_unknown(WriteResult& result, ErrorCode code) {
  for (auto [outcome, timestamp] : std::views::zip(result.outcomes, result.commit_timestamps)) {
    if (std::exchange(timestamp, {})) outcome = RowOutcome::kUnknown;
  }
  result.max_commit_timestamp = {};
  if (result.error) return;
  result.error = {code, "no majority of the timestamp tablet's voters has confirmed the commit"};
}

}  // namespace

CommitIssuer::CommitIssuer(Context& context,
                           std::function<void(std::shared_ptr<Submission>)> on_done)
    : context_(context), on_done_(std::move(on_done)) {}

void CommitIssuer::observe_fetch(const IssuedTimestamp& issued) {
  if (issued.tablet_id) last_fetch_ = issued;
}

// Later flushes must get later timestamps, or the first to end would issue those of the others. So
// while an election has moved the servers' clocks ahead and they stand, these run at half speed.
Timestamp CommitIssuer::choose_commit_timestamp(const IssuedTimestamp& issued) {
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration elapsed = now - std::exchange(choice_time_, now);
  chosen_timestamp_ = std::clamp(std::max(add_duration(chosen_timestamp_, elapsed / 2),
                                          context_.clock.find_recent_clock().value_or(Timestamp())),
                                 issued.timestamp, add_duration(issued.timestamp, kMaxIssueDelay));
  return chosen_timestamp_;
}

void CommitIssuer::issue_commits(std::shared_ptr<Submission> submission, MonotonicTime deadline) {
  if (round_down_to_tick(submission->max_deferred_timestamp) <= last_fetch_.timestamp) {
    return on_done_(std::move(submission));
  }
  const bool has_failed = submission->result.error.has_value();
  start_fetch(waiters_.emplace(waiters_.end(), std::move(submission), deadline, has_failed));
}

void CommitIssuer::start_fetch(std::list<Waiter>::iterator waiter) {
  const auto on_result = [this, waiter](const IssuedTimestamp& issued) {
    observe_fetch(issued);
    if (!issued.tablet_id) {
      if (!waiter->is_cancelled && context_.scheduler.get_time() < waiter->deadline) {
        return start_fetch(waiter);
      }
      mark_commits_unknown(waiter->submission->result,
                           waiter->is_cancelled ? ErrorCode::kCancelled : ErrorCode::kTimedOut);
    }
    std::shared_ptr<Submission> submission = std::move(waiter->submission);
    waiters_.erase(waiter);
    on_done_(std::move(submission));
  };
  context_.timestamps.hold_time();
  waiter->fetch = context_.timestamps.fetch_for_writes(
      on_result, round_down_to_tick(waiter->submission->max_deferred_timestamp));
}

void CommitIssuer::cancel_submissions(const std::function<bool(const Submission&)>& is_cancelled) {
  for (Waiter& waiter : waiters_) waiter.is_cancelled |= is_cancelled(*waiter.submission);
}

}  // namespace nyala::client_internal
