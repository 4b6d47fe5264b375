#include "client/transaction/transaction_recovery.h"

#include <ranges>
#include <set>

#include "client/context.h"
#include "client/transaction/step_fan_out.h"
#include "common/check.h"
#include "common/limits.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

using namespace client_internal;
using enum TransactionState;

constexpr Duration kStepTimeout = std::chrono::seconds(3);
/// A participant list has the coordinator's routes, which a move of a tablet makes stale. Most
/// recoveries finish within this interval, and so cost the masters no request.
constexpr Duration kAddressFetchInterval = std::chrono::milliseconds(100);

/// Selects the reply that ends a step without waiting for the other tablets.
using DecisionTest = bool (*)(const TransactionReply&);

bool is_from_deleted_tablet(const TransactionReply& reply) {
  return reply.state == kUnknown && reply.error;
}

bool is_not_prepared(const TransactionReply& reply) { return reply.state != kPrepared; }
bool is_committed(const TransactionReply& reply) { return reply.state == kCommitted; }

/// A deleted tablet may have been lost while it was prepared, and another may have the commit.
bool is_decided(const TransactionReply& reply) {
  return is_not_prepared(reply) && !is_from_deleted_tablet(reply);
}

std::vector<Address> list_voter_addresses(const pb::TabletLocation& location) {
  std::vector<Address> addresses;
  for (const pb::Member& member : location.replicas()) {
    if (!member.is_learner()) addresses.push_back(member.address());
  }
  return addresses;
}

}  // namespace

class TransactionRecovery::Run {
 public:
  Run(TransactionRecovery& owner, RecoveryRequest request, Callback<void> on_done)
      : owner_(owner),
        context_(*owner.context_),
        request_(std::move(request)),
        on_done_(std::move(on_done)) {
    own_tablet_ = {add_tablet(request_.tablet_id, {})};
  }

  void start_recovery() {
    if (request_.participants.get_size() == 0) return ask_masters();
    // The leader has validated the list.
    const auto list = check_ok(decode_message<ParticipantList>(request_.participants));
    for (const Participant& participant : list.participants) {
      if (participant.tablet_id == request_.tablet_id) continue;
      std::vector<Address> addresses;
      for (const uint32_t index : participant.replica_indexes) {
        addresses.push_back(list.addresses[index]);
      }
      other_tablets_.push_back(add_tablet(participant.tablet_id, addresses));
    }
    if (list.participants[0].tablet_id == request_.tablet_id) return fence_home();
    ask_home();
  }

 private:
  using ReplyCallback = std::function<void(const TransactionReply&)>;

  RemoteTablet* add_tablet(TabletId tablet_id, std::vector<Address> addresses) {
    // This server knows whether the tablet has been deleted, even if all its replicas are gone.
    addresses.push_back(owner_.local_address_);
    const auto& tablet = tablets_.emplace_back(std::make_shared<RemoteTablet>());
    tablet->id = tablet_id;
    tablet->table = owner_.unlisted_table_.get();
    owner_.assign_addresses(*tablet, addresses);
    if (tablet_id == request_.tablet_id) {
      context_.router.set_leader(*tablet, context_.servers.get_server(owner_.local_address_));
    } else {
      owner_.remote_tablets_.push_back(tablet);
      owner_.schedule_address_fetch();
    }
    return tablet.get();
  }

  /// Passes the first reply that satisfies `is_decision` to `on_reply`, or else kPrepared. If that
  /// is null, it waits for all tablets, and passes the first reply other than kPrepared. A result
  /// of kPrepared is timely if every reply was.
  void send_step(const std::vector<RemoteTablet*>& tablets, TransactionStep step,
                 Timestamp commit_time, DecisionTest is_decision, ReplyCallback on_reply,
                 bool pins_votes = false) {
    decision_ = {.state = kPrepared, .is_timely = true};
    auto accept_reply = [this, is_decision](uint32_t, TransactionReply& reply) -> Result<bool> {
      decision_.is_timely &= reply.is_timely;
      if (decision_.state != kPrepared || (is_decision && !is_decision(reply))) return true;
      decision_ = {.state = reply.state,
                   .timestamp = reply.timestamp,
                   .error = reply.error,
                   .is_timely = decision_.is_timely,
                   .is_unpurged = reply.is_unpurged};
      if (is_decision) return make_error(ErrorCode::kCancelled, "the decision is known");
      return true;
    };
    fan_out_ = std::make_unique<StepFanOut>(
        context_, TabletSet{.tablets = tablets},
        StepOptions{.header = {.step = step,
                               .id = request_.id,
                               .attempt_time = request_.attempt_time,
                               .timestamp = commit_time,
                               .is_decided_in_catalog = request_.participants.get_size() == 0,
                               .keeps_staged_chunks = true,
                               .is_one_round = pins_votes},
                    .retry_timeout = kStepTimeout,
                    .accept_reply = std::move(accept_reply)});
    fan_out_->start_calls([this, is_decision, on_reply = std::move(on_reply)](Result<void> sent) {
      if (sent || (is_decision && decision_.state != kPrepared)) {
        return on_reply(TransactionReply(decision_));
      }
      finish_recovery(std::move(sent));
    });
  }

  /// Any state but kCommitted is sent as an abort.
  void send_decision(const std::vector<RemoteTablet*>& tablets, const TransactionReply& decision,
                     ReplyCallback on_reply) {
    const bool is_commit = decision.state == kCommitted;
    send_step(tablets, is_commit ? TransactionStep::kForceCommit : TransactionStep::kAbort,
              is_commit ? decision.timestamp : Timestamp{}, nullptr, std::move(on_reply));
  }

  void ask_masters() {
    pb::ResolveTransactionRequest message;
    *message.mutable_transaction_id() = convert_to_message(request_.id);
    auto on_response = [this](const Result<pb::ResolveTransactionResponse>& response) {
      if (!response) return finish_recovery(std::unexpected(response.error()));
      const Timestamp commit_time{response->commit_timestamp()};
      send_decision(own_tablet_, {commit_time ? kCommitted : kAborted, commit_time},
                    make_finisher());
    };
    context_.master.send_call(kResolveTransactionMethod, message, kStepTimeout,
                              lifetime_.guard_callback(std::move(on_response)));
  }

  void ask_home() {
    send_step(other_tablets_, TransactionStep::kFence, {}, is_not_prepared,
              [this](const auto& reply) {
                if (reply.state == kPrepared) return finish_recovery({});
                // If the home is lost, a participant without the commit learns it from this one.
                if (reply.is_unpurged && request_.is_committed && !request_.is_closed) {
                  return finish_recovery({});
                }
                is_from_deleted_tablet(reply) ? check_deleted_home() : adopt_decision(reply);
              });
  }

  void adopt_decision(const TransactionReply& decision) {
    if (request_.is_committed) return forget_commit();
    send_decision(own_tablet_, decision, make_finisher());
  }

  void check_deleted_home() {
    pb::LocateTabletsRequest message;
    message.set_deleted_home_id(other_tablets_.front()->id.value);
    auto on_response = [this](const Result<pb::LocateTabletsResponse>& response) {
      if (!response) return finish_recovery(std::unexpected(response.error()));
      // A home that has drained has sent its commits to every participant.
      if (response->tablets().empty()) return adopt_decision({.state = kAborted});
      other_tablets_.clear();
      for (const pb::TabletLocation& location : response->tablets()) {
        if (location.replicas().empty()) continue;
        other_tablets_.push_back(
            add_tablet({location.tablet_id()}, list_voter_addresses(location)));
      }
      ask_all_tablets();
    };
    context_.master.send_call(kLocateTabletsMethod, message, kStepTimeout,
                              lifetime_.guard_callback(std::move(on_response)));
  }

  /// other_tablets_ includes this tablet. One that is no participant replies as if it had aborted.
  void ask_all_tablets() {
    send_step(other_tablets_, TransactionStep::kFence, {}, is_committed, [this](const auto& reply) {
      is_committed(reply) ? spread_decision(reply) : adopt_decision(reply);
    });
  }

  void fence_home() {
    send_step(own_tablet_, TransactionStep::kFence, {}, is_not_prepared,
              [this](const auto& own_reply) {
                if (own_reply.state != kPrepared) return spread_decision(own_reply);
                send_step(other_tablets_, TransactionStep::kFence, {}, is_decided,
                          [this, is_timely = own_reply.is_timely](const auto& reply) {
                            if (is_timely && reply.is_timely) return pin_votes();
                            log_decision(reply);
                          });
              });
  }

  /// Until then the coordinator can abort every tablet, also if the home or another one is down.
  void pin_votes() {
    std::vector<RemoteTablet*> tablets = other_tablets_;
    // The first reply of the home may have preceded the end of its dry run.
    tablets.append_range(own_tablet_);
    const auto on_reply = [this](const TransactionReply& reply) {
      reply.is_timely ? commit_timely_votes() : log_decision(reply);
    };
    send_step(tablets, TransactionStep::kFence, {}, is_decided, on_reply, /*pins_votes=*/true);
  }

  void commit_timely_votes() {
    // No response may show a commit whose timestamp is not issued.
    fetch_ = context_.timestamps.fetch_snapshot(
        request_.min_commit_time, kStepTimeout, [this](const Result<IssuedTimestamp>& issued) {
          if (!issued) return finish_recovery(std::unexpected(issued.error()));
          log_decision({.state = kCommitted, .timestamp = request_.min_commit_time});
        });
  }

  void log_decision(const TransactionReply& decision) {
    send_decision(own_tablet_, decision, [this](const auto& logged) { spread_decision(logged); });
  }

  void spread_decision(const TransactionReply& decision) {
    // The home forgets a commit only after every participant has it.
    if (decision.state != kCommitted && decision.state != kAborted) return finish_recovery({});
    send_decision(other_tablets_, decision, [this, state = decision.state](const auto&) {
      if (state == kCommitted) return forget_commit();
      finish_recovery({});
    });
  }

  void forget_commit() {
    send_step(own_tablet_, TransactionStep::kForget, {}, nullptr, make_finisher());
  }

  ReplyCallback make_finisher() {
    return [this](const TransactionReply&) { finish_recovery({}); };
  }

  /// Destroys this object.
  void finish_recovery(Result<void> result) { std::exchange(on_done_, nullptr)(std::move(result)); }

  TransactionRecovery& owner_;
  Context& context_;
  const RecoveryRequest request_;
  Callback<void> on_done_;
  std::vector<std::shared_ptr<RemoteTablet>> tablets_;
  std::vector<RemoteTablet*> own_tablet_;
  std::vector<RemoteTablet*> other_tablets_;
  TransactionReply decision_;
  std::unique_ptr<StepFanOut> fan_out_;
  TimestampClient::PendingFetch fetch_;
  Lifetime lifetime_;
};

TransactionRecovery::TransactionRecovery(Environment& environment,
                                         std::vector<Address> master_addresses,
                                         ClusterId cluster_id, Address local_address)
    : unlisted_table_(std::make_unique<RemoteTable>(RemoteTable{.is_dropped = true})),
      context_(std::make_unique<Context>(
          environment,
          ClientOptions{.master_addresses = std::move(master_addresses),
                        .cluster_pin = std::make_shared<ClusterPin>(cluster_id.value)})),
      fetch_timer_(std::make_unique<Timer>(context_->scheduler)),
      local_address_(std::move(local_address)) {}

TransactionRecovery::~TransactionRecovery() = default;

void TransactionRecovery::assign_addresses(RemoteTablet& tablet,
                                           const std::vector<Address>& addresses) {
  const auto fetched = fetched_addresses_.find(tablet.id);
  std::vector<Address> distinct_addresses;
  if (fetched != fetched_addresses_.end()) distinct_addresses = fetched->second;
  for (const Address& address : addresses) {
    if (!std::ranges::contains(distinct_addresses, address)) distinct_addresses.push_back(address);
  }
  context_->router.assign_replicas(tablet, distinct_addresses);
}

void TransactionRecovery::schedule_address_fetch() {
  if (std::exchange(is_fetch_scheduled_, true)) return;
  fetch_timer_->start_timer(kAddressFetchInterval, [this] { fetch_addresses(); });
}

void TransactionRecovery::fetch_addresses() {
  std::erase_if(remote_tablets_, [](const auto& tablet) { return tablet.expired(); });
  is_fetch_scheduled_ = !remote_tablets_.empty();
  if (!is_fetch_scheduled_) return;
  std::set<TabletId> tablet_ids;
  for (const auto& tablet : remote_tablets_) tablet_ids.insert(tablet.lock()->id);
  pb::LocateTabletsRequest request;
  for (const TabletId id : tablet_ids) request.add_tablet_ids(id.value);
  auto on_response = [this](const Result<pb::LocateTabletsResponse>& response) {
    is_fetch_scheduled_ = false;
    schedule_address_fetch();
    if (!response) return;
    if (fetched_addresses_.size() > kMaxTabletsPerCluster) fetched_addresses_.clear();
    for (const pb::TabletLocation& location : response->tablets())
      fetched_addresses_[{location.tablet_id()}] = list_voter_addresses(location);
    for (const auto& weak_tablet : remote_tablets_) {
      const std::shared_ptr<RemoteTablet> tablet = weak_tablet.lock();
      if (tablet == nullptr) continue;
      assign_addresses(*tablet, {std::from_range,
                                 tablet->replicas | std::views::transform(&RemoteServer::address)});
    }
  };
  context_->master.send_call(kLocateTabletsMethod, request, kStepTimeout, std::move(on_response));
}

void TransactionRecovery::recover_transaction(RecoveryRequest request, Callback<void> on_done) {
  context_->operations.start_operation(std::move(on_done), [&](Callback<void> on_result) {
    auto run = std::make_shared<Run>(*this, std::move(request), std::move(on_result));
    run->start_recovery();
    return run;
  });
}

}  // namespace nyala
