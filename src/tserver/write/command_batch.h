// Proposes the commands of one request to several tablets, and collects their results.
#pragma once

#include <memory>
#include <vector>

#include "tablet/closed_rejection.h"
#include "tserver/tablet_registry.h"
#include "tserver/timestamp/timestamp_source.h"

namespace nyala {

/// The longest time for which a request can hold server state.
inline constexpr Duration kMaxCommandTimeout = std::chrono::minutes(1);

/// A larger entry extends its request's timeout by kTransferTimePerByte. On a slow link, each retry
/// would otherwise append it again, and time out behind its predecessors.
inline constexpr size_t kMaxOrdinaryEntryBytes = 2 << 20;
inline constexpr Duration kTransferTimePerByte = std::chrono::microseconds(1);

struct CommandTarget {
  EventLoop& loop;
  ReplicaHost& host;
  TabletRegistry& registry;
  TimestampSource& timestamps;
};

/// The commands of one request. It responds when each has a result, or at the timeout, so that a
/// tablet without a majority does not withhold the results of the others.
/// `Reply` is CommandReply or its base.
template <class Reply>
class CommandBatch : public std::enable_shared_from_this<CommandBatch<Reply>> {
 public:
  using ResultsCallback = std::move_only_function<void(std::vector<Reply>)>;

  CommandBatch(const CommandTarget& target, size_t command_count, ResultsCallback on_results)
      : target_(target), on_results_(std::move(on_results)) {
    tablet_ids_.reserve(command_count);
    results_.reserve(command_count);
  }

  /// Adds a command for `tablet_id`. If this server leads it, `make_payload` gets the Tablet and
  /// returns a Result<SharedBytes>.
  void propose_command(TabletId tablet_id, const auto& make_payload,
                       ProposalClass proposal_class = ProposalClass::kNormal) {
    const size_t index = results_.size();
    tablet_ids_.push_back(tablet_id);
    results_.emplace_back();
    Tablet* tablet = target_.registry.find_tablet(tablet_id);
    if (tablet == nullptr) {
      results_[index].failure = make_absent_tablet_error(target_.host, tablet_id);
      return;
    }
    // Every replica of a closed tablet can reject a new command. A split tablet still answers the
    // steps of transactions, from its records.
    if ((!tablet->get_replica().is_leader() && !has_final_rows(tablet->get_summary())) ||
        (!kHasSteps && tablet->find_split() != nullptr)) {
      set_error(index,
                {ErrorCode::kNotLeader, fmt::format("not the leader of tablet {}", tablet_id)});
      return;
    }
    Result<void> proposed = make_payload(std::as_const(*tablet)).and_then([&](auto payload) {
      if (payload.get_size() > kMaxOrdinaryEntryBytes) large_entry_bytes_ += payload.get_size();
      return tablet->propose_command(
          std::move(payload),
          [self = this->shared_from_this(), index](CommandResult result) {
            self->handle_result(index, std::move(result));
          },
          proposal_class);
    });
    if (proposed) {
      ++pending_count_;
    } else {
      set_error(index, std::move(proposed).error());
    }
  }

  /// Call it after the last propose_command.
  void wait_for_results(Duration timeout) {
    if (pending_count_ == 0) return deliver_results();
    timeout = std::min(timeout, kMaxCommandTimeout) + kTransferTimePerByte * large_entry_bytes_;
    timer_ =
        target_.loop.start_timer(std::min(timeout, kMaxCommandTimeout),
                                 [self = this->shared_from_this()] { self->handle_timeout(); });
  }

 private:
  static constexpr bool kHasSteps = std::same_as<Reply, CommandReply>;

  void set_error(size_t index, Error error) {
    const Tablet* tablet = target_.registry.find_tablet(tablet_ids_[index]);
    // A split tablet never gets a newer schema version, so it has applied no command with one.
    if (error.code == ErrorCode::kReplicaLagging ||
        (!kHasSteps &&
         (error.code == ErrorCode::kNotLeader || error.code == ErrorCode::kNotFound))) {
      results_[index].failure = find_split_error(tablet);
      if (results_[index].failure) return;
    }
    results_[index].failure = make_tablet_error(
        tablet_ids_[index], std::move(error),
        tablet != nullptr ? tablet->get_replica().get_leader_hint() : LeaderHint{});
  }

  void handle_result(size_t index, CommandResult result) {
    if (!on_results_) return;
    if (result) {
      results_[index] = *std::move(result);
    } else {
      set_error(index, std::move(result).error());
    }
    if (--pending_count_ != 0) return;
    target_.loop.cancel_timer(timer_);
    deliver_results();
  }

  void handle_timeout() {
    for (size_t index = 0; index < results_.size(); ++index) {
      if (results_[index].status != WriteStatus::kFailed || results_[index].failure) continue;
      set_error(index, {ErrorCode::kTimedOut,
                        fmt::format("tablet {} did not commit in time", tablet_ids_[index])});
    }
    deliver_results();
  }

  void deliver_results() { std::exchange(on_results_, nullptr)(std::move(results_)); }

  const CommandTarget target_;

  ResultsCallback on_results_;
  std::vector<TabletId> tablet_ids_;
  /// A pending command has the status kFailed and no failure.
  std::vector<Reply> results_;
  size_t pending_count_ = 0;
  size_t large_entry_bytes_ = 0;
  TimerId timer_;
};

}  // namespace nyala
