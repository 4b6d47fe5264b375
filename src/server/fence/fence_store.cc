#include "server/fence/fence_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/file/reserved_metadata_file.h"
#include "io/resource_errors.h"
#include "protocol/fence_record.h"
#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

constexpr uint32_t kFenceFileFormatVersion = 1;
constexpr Duration kSaveRetryDelay = std::chrono::seconds(1);

/// A tablet has the configuration index 0 both before and after its placement.
auto get_route_order(const pb::TimestampRoute& route) {
  return std::tuple(route.tablet_id(), route.configuration_index(),
                    !route.voter_addresses().empty());
}

Result<void> propose_update(ServerCore& core, const pb::LogFenceRequest& request,
                            CompletionCallback on_done) {
  Replica* replica = core.get_host().find_replica({request.tablet_id()});
  if (request.cluster_id() != core.get_cluster_id().value || replica == nullptr ||
      !is_timestamp_replica(*replica)) {
    return make_error(ErrorCode::kNotFound, "no replica of timestamp tablet {} is running",
                      request.tablet_id());
  }
  // Sequence reservations leave WAL space for fences and for the drops that free a full disk.
  const ProposalClass proposal_class = request.update().has_fence() || request.has_schema_change()
                                           ? ProposalClass::kSchemaChange
                                           : ProposalClass::kIgnoresBacklog;
  return replica
      ->propose_entry(SharedBytes(encode_timestamp_state(request.update())), std::move(on_done),
                      proposal_class)
      .transform([](const LogPosition&) {});
}

}  // namespace

Result<void> FenceStore::load_file(ServerCore& core) {
  core_ = &core;
  path_ = core.get_directory().get_path() + "/fence";
  Result<pb::FenceFile> file =
      read_reserved_metadata_file(environment_.get_file_system(), path_, kFenceFileFormatVersion)
          .and_then(parse_message<pb::FenceFile>);
  if (!file && is_resource_error(file.error())) return add_context(file.error(), "read " + path_);
  if (!file && file.error().code != ErrorCode::kNotFound) {
    spdlog::error("the fence record is lost until a master sends it: {}", file.error());
  }
  has_loaded_file_ = file && file->cluster_id() == core.get_cluster_id().value;
  // A directory that has lost its identity may join another cluster.
  if (!core.get_cluster_id()) file_.Clear();
  if (has_loaded_file_) {
    merge_timestamp_state(*file->mutable_state(), file_.state());
    file_ = *std::move(file);
  }
  if (!core.get_verifier().is_disk_current()) file_.set_is_takeover_pending(true);
  core.get_stale_disk_detector().set_fence_record(*file_.mutable_state()->mutable_fence());
  apply_record();
  return {};
}

void FenceStore::start_saving() {
  file_.set_cluster_id(core_->get_cluster_id().value);
  is_dirty_ = false;
  finish_save(get_timestamp_origin(), encoded_record_.epoch(),
              write_file(file_.SerializeAsString()));
}

void FenceStore::start_enforcement() {
  is_enforcing_ = true;
  apply_record();
  core_->get_rpc_server().register_handler(
      kLogFenceMethod.id, kLogFenceMethod.required_role,
      [this](const SharedBytes& bytes, const RpcResponder& responder) {
        const auto request = parse_message<pb::LogFenceRequest>(bytes.get_view());
        if (!request) return responder.send_error(request.error());
        const auto send_response = [this, responder, has_fence = request->update().has_fence()](
                                       const Result<void>& committed) {
          if (!committed) return responder.send_error(committed.error());
          pb::LogFenceResponse response;
          if (has_fence) *response.mutable_fence() = get_state().fence();
          responder.send_response(response.SerializeAsString());
        };
        const Result<void> proposed = propose_update(*core_, *request, send_response);
        if (!proposed) send_response(proposed);
      });
}

void FenceStore::merge_state(const pb::TimestampTabletState& update) {
  const bool changes_record = !includes_fence_record(get_state().fence(), update.fence());
  if (!merge_timestamp_state(*file_.mutable_state(), update)) return;
  if (changes_record && core_ != nullptr) apply_record();
  schedule_save();
}

void FenceStore::merge_record(const pb::FenceRecord& record) {
  if (!merge_fence_record(*file_.mutable_state()->mutable_fence(), record)) return;
  apply_record();
  schedule_save();
}

void FenceStore::apply_record() {
  const pb::FenceRecord& record = get_state().fence();
  encoded_record_.set_epoch(record.epoch());
  encoded_record_.set_contents(record.SerializeAsString());
  core_->get_rpc_server().raise_fence(record.gateway_fence());
  const bool was_fenced =
      std::exchange(is_fenced_, get_registration_epoch() <
                                    get_min_registration_epoch(record, core_->get_server_id()));
  if (is_fenced_ && !was_fenced) {
    spdlog::warn("this server is fenced until it registers with the masters: epoch={}",
                 record.epoch());
  }
  for (const pb::FenceRecord::Server& server : record.servers()) {
    if (server.epoch() != kAbandonedEpoch) continue;
    core_->get_stale_disk_detector().reject_server({server.server_id()});
  }
  if (!is_enforcing_) return;
  for (const pb::FenceRecord::Tablet& tablet : record.tablets()) discard_abandoned_replica(tablet);
}

void FenceStore::discard_abandoned_replica(const pb::FenceRecord::Tablet& tablet) {
  const TabletId tablet_id{tablet.tablet_id()};
  const std::optional<ReplicaStatus> status = core_->get_host().get_replica_status(tablet_id);
  if (!status || status->configuration.members.empty() ||
      get_recovery_epoch(status->last_term) >= tablet.recovery_epoch() ||
      std::ranges::contains(tablet.survivor_ids(), core_->get_server_id().value) ||
      !discarded_ids_.insert(tablet_id).second) {
    return;
  }
  spdlog::warn("discarding a replica that `nyala recover` has given up: tablet_id={}", tablet_id);
  core_->get_host().discard_replica(tablet_id, [this, tablet_id](const Result<void>& discarded) {
    if (!discarded) return environment_.abort_process(discarded.error());
    discarded_ids_.erase(tablet_id);
  });
}

void FenceStore::apply_registration(const pb::RegisterServerResponse& response, bool lifts_fence) {
  const uint64_t epoch = response.fence().epoch();
  if (lifts_fence) file_.set_registration_epoch(epoch);
  if (awaits_takeover_fence()) file_.set_unenforced_takeover_epoch(epoch);
  file_.clear_is_takeover_pending();
  merge_fence_record(*file_.mutable_state()->mutable_fence(), response.fence());
  apply_record();
  const pb::TimestampRoute& route = response.timestamp_route();
  observe_timestamp_voters(route);
  // That tablet has started above the commits of every server, so no bound is needed. One that was
  // taken again after a restart would reject valid snapshots.
  if (route.tablet_id() == file_.route().tablet_id() && !route.has_predecessor() &&
      !route.voter_addresses().empty()) {
    file_.clear_adoption_timestamp();
  }
  schedule_save();
}

void FenceStore::apply_heartbeat(const pb::HeartbeatResponse& response) {
  merge_record(response.fence());
  adopt_master_route(response.timestamp_route());
  const uint64_t takeover_epoch = file_.unenforced_takeover_epoch();
  if (takeover_epoch == 0 || response.enforced_fence_epoch() < takeover_epoch) return;
  file_.clear_unenforced_takeover_epoch();
  schedule_save();
}

bool FenceStore::may_lead(const LeadershipClaim& claim) const {
  // The fence that the other replicas wait for needs a leader there.
  if (claim.tablet_id.value == get_timestamp_route().tablet_id()) return true;
  // Not even a survivor may continue that group, whose new replicas would all be discarded.
  if (get_recovery_epoch(claim.last_term) <
      get_tablet_fence(get_state().fence(), claim.tablet_id).recovery_epoch()) {
    return false;
  }
  // The term is that of a recovered group, of which this log is no part. The check of the disk can
  // adopt it before the record arrives.
  if (claim.last_term && claim.term > claim.last_term + kRecoveryTermGap / 2) return false;
  // In a larger group, the other voters reject the disk generation of the earlier process.
  return !is_fenced_ && (claim.voter_count > 1 || !awaits_takeover_fence());
}

pb::MasterEvidence FenceStore::make_master_evidence() const {
  const StaleDiskDetector& detector = core_->get_stale_disk_detector();
  pb::MasterEvidence evidence;
  *evidence.mutable_positions() = detector.get_master_positions();
  evidence.mutable_positions()->MergeFrom(get_state().master_positions());
  evidence.set_catalog_version(
      std::max(detector.get_catalog_version(), get_state().catalog_version()));
  evidence.set_recovery_count(detector.get_recovery_count());
  const auto status = core_->get_host().get_replica_status({get_timestamp_route().tablet_id()});
  evidence.set_has_verified_replica((is_enforcing_ || core_->get_verifier().is_disk_current()) &&
                                    status && !status->configuration.members.empty() &&
                                    !status->is_waiting && !status->is_catching_up);
  return evidence;
}

void FenceStore::observe_timestamp_voters(const pb::TimestampRoute& route) {
  if (get_route_order(route) <= get_route_order(get_timestamp_route())) return;
  pb::TimestampRoute& known = *file_.mutable_route();
  if (route.tablet_id() != known.tablet_id()) {
    file_.set_adoption_timestamp(core_->get_host().get_last_timestamp().value);
    // A restarted server that has lost its file may have used the predecessor.
    const bool is_restarted = core_->get_directory().get_identity().incarnation() > 1;
    if (known.tablet_id() != 0 || (route.has_predecessor() && is_restarted)) {
      file_.set_max_replaced_timestamp(get_adoption_timestamp().value);
    }
  }
  known.set_tablet_id(route.tablet_id());
  known.set_configuration_index(route.configuration_index());
  *known.mutable_voter_addresses() = route.voter_addresses();
  schedule_save();
}

// A peer's entries and checkpoints may hold acknowledged commits that are above snapshots of the
// current timestamp tablet. So their bound must be durable here before any of them is.
bool FenceStore::admit_timestamp_origin(TimestampOrigin origin) {
  if (origin.max_replaced_timestamp.value > file_.max_replaced_timestamp()) {
    file_.set_max_replaced_timestamp(origin.max_replaced_timestamp.value);
    core_->get_host().observe_server_timestamp(origin.max_replaced_timestamp);
    schedule_save();
  }
  // A peer that still uses a replaced tablet has no bound yet.
  const bool is_replaced = origin.tablet_id && origin.tablet_id.value < file_.route().tablet_id();
  return !is_replaced && origin.max_replaced_timestamp <= saved_origin_.max_replaced_timestamp;
}

void FenceStore::adopt_master_route(const pb::TimestampRoute& route) {
  if (get_route_order(route) < get_route_order(get_timestamp_route()) ||
      route.SerializeAsString() == get_timestamp_route().SerializeAsString()) {
    return;
  }
  observe_timestamp_voters(route);
  *file_.mutable_route() = route;
  schedule_save();
}

bool FenceStore::may_lack_earlier_commits(TableId table_id, Timestamp snapshot) const {
  if (snapshot.value > file_.max_replaced_timestamp()) return false;
  const pb::FenceRecord::Table& table = get_table_fence(get_state().fence(), table_id);
  return table.epoch() != 0 && snapshot.value > table.min_timestamp();
}

uint64_t FenceStore::get_disk_generation(ServerId server_id) const {
  return server_id == core_->get_server_id()
             ? core_->get_directory().get_identity().disk_generation()
             : core_->get_stale_disk_detector().get_disk_generation(server_id);
}

const pb::LoggedFence* FenceStore::find_logged_fence(TabletId tablet_id) const {
  // Until the replica runs, the entries that it has flushed may be missing here.
  return core_->get_host().find_replica(tablet_id) == nullptr ? nullptr : &encoded_record_;
}

void FenceStore::adopt_fence(const pb::LoggedFence& fence) {
  const auto record = parse_message<pb::FenceRecord>(fence.contents());
  if (!record) return environment_.abort_process(record.error());
  merge_record(*record);
}

Result<void> FenceStore::check_fence() const {
  if (!is_fenced_ && discarded_ids_.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the masters have fenced this server: epoch={} registration_epoch={}",
                    encoded_record_.epoch(), get_registration_epoch());
}

void FenceStore::schedule_save() {
  is_dirty_ = std::exchange(is_saving_, true);
  if (is_dirty_) return;
  environment_.get_executor().submit_task(
      TaskPriority::kLongScan,
      [this, origin = get_timestamp_origin(), epoch = encoded_record_.epoch(),
       contents = file_.SerializeAsString()] {
        environment_.get_loop().post_task(
            std::bind_front(&FenceStore::finish_save, this, origin, epoch, write_file(contents)));
      });
}

void FenceStore::finish_save(TimestampOrigin origin, uint64_t epoch, const Result<void>& saved) {
  if (!saved) {
    spdlog::warn("cannot save the fence record: {}", saved.error());
    environment_.get_loop().start_timer(kSaveRetryDelay, [this] {
      is_saving_ = false;
      schedule_save();
    });
    return;
  }
  is_saving_ = false;
  saved_epoch_ = epoch;
  if (is_dirty_) schedule_save();
  if (std::exchange(saved_origin_, origin).tablet_id != origin.tablet_id) on_tablet_id_saved_();
}

Result<void> FenceStore::write_file(const std::string& contents) const {
  return write_reserved_metadata_file(environment_.get_file_system(), path_,
                                      kFenceFileFormatVersion, contents);
}

}  // namespace nyala
