#include "master/membership/durable_contact_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kIncompleteSuffix = " incomplete";
/// A timestamp that is at most this far above the saved one causes no write.
constexpr Duration kSaveMargin = 250ms;
/// A grant waits at most this long for the disk, since it expires while it waits.
constexpr Duration kMaxGrantDelay = 250ms;
constexpr Duration kMembershipPollInterval = 10ms;
constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFetchRetryDelay = 500ms;

std::vector<Address> list_other_voter_addresses(ServerCore& core) {
  std::vector<Address> addresses;
  if (const auto status = core.get_host().get_replica_status(kCatalogTabletId)) {
    for (const Member& member : status->configuration.members) {
      if (member.is_voter && member.server_id != core.get_server_id()) {
        addresses.push_back(member.address);
      }
    }
  }
  return addresses;
}

}  // namespace

DurableContactLog::DurableContactLog(ServerCore& core)
    : core_(core),
      environment_(core.get_environment()),
      path_(core.get_options().data_directory + "/witnessed-time"),
      is_disk_unproven_(!core.get_verifier().is_disk_current()),
      rpc_client_(environment_),
      log_(environment_.get_loop()) {
  rpc_client_.enable_relays([&core](const Address& target) {
    std::vector<Address> relays = list_other_voter_addresses(core);
    std::erase(relays, target);
    return relays;
  });
  load_state();
  // The disk check can accept an old image if the catalog has not changed since.
  is_fetch_pending_ |= is_disk_unproven_;
  if (core.get_host().get_replica_statuses().empty()) mark_incomplete();
  core.get_rpc_server().register_handler(kRecordContactMethod, PeerRole::kServer,
                                         std::bind_front(&DurableContactLog::handle_call, this));
}

void DurableContactLog::load_state() {
  const Result<std::string> contents =
      read_metadata_file(environment_.get_file_system(), path_, kFormatVersion);
  if (!contents && contents.error().code == ErrorCode::kNotFound) {
    // Version 0.3.0 has no such file, and its upgrade must not need every master.
    is_fetch_pending_ = true;
    return;
  }
  std::string_view text = contents ? *contents : std::string_view();
  const bool is_incomplete = absl::ConsumeSuffix(&text, kIncompleteSuffix);
  Timestamp bound;
  if (!absl::SimpleAtoi(text, &bound.value)) return mark_incomplete();
  state_ = saved_state_ = {bound, is_incomplete};
  log_.raise_earlier_timestamp(bound);
  if (is_incomplete) mark_incomplete();
}

void DurableContactLog::mark_incomplete() {
  state_.is_incomplete = is_fetch_pending_ = true;
  save_state([] {});
}

void DurableContactLog::handle_call(const SharedBytes& bytes, const RpcResponder& responder) {
  const auto request = parse_message<pb::ContactRequest>(bytes.get_view());
  if (!request) return responder.send_error(request.error());
  const bool is_incomplete =
      state_.is_incomplete ||
      (is_disk_unproven_ && !core_.get_directory().get_identity().is_incarnation_accepted());
  pb::ContactResponse response = log_.record_contact(*request, is_incomplete);
  if (request->is_probe()) {
    response.set_max_timestamp(log_.get_max_timestamp().value);
    response.set_is_incomplete(is_incomplete);
  }
  const Timestamp timestamp = std::min(Timestamp{request->timestamp()}, kMaxTimestamp);
  if (!request->needs_durable_timestamp() || timestamp <= saved_state_.bound) {
    return responder.send_response(response.SerializeAsString());
  }
  if (timestamp > state_.bound) state_.bound = add_duration(timestamp, kSaveMargin);
  auto send_response = [=, this, is_sent = std::make_shared<bool>(false)]() mutable {
    if (std::exchange(*is_sent, true)) return;
    if (saved_state_.bound < timestamp) response.set_saved_timestamp(saved_state_.bound.value);
    responder.send_response(response.SerializeAsString());
  };
  environment_.get_loop().start_timer(kMaxGrantDelay, send_response);
  save_state(std::move(send_response));
}

void DurableContactLog::fetch_bound() {
  if (!is_fetch_pending_ && !state_.is_incomplete) return;
  const auto status = core_.get_host().get_replica_status(kCatalogTabletId);
  // A replica that is opening or catching up reports an early membership.
  if (!status || status->state != ReplicaState::kRunning || status->has_pending_configuration ||
      !status->configuration.find_member(core_.get_server_id())) {
    environment_.get_loop().start_timer(kMembershipPollInterval, [this] { fetch_bound(); });
    return;
  }
  rpc_client_.set_cluster_pin(std::make_shared<ClusterPin>(core_.get_cluster_id().value));
  send_contact_probes(rpc_client_, {}, list_other_voter_addresses(core_), kFetchTimeout,
                      std::bind_front(&DurableContactLog::finish_fetch, this));
}

void DurableContactLog::finish_fetch(const ProbeResponses& responses) {
  size_t answer_count = 0;
  size_t complete_count = 0;
  for (const Result<pb::ContactResponse>& response : responses) {
    if (!response) continue;
    ++answer_count;
    complete_count += !response->is_incomplete();
    log_.raise_earlier_timestamp({response->max_timestamp()});
  }
  state_.bound = std::max(state_.bound, log_.get_max_timestamp());
  // Half of all masters include another member of each majority to which this one has belonged.
  if (answer_count == responses.size() || 2 * complete_count > responses.size()) {
    state_.is_incomplete = false;
  }
  save_state([this] {
    is_fetch_pending_ = false;
    environment_.get_loop().start_timer(kFetchRetryDelay, [this] { fetch_bound(); });
  });
}

void DurableContactLog::save_state(Task on_saved) {
  save_waiters_.emplace_back(state_.bound, std::move(on_saved));
  start_next_save();
}

void DurableContactLog::start_next_save() {
  if (save_waiters_.empty() || std::exchange(is_saving_, true)) return;
  environment_.get_executor().submit_task(TaskPriority::kWrite, [this, state = state_] {
    // A master's full disk must not stop the writes of tablet servers.
    std::ignore = write_metadata_file(
        environment_.get_file_system(), path_, kFormatVersion,
        fmt::format("{}{}", state.bound.value, state.is_incomplete ? kIncompleteSuffix : ""));
    environment_.get_loop().post_task([this, state] {
      saved_state_ = state;
      is_saving_ = false;
      for (auto& [bound, on_saved] : std::exchange(save_waiters_, {})) {
        if (bound <= state.bound && state.is_incomplete == state_.is_incomplete) {
          on_saved();
        } else {
          save_waiters_.emplace_back(bound, std::move(on_saved));
        }
      }
      start_next_save();
    });
  });
}

}  // namespace nyala
