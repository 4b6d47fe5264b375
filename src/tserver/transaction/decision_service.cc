#include "tserver/transaction/decision_service.h"

#include <numeric>
#include <ranges>

#include "tserver/transaction/reservation_wait.h"

namespace nyala {
namespace {

bool is_ambiguous(const TabletError& failure) {
  return failure.error.code == ErrorCode::kOutcomeUnknown ||
         failure.error.code == ErrorCode::kTimedOut;
}

bool is_closed_rejection(const TransactionReply& reply) {
  return reply.state == TransactionState::kAborted && reply.error &&
         reply.error->code == ErrorCode::kNotFound;
}

}  // namespace

DecisionService::DecisionService(const CommandTarget& target, RpcServer& rpc_server,
                                 TabletServerMetrics& metrics,
                                 std::function<void(const TransactionHeader&)> on_ping)
    : target_(target), metrics_(metrics), on_ping_(std::move(on_ping)) {
  for (const auto& [method, role] :
       {std::pair(kDecisionMethod, PeerRole::kReadWrite), {kRecoveryMethod, PeerRole::kServer}}) {
    rpc_server.register_handler(method, role,
                                std::bind_front(&DecisionService::handle_request, this, method));
  }
}

Result<void> DecisionService::accept_request(RpcMethod method, const TransactionRequest& request) {
  const TransactionHeader& header = request.header;
  RETURN_IF_ERROR(validate_step_request(method, request));
  for (const TabletStep& step : request.steps) {
    if (step.operations.get_size() == 0) continue;
    RETURN_IF_ERROR(ReadWriteSet::decode_read_write_set(step.operations.get_view()));
  }
  // The decision's entry must be stamped above the commit timestamp.
  if (header.step == TransactionStep::kForceCommit) {
    target_.host.observe_server_timestamp(header.timestamp);
  }
  if (header.step != TransactionStep::kCommit) return {};
  // This server's clock may be far behind the cluster's, so the coordinator repeats the step.
  return target_.host.observe_client_timestamp(header.timestamp)
      .transform_error([this](Error error) {
        target_.timestamps.start_fetch();
        return Error{ErrorCode::kReplicaLagging, std::move(error.message)};
      });
}

void DecisionService::handle_request(RpcMethod method, const SharedBytes& encoded,
                                     RpcResponder responder) {
  const Result<TransactionRequest> request = decode_message<TransactionRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  if (request->header.step == TransactionStep::kQueryProgress) {
    return responder.send_response(encode_message(TransactionResponse{
        .server_clock = target_.host.read_clock(),
        .is_working = target_.registry.get_long_work().is_advancing(request->header.id)}));
  }
  if (request->header.step == TransactionStep::kPing) {
    on_ping_(request->header);
    TransactionResponse response{.server_clock = target_.host.read_clock()};
    for (const TabletStep& step : request->steps) {
      // Only a leader counts pings, so the coordinator has to find it.
      const Tablet* tablet = target_.registry.find_tablet(step.tablet_id);
      if (tablet == nullptr) {
        response.errors.push_back(make_absent_tablet_error(target_.host, step.tablet_id));
      } else if (!tablet->get_replica().is_leader()) {
        response.errors.push_back(make_tablet_error(
            step.tablet_id,
            {ErrorCode::kNotLeader, fmt::format("not the leader of tablet {}", step.tablet_id)},
            tablet->get_replica().get_leader_hint()));
      } else {
        response.tablets.push_back(step.tablet_id);
      }
    }
    response.replies.resize(response.tablets.size());
    return responder.send_response(encode_message(response));
  }
  if (const Result<void> accepted = accept_request(method, *request); !accepted) {
    return responder.send_error(accepted.error());
  }
  std::vector<TabletId> reserving_ids;
  if (request->header.step == TransactionStep::kAbort &&
      std::ranges::any_of(request->steps,
                          [](const TabletStep& step) { return step.operations.get_size() != 0; })) {
    reserving_ids.append_range(request->steps | std::views::transform(&TabletStep::tablet_id));
  }
  auto send_response = [this, step = request->header.step, id = request->header.id,
                        age = request->header.timestamp, reserving_ids = std::move(reserving_ids),
                        responder = std::move(responder)](const TransactionResponse& response) {
    if (step == TransactionStep::kCommit && !response.tablets.empty()) {
      const uint64_t row_count = count_applied_rows(response);
      metrics_.written_rows.Increment(static_cast<double>(row_count));
      if (const Tablet* tablet = target_.registry.find_tablet(response.tablets.front()))
        metrics_.tables.add_committed_rows(tablet->get_descriptor()->table_id, row_count);
    }
    if (std::ranges::none_of(response.replies, &TransactionReply::is_contended) ||
        reserving_ids.empty())
      return responder.send_response(encode_message(response));
    wait_for_reserved_keys(target_.loop, target_.registry, id.coordinator_id, age, reserving_ids,
                           response, [responder](const TransactionResponse& result) {
                             responder.send_response(encode_message(result));
                           });
  };
  const auto batch = create_step_batch(target_, *request, std::move(send_response));
  // No replica reads the tablet ID in an entry.
  const SharedBytes shared_payload = encode_command(TransactionCommand{request->header});
  for (const TabletStep& step : request->steps) {
    batch->propose_command(
        step.tablet_id,
        [&](const Tablet&) -> Result<SharedBytes> {
          if (step.operations.get_size() == 0) return shared_payload;
          return encode_command(TransactionCommand{request->header, step});
        },
        ProposalClass::kReserved);
    if (!request->header.locks_all_keys || step.operations.get_size() == 0) continue;
    if (Tablet* tablet = target_.registry.find_tablet(step.tablet_id))
      tablet->record_table_lock_proposal();
  }
  batch->wait_for_results(request->timeout);
}

std::shared_ptr<CommandBatch<CommandReply>> create_step_batch(
    const CommandTarget& target, const TransactionRequest& request,
    std::move_only_function<void(const TransactionResponse&)> on_response) {
  auto on_results = [&host = target.host, &registry = target.registry,
                     has_rows = has_operations(request.header.step),
                     tablet_ids =
                         std::vector(std::from_range,
                                     request.steps | std::views::transform(&TabletStep::tablet_id)),
                     on_response =
                         std::move(on_response)](std::vector<CommandReply> results) mutable {
    TransactionResponse response{.server_clock = host.read_clock()};
    response.tablets.reserve(results.size());
    response.replies.reserve(results.size());
    for (const auto& [tablet_id, result] : std::views::zip(tablet_ids, results)) {
      // A tablet is deleted only after its transactions have resolved, like one that forgot
      // them. A step that this server has logged may have taken effect before that.
      if (result.failure && (is_ambiguous(*result.failure) || !host.is_tablet_retired(tablet_id))) {
        response.errors.push_back(*std::move(result.failure));
        continue;
      }
      if (has_rows && !result.failure && is_closed_rejection(*result.transaction)) {
        if (std::optional<TabletError> error = find_split_error(registry.find_tablet(tablet_id))) {
          response.errors.push_back(*std::move(error));
          continue;
        }
      }
      response.tablets.push_back(tablet_id);
      response.replies.push_back(result.failure ? TransactionReply{.error = make_closed_error()}
                                                : *result.transaction);
    }
    on_response(response);
  };
  return std::make_shared<CommandBatch<CommandReply>>(target, request.steps.size(),
                                                      std::move(on_results));
}

Result<void> validate_step_request(RpcMethod method, const TransactionRequest& request) {
  if (request.header.step == TransactionStep::kPrepare && !request.header.is_decided_in_catalog) {
    // All lists but the home's are equal.
    std::optional<std::string_view> valid_list;
    for (const TabletStep& step : request.steps) {
      if (std::exchange(valid_list, step.participants.get_view()) != step.participants.get_view())
        RETURN_IF_ERROR(decode_message<ParticipantList>(step.participants));
    }
  }
  // A replica may have discarded staged chunks, and then votes no.
  if (request.header.is_one_round &&
      std::ranges::any_of(request.steps, &TabletStep::staged_chunk_count)) {
    return make_error(ErrorCode::kInvalidArgument, "a commit in one round has no staged chunks");
  }
  if (get_step_method(request.header) == method &&
      (method == kCatalogPrepareMethod ||
       std::ranges::none_of(request.steps, &TabletStep::is_removed_by_commit))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the request does not belong to its method: step={} method={}",
                    std::to_underlying(request.header.step), method);
}

uint64_t count_applied_rows(const TransactionResponse& response) {
  uint64_t row_count = 0;
  for (const TransactionReply& reply : response.replies) {
    for (size_t outcome = 0; outcome < reply.outcome_counts.size(); ++outcome) {
      if (is_applied(static_cast<RowOutcome>(outcome))) row_count += reply.outcome_counts[outcome];
    }
  }
  return row_count;
}

}  // namespace nyala
