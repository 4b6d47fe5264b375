#include "tserver/load/attach_proposer.h"

#include "protocol/load_protocol.h"
#include "tserver/load/load_file_transfer.pb.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kProposalTimeout = kRetryWindow / 4;
/// The delay between two attempts doubles within this range.
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 320ms;

bool is_unknown_outcome(ErrorCode code) {
  return code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kTimedOut ||
         code == ErrorCode::kConnectionLost;
}

bool is_transient_error(ErrorCode code) {
  return is_unknown_outcome(code) || code == ErrorCode::kNotLeader ||
         code == ErrorCode::kUnavailable || code == ErrorCode::kResourceExhausted;
}

}  // namespace

struct AttachProposer::Proposal {
  pb::ProposeAttachRequest request;
  ResultCallback on_result;
  MonotonicTime deadline;
  Duration retry_delay = kMinRetryDelay;
  bool has_unknown_attempt = false;
};

Result<void> check_loadable_tablet(const Tablet* tablet) {
  if (tablet == nullptr)
    return make_error(ErrorCode::kNotFound, "this server has no replica of the tablet");
  // The successors of a split would not get the file.
  if (tablet->get_summary().close_time == kMaxTimestamp && !tablet->is_split_expected()) return {};
  return make_error(ErrorCode::kCancelled, "tablet_id={} is closing", tablet->get_tablet_id());
}

AttachProposer::AttachProposer(Environment& environment, RpcServer& rpc_server,
                               const CommandTarget& target)
    : target_(target), rpc_client_(environment) {
  rpc_server.register_handler(
      kProposeAttachMethod, PeerRole::kServer,
      [this](const SharedBytes& encoded, RpcResponder responder) {
        auto request = parse_message<pb::ProposeAttachRequest>(encoded.get_view());
        if (!request) return responder.send_error(request.error());
        handle_request(*std::move(request), [responder](const Result<Timestamp>& result) {
          if (!result) return responder.send_error(result.error());
          pb::ProposeAttachResponse response;
          response.set_commit_timestamp(result->value);
          responder.send_response(response.SerializeAsString());
        });
      });
}

void AttachProposer::propose_attach(TabletId tablet_id, const Configuration& configuration,
                                    const AttachCommand& command, ResultCallback on_result) {
  const auto proposal = std::make_shared<Proposal>(
      Proposal{.on_result = std::move(on_result),
               .deadline = target_.loop.get_monotonic_time() + kProposalTimeout});
  proposal->request.set_tablet_id(tablet_id.value);
  proposal->request.set_configuration(encode_configuration(configuration));
  proposal->request.set_configuration_index(configuration.index.value);
  proposal->request.set_command(encode_command(command).get_view());
  target_.loop.defer_task([this, proposal] { send_attempt(proposal); });
}

void AttachProposer::send_attempt(const std::shared_ptr<Proposal>& proposal) {
  auto on_done = std::bind_front(&AttachProposer::finish_attempt, this, proposal);
  const Tablet* tablet = target_.registry.find_tablet({proposal->request.tablet_id()});
  if (tablet == nullptr) return on_done(std::unexpected(check_loadable_tablet(tablet).error()));
  const Address leader_address = tablet->get_replica().get_leader_hint().address;
  if (tablet->get_replica().is_leader() || leader_address.empty())
    return handle_request(proposal->request, on_done);
  rpc_client_.send_call(
      leader_address, kProposeAttachMethod, proposal->request.SerializeAsString(), kAttemptTimeout,
      [on_done](const Result<SharedBytes>& bytes) {
        if (!bytes) return on_done(std::unexpected(bytes.error()));
        const auto response = parse_message<pb::ProposeAttachResponse>(bytes->get_view());
        if (response) return on_done(Timestamp{response->commit_timestamp()});
        on_done(make_error(ErrorCode::kOutcomeUnknown, "{}", response.error().message));
      });
}

void AttachProposer::finish_attempt(const std::shared_ptr<Proposal>& proposal,
                                    Result<Timestamp> result) {
  if (!result) {
    const ErrorCode code = result.error().code;
    proposal->has_unknown_attempt |= is_unknown_outcome(code);
    if (is_transient_error(code) && target_.loop.get_monotonic_time() < proposal->deadline) {
      target_.loop.start_timer(proposal->retry_delay, [this, proposal] { send_attempt(proposal); });
      proposal->retry_delay = std::min(2 * proposal->retry_delay, kMaxRetryDelay);
      return;
    }
  }
  // This may be inside a call of a tablet.
  target_.loop.defer_task([proposal, result = std::move(result)] mutable {
    proposal->on_result({std::move(result), proposal->has_unknown_attempt});
  });
}

Result<Tablet*> AttachProposer::find_leader(const pb::ProposeAttachRequest& request) const {
  Tablet* tablet = target_.registry.find_tablet({request.tablet_id()});
  if (tablet == nullptr || !tablet->get_replica().is_leader()) {
    return make_error(ErrorCode::kNotLeader, "this server does not lead tablet_id={}",
                      request.tablet_id());
  }
  RETURN_IF_ERROR(check_loadable_tablet(tablet));
  // A member that is added after the entry starts from a checkpoint of one that has the file.
  const ReplicaStatus status = tablet->get_replica().get_status();
  if (status.has_pending_configuration)
    return make_error(ErrorCode::kUnavailable, "a change of the configuration is pending");
  if (status.configuration.index.value == request.configuration_index() &&
      encode_configuration(status.configuration) == request.configuration()) {
    return tablet;
  }
  return make_error(ErrorCode::kReplicaLagging,
                    "the configuration has changed: expected_index={} actual_index={}",
                    request.configuration_index(), status.configuration.index);
}

void AttachProposer::handle_request(pb::ProposeAttachRequest request, TimestampCallback on_done) {
  if (const Result<Tablet*> tablet = find_leader(request); !tablet)
    return on_done(std::unexpected(tablet.error()));
  // An entry that does not decode would fail every replica.
  std::string scratch;
  if (const Result<TabletCommand> command = decode_command(request.command(), scratch);
      !command || !std::holds_alternative<AttachCommand>(*command)) {
    return on_done(make_error(ErrorCode::kInvalidArgument, "malformed attach command: size={}",
                              request.command().size()));
  }
  target_.timestamps.admit_write(
      {}, [] { return false; },
      [this, request = std::move(request),
       on_done = std::move(on_done)](const Result<void>& admitted) mutable {
        if (admitted) return append_command(request, std::move(on_done));
        on_done(make_error(ErrorCode::kUnavailable, "{}", admitted.error().message));
      });
}

void AttachProposer::append_command(const pb::ProposeAttachRequest& request,
                                    TimestampCallback on_done) {
  const Result<Tablet*> tablet = find_leader(request);
  if (!tablet) return on_done(std::unexpected(tablet.error()));
  const auto respond = std::make_shared<TimestampCallback>(std::move(on_done));
  // See WriteService::has_single_voter.
  const bool has_single_voter =
      (*tablet)->get_replica().get_status().configuration.count_voters() == 1;
  auto on_applied = [&timestamps = target_.timestamps, respond,
                     has_single_voter](const CommandResult& result) {
    if (!result) return (*respond)(std::unexpected(result.error()));
    timestamps.wait_until_issued(
        result->commit_timestamp, has_single_voter ? timestamps.start_fetch() : FetchNumber{},
        [respond, timestamp = result->commit_timestamp](const Result<void>& issued) {
          if (issued) return (*respond)(timestamp);
          (*respond)(make_error(ErrorCode::kOutcomeUnknown, "{}", issued.error().message));
        });
  };
  const Result<void> proposed =
      (*tablet)->propose_command(SharedBytes(request.command()), on_applied);
  if (!proposed) (*respond)(std::unexpected(proposed.error()));
}

}  // namespace nyala
