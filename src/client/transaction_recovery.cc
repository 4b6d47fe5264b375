#include "client/transaction_recovery.h"

#include <ranges>

#include "client/context.h"
#include "client/step_fan_out.h"
#include "common/check.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

using namespace client_internal;
using enum TransactionState;

constexpr Duration kStepTimeout = std::chrono::seconds(3);

}  // namespace

class TransactionRecovery::Run {
 public:
  Run(TransactionRecovery& owner, RecoveryRequest request, Callback<void> on_done)
      : owner_(owner),
        context_(*owner.context_),
        request_(std::move(request)),
        on_done_(std::move(on_done)) {
    own_tablet_ = {add_tablet(request_.table_id, request_.tablet_id, {})};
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
      other_tablets_.push_back(add_tablet(participant.table_id, participant.tablet_id, addresses));
    }
    if (list.participants[0].tablet_id == request_.tablet_id) return fence_home();
    ask_home();
  }

 private:
  using ReplyCallback = std::function<void(const TransactionReply&)>;

  RemoteTablet* add_tablet(TableId table_id, TabletId tablet_id, std::vector<Address> addresses) {
    if (tablet_id != request_.tablet_id) {
      table_ids_.insert(table_id);
      addresses.insert_range(addresses.begin(), find_fetched_addresses(table_id, tablet_id));
    }
    // This server knows whether the tablet has been deleted, even if all its replicas are gone.
    addresses.push_back(owner_.own_address_);
    const auto& tablet = tablets_.emplace_back(std::make_shared<RemoteTablet>());
    tablet->id = tablet_id;
    tablet->table = owner_.unlisted_table_.get();
    for (const Address& address : addresses) {
      RemoteServer* server = &context_.servers.get_server(address);
      if (!std::ranges::contains(tablet->replicas, server)) tablet->replicas.push_back(server);
    }
    tablet->leader = tablet->replicas.front();
    return tablet.get();
  }

  std::span<const Address> find_fetched_addresses(TableId table_id, TabletId tablet_id) const {
    const auto table = owner_.fetched_tables_.find(table_id);
    if (table == owner_.fetched_tables_.end()) return {};
    const auto route = std::ranges::find(table->second->tablets, tablet_id, &TabletRoute::id);
    return route == table->second->tablets.end() ? std::span<const Address>() : route->replicas;
  }

  /// Passes the first reply other than kPrepared to `on_reply`, if there is one. With
  /// `stops_at_decision`, it does so without waiting for the other tablets.
  void send_step(const std::vector<RemoteTablet*>& tablets, TransactionStep step,
                 Timestamp commit_time, bool stops_at_decision, ReplyCallback on_reply) {
    decision_ = {.state = kPrepared};
    auto accept_reply = [this, stops_at_decision](uint32_t,
                                                  TransactionReply& reply) -> Result<bool> {
      if (decision_.state != kPrepared || reply.state == kPrepared) return true;
      decision_ = {.state = reply.state, .timestamp = reply.timestamp};
      if (stops_at_decision) return make_error(ErrorCode::kCancelled, "the decision is known");
      return true;
    };
    fan_out_ = std::make_unique<StepFanOut>(
        context_, TabletSet{.tablets = tablets},
        StepOptions{.header = {.step = step,
                               .id = request_.id,
                               .attempt_time = request_.attempt_time,
                               .timestamp = commit_time,
                               .is_decided_in_catalog = request_.participants.get_size() == 0,
                               .keeps_staged_chunks = true},
                    .retry_timeout = kStepTimeout,
                    .accept_reply = std::move(accept_reply)});
    fan_out_->start_calls(
        [this, stops_at_decision, on_reply = std::move(on_reply)](Result<void> sent) {
          if (sent || (stops_at_decision && decision_.state != kPrepared)) {
            return on_reply(TransactionReply(decision_));
          }
          refresh_routes();
          finish_recovery(std::move(sent));
        });
  }

  void refresh_routes() {
    for (const TableId table_id : table_ids_) {
      if (!owner_.fetching_ids_.insert(table_id).second) continue;
      pb::GetTableRequest lookup;
      lookup.set_table_id(table_id.value);
      context_.router.fetch_table(lookup, kStepTimeout,
                                  [&owner = owner_, table_id](const Result<TableHandle>& table) {
                                    owner.fetching_ids_.erase(table_id);
                                    if (table) owner.fetched_tables_[table_id] = *table;
                                  });
    }
  }

  /// Any state but kCommitted is sent as an abort.
  void send_decision(const std::vector<RemoteTablet*>& tablets, const TransactionReply& decision,
                     ReplyCallback on_reply) {
    const bool is_commit = decision.state == kCommitted;
    send_step(tablets, is_commit ? TransactionStep::kForceCommit : TransactionStep::kAbort,
              is_commit ? decision.timestamp : Timestamp{}, false, std::move(on_reply));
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
    send_step(other_tablets_, TransactionStep::kFence, {}, true, [this](const auto& reply) {
      if (reply.state == kPrepared) return finish_recovery({});
      if (request_.is_committed) return forget_commit();
      send_decision(own_tablet_, reply, make_finisher());
    });
  }

  void fence_home() {
    send_step(own_tablet_, TransactionStep::kFence, {}, true, [this](const auto& own_reply) {
      if (own_reply.state != kPrepared) return spread_decision(own_reply);
      send_step(other_tablets_, TransactionStep::kFence, {}, true, [this](const auto& reply) {
        send_decision(own_tablet_, reply, [this](const auto& logged) { spread_decision(logged); });
      });
    });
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
    send_step(own_tablet_, TransactionStep::kForget, {}, false, make_finisher());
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
  std::set<TableId> table_ids_;
  std::vector<RemoteTablet*> own_tablet_;
  std::vector<RemoteTablet*> other_tablets_;
  TransactionReply decision_;
  std::unique_ptr<StepFanOut> fan_out_;
  Lifetime lifetime_;
};

TransactionRecovery::TransactionRecovery(Environment& environment,
                                         std::vector<Address> master_addresses, Address own_address)
    : unlisted_table_(std::make_unique<RemoteTable>(RemoteTable{.is_dropped = true})),
      context_(std::make_unique<Context>(
          environment, ClientOptions{.master_addresses = std::move(master_addresses)})),
      own_address_(std::move(own_address)) {}

TransactionRecovery::~TransactionRecovery() = default;

void TransactionRecovery::recover_transaction(RecoveryRequest request, Callback<void> on_done) {
  context_->operations.start_operation(std::move(on_done), [&](Callback<void> on_result) {
    auto run = std::make_shared<Run>(*this, std::move(request), std::move(on_result));
    run->start_recovery();
    return run;
  });
}

}  // namespace nyala
