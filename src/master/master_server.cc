#include "master/master_server.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/backoff.h"
#include "master/catalog/consumer_service.h"
#include "master/catalog/import_service.h"
#include "master/catalog/producer_service.h"
#include "master/catalog/table_service.h"
#include "master/console/console.h"
#include "master/console/history_store.h"
#include "master/gateway/ddl_queue.h"
#include "master/membership/majority_clock.h"
#include "master/membership/master_disk_check.h"
#include "master/membership/master_group.h"
#include "master/membership/server_service.h"
#include "master/split/expansion_service.h"
#include "protocol/heartbeat_methods.h"
#include "server/identity/trust_disk.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJoinTimeout = 10s;
constexpr Duration kJoinStepDelay = 5ms;
constexpr Duration kMaxJoinStepDelay = 500ms;
constexpr Backoff<Duration> kJoinBackoff{kJoinStepDelay, kMaxJoinStepDelay,
                                         /*growth_permille=*/1125};
constexpr Duration kResignTimeout = 3s;
/// The masters that run have connected this long after a start, so only the others are excused.
constexpr Duration kPeerContactTime = 3s;
constexpr uint64_t kMaxSegmentBytes = 4 << 20;
constexpr uint64_t kWalTargetBytes = 32 << 20;
/// A recovery skips up to twice as many, at random, since the lost changes may include a recovery.
constexpr uint64_t kMinSkippedIdCount = 1ULL << 40;

/// Starts in three steps: it has its disk checked, starts its replica once that is
/// accepted, and then asks the leader to make it a voter until it is one.
class MasterServer final : public Server {
 public:
  MasterServer(Environment& environment, const ServerOptions& server_options,
               const MasterOptions& options)
      : environment_(environment),
        options_(options),
        master_client_(environment, server_options.master_addresses),
        console_(environment, server_options, master_client_),
        replica_(
            environment,
            {.on_leadership_change = std::bind_front(&Coordinator::set_leadership, &coordinator_),
             .on_apply = std::bind_front(&MasterServer::handle_applied_entries, this)}),
        coordinator_(environment, options_, replica_) {}

  Result<void> open_server(ServerOptions server_options) {
    server_options.replication.max_segment_bytes =
        std::min(server_options.replication.max_segment_bytes, kMaxSegmentBytes);
    server_options.replication.wal_target_bytes =
        std::min(server_options.replication.wal_target_bytes, kWalTargetBytes);
    const bool is_single_master = server_options.master_addresses.size() == 1;
    ASSIGN_OR_RETURN(
        core_, ServerCore::open_core(environment_, server_options, pb::ServerIdentity::ROLE_MASTER,
                                     is_single_master, replica_, nullptr));
    const uint64_t incarnation = core_->get_directory().get_identity().incarnation();
    if (options_.recovery_incarnation && (*options_.recovery_incarnation != incarnation ||
                                          count_known_voters(core_->get_host()) == 0)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--recover-incarnation needs a catalog and the current incarnation: "
                        "expected={} actual={} voter_count={}",
                        incarnation, *options_.recovery_incarnation,
                        count_known_voters(core_->get_host()));
    }
    master_client_.add_addresses(core_->list_peer_addresses());
    core_->set_relay_addresses(master_client_.get_addresses());
    core_->relay_to_tablet_servers([this](const Address& target) {
      const Catalog* catalog = replica_.find_catalog();
      return catalog != nullptr &&
             std::ranges::any_of(catalog->get_servers(), [&](const auto& entry) {
               return !entry.second.is_replaced() && entry.second.address() == target;
             });
    });
    history_.emplace(environment_, core_->get_rpc_server(),
                     server_options.data_directory + "/query-history");
    register_trust_handler(core_->get_rpc_server(),
                           std::bind_front(&MasterServer::handle_trust_request, this));
    start_disk_check();
    return {};
  }

  bool is_ready() const override { return is_voter_ && core_->get_verifier().has_finished(); }
  Result<void> check_health() const override { return core_->get_host().check_health(); }

  void prepare_shutdown(Task on_done) override {
    if (disk_check_) return on_done();
    core_->get_host().resign_leaderships(
        kResignTimeout,
        [this, on_done = std::move(on_done)] mutable { history_->save_rows(std::move(on_done)); });
  }

  void serve_page(const std::string& path, HttpCallback on_response) override {
    console_.serve_page(path, std::move(on_response));
  }

 private:
  struct Services {
    Services(ServerCore& core, CatalogReplica& replica, Coordinator& coordinator)
        : fence_logger(core, replica, coordinator),
          gate(core, replica, fence_logger),
          expansion_service(gate, replica, coordinator),
          master_group(core, gate, replica),
          consumer_service(gate, replica),
          import_service(gate, replica),
          majority_clock_service(gate, replica, coordinator),
          producer_service(gate, replica, coordinator),
          ddl_queue(core.get_environment().get_loop(), gate, replica),
          table_service(core.get_environment(), gate, replica, coordinator),
          server_service(core, gate, replica, coordinator) {}

    FenceLogger fence_logger;
    LeaderGate gate;
    ExpansionService expansion_service;
    MasterGroup master_group;
    ConsumerService consumer_service;
    ImportService import_service;
    MajorityClockService majority_clock_service;
    ProducerService producer_service;
    DdlQueue ddl_queue;
    TableService table_service;
    ServerService server_service;
  };

  const Address& get_address() const { return core_->get_options().get_advertised_address(); }

  void handle_applied_entries(const Catalog& catalog) {
    follow_catalog_versions(environment_, catalog.get_cluster_versions());
    store_master_witnesses(catalog, core_->get_stale_disk_detector());
    if (services_) services_->fence_logger.log_fence();
  }

  /// Serves until the replica starts.
  pb::TrustDiskResponse handle_trust_request(bool accepts_data_loss) {
    pb::TrustDiskResponse response;
    if (!disk_check_ || !disk_check_->awaits_tablet_servers()) return response;
    response.add_tablet_ids(kCatalogTabletId.value);
    response.set_awaits_only_down_servers(true);
    if (accepts_data_loss) {
      spdlog::warn("the operator trusts the disk without the tablet servers that are down");
      is_trusted_ = true;
      disk_check_->excuse_tablet_servers();
    }
    return response;
  }

  void start_disk_check() {
    disk_check_.emplace(*core_, master_client_.get_addresses(), [this] { evaluate_disk_check(); });
  }

  void evaluate_disk_check() {
    using enum MasterDiskCheck::CheckResult;
    const MasterDiskCheck::CheckResult check_result = disk_check_->get_check_result();
    if (check_result == kForeign) {
      environment_.abort_process(
          {ErrorCode::kInvalidArgument,
           fmt::format("the data directory belongs to cluster {}, and the other masters do not: "
                       "correct --masters or --data-directory",
                       format_hex_id(core_->get_cluster_id().value))});
    } else if (check_result == kAccepted || options_.recovery_incarnation) {
      start_replica(disk_check_->get_cluster_id());
    } else if (check_result == kStale) {
      if (std::exchange(is_disk_stale_, true)) return;
      replace_stale_disk();
    } else if (const std::string wait = disk_check_->describe_wait(); !wait.empty()) {
      if (std::exchange(logged_wait_, wait) != wait) spdlog::warn("{}", wait);
    }
  }

  /// Keeps the identity until a leader exists that can rebuild this master. Until then, its old
  /// catalog may be the best one that an operator can recover from.
  void replace_stale_disk() {
    spdlog::error("the disk is older than what this master has reported: waiting for a leader");
    master_client_.send_call(
        kJoinMastersMethod, {}, kJoinTimeout,
        [this](const Result<pb::JoinMastersResponse>& response) {
          if (!response) {
            environment_.get_loop().start_timer(kMaxJoinStepDelay,
                                                [this] { replace_stale_disk(); });
            return;
          }
          is_disk_stale_ = false;
          if (check_start_step(core_->replace_identity("the disk is outdated"))) start_disk_check();
        });
  }

  void start_replica(ClusterId cluster_id) {
    const bool is_first = get_address() == std::ranges::min(core_->get_options().master_addresses);
    const bool creates_cluster = is_first && !cluster_id && !core_->get_cluster_id() &&
                                 count_known_voters(core_->get_host()) == 0 &&
                                 !disk_check_->has_master_with_data();
    if (creates_cluster && core_->get_directory().has_suspect_data()) {
      return environment_.abort_process(
          {ErrorCode::kCorruption,
           fmt::format("the identity file was lost, and {} has no single catalog: keep only the "
                       "newest replicas-* directory that has one, and remove the file `identity`",
                       core_->get_directory().get_path())});
    }
    if (is_trusted_) schedule_replica_trust(disk_check_->have_all_masters_accepted());
    disk_check_.reset();
    if (!check_start_step(core_->accept_incarnation(cluster_id))) return;
    if (options_.recovery_incarnation && !check_start_step(save_recovery_pending(true))) return;
    const Result<void> started = core_->start_replication(
        [this] {
          if (options_.recovery_incarnation) force_single_voter();
        },
        [this] {
          environment_.abort_process(
              {ErrorCode::kCorruption, "another master has run with another copy of this disk"});
        });
    if (!check_start_step(started)) return;
    creates_cluster ? create_cluster() : start_services();
  }

  /// Applies the operator's earlier request to the replica. A master with a new disk accepts the
  /// claim, although the voter at its address is down.
  void schedule_replica_trust(bool have_all_masters_accepted) {
    environment_.get_loop().start_timer(kPeerContactTime, [=, this] {
      DiskVerifier& verifier = core_->get_verifier();
      if (!have_all_masters_accepted ||
          verifier.handle_trust_request(false).awaits_only_down_servers()) {
        verifier.handle_trust_request(true);
      }
    });
  }

  void force_single_voter() {
    ReplicaHost& host = core_->get_host();
    host.force_single_voter(
        kCatalogTabletId, host.get_replica_status(kCatalogTabletId)->configuration.index,
        /*min_recovery_epoch=*/0, [this](const Result<void>& forced) {
          if (forced) return;
          if (forced.error().code != ErrorCode::kNotFound) {
            // The other masters have a leader, or a sole master has elected itself already.
            if (forced.error().code == ErrorCode::kConflict && has_other_leader()) {
              options_.recovery_incarnation.reset();
            }
            return spdlog::warn("did not force the masters' membership: {}", forced.error());
          }
          // The replica is still being opened.
          environment_.get_loop().start_timer(kMaxJoinStepDelay, [this] { force_single_voter(); });
        });
  }

  bool has_other_leader() {
    const auto status = core_->get_host().get_replica_status(kCatalogTabletId);
    return status && status->leader_id && status->leader_id != core_->get_server_id();
  }

  void create_cluster() {
    // After a crash that follows the replica's creation, the join request fetches the ID from it.
    const ServerId server_id = core_->get_server_id();
    const ClusterId cluster_id{hash_bytes(format_hex_id(server_id.value)) | 1};
    spdlog::info("creating a cluster: cluster_id={}", format_hex_id(cluster_id.value));
    const ClusterVersion version =
        environment_.get_version_gate().get_program().supported_versions.newest;
    core_->get_host().create_replica(
        kCatalogTabletId, {.members = {{server_id, get_address()}}},
        Catalog::make_initial_state(cluster_id, version).SerializeAsString(),
        [this, cluster_id](const Result<void>& created) {
          if (check_start_step(created) &&
              check_start_step(core_->accept_incarnation(cluster_id))) {
            start_services();
          }
        });
  }

  void start_services() {
    services_.emplace(*core_, replica_, coordinator_);
    if (core_->get_directory().get_identity().is_recovery_pending()) record_recovery();
    send_join_request();
  }

  Result<void> save_recovery_pending(bool is_pending) {
    return core_->get_directory().update_identity(
        [=](pb::ServerIdentity& identity) { identity.set_is_recovery_pending(is_pending); });
  }

  void record_recovery() {
    services_->gate.set_recovery_pending(true);
    coordinator_.set_recovery_pending(true);
    const auto schedule_retry = [this] {
      environment_.get_loop().start_timer(kJoinStepDelay, [this] { record_recovery(); });
    };
    if (is_recovery_abandoned()) return finish_recovery();
    if (!replica_.is_leader()) return schedule_retry();
    pb::CatalogEntry entry;
    entry.set_record_recovery(true);
    entry.set_skipped_id_count(kMinSkippedIdCount +
                               environment_.get_random().draw_below(kMinSkippedIdCount));
    replica_.propose_entry(entry, [=, this](const Result<void>& applied) {
      applied ? finish_recovery() : schedule_retry();
    });
  }

  /// True if the log ends without a forced membership, and this process will force none. No master
  /// joins while a recovery is pending, so another voter cannot have followed a forced membership.
  bool is_recovery_abandoned() {
    const auto status = core_->get_host().get_replica_status(kCatalogTabletId);
    return !options_.recovery_incarnation && status && !status->has_pending_configuration &&
           std::ranges::any_of(status->configuration.members, [this](const Member& member) {
             return member.is_voter && member.server_id != core_->get_server_id();
           });
  }

  void finish_recovery() {
    if (!check_start_step(save_recovery_pending(false))) return;
    services_->gate.set_recovery_pending(false);
    coordinator_.set_recovery_pending(false);
  }

  void send_join_request() {
    pb::JoinMastersRequest request;
    request.set_cluster_id(core_->get_cluster_id().value);
    request.mutable_member()->set_server_id(core_->get_server_id().value);
    request.mutable_member()->set_address(get_address());
    master_client_.send_call(kJoinMastersMethod, request, kJoinTimeout,
                             std::bind_front(&MasterServer::handle_join_response, this));
  }

  void handle_join_response(const Result<pb::JoinMastersResponse>& response) {
    if (!response) {
      spdlog::warn("waiting for a leading master: {}", response.error());
    } else if (!core_->get_cluster_id()) {
      if (!check_start_step(core_->accept_incarnation({response->cluster_id()}))) {
        return;
      }
    } else if (response->is_voter()) {
      spdlog::info("serving: server_id={} cluster_id={}",
                   format_hex_id(core_->get_server_id().value),
                   format_hex_id(core_->get_cluster_id().value));
      is_voter_ = true;
      core_->get_directory().remove_suspect_data();
      return;
    }
    join_step_delay_ = kJoinBackoff.get_next_delay(join_step_delay_);
    environment_.get_loop().start_timer(join_step_delay_, [this] { send_join_request(); });
  }

  /// Ends the process and returns false if `result` is an error.
  bool check_start_step(const Result<void>& result) {
    if (!result) environment_.abort_process(result.error());
    return result.has_value();
  }

  Environment& environment_;
  MasterOptions options_;
  MasterClient master_client_;
  Console console_;
  CatalogReplica replica_;
  Coordinator coordinator_;
  std::unique_ptr<ServerCore> core_;
  std::optional<HistoryStore> history_;
  /// Present until the claim is accepted.
  std::optional<MasterDiskCheck> disk_check_;
  std::string logged_wait_;
  bool is_trusted_ = false;
  bool is_disk_stale_ = false;
  std::optional<Services> services_;
  Duration join_step_delay_ = kJoinStepDelay;
  bool is_voter_ = false;
};

}  // namespace

Result<std::unique_ptr<Server>> start_master_server(Environment& environment,
                                                    const ServerOptions& server_options,
                                                    const MasterOptions& master_options) {
  const std::vector<Address>& addresses = server_options.master_addresses;
  if (std::ranges::count(addresses, server_options.get_advertised_address()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--masters must list this master's address once: address={} masters={}",
                      server_options.get_advertised_address(), fmt::join(addresses, ","));
  }
  auto server = std::make_unique<MasterServer>(environment, server_options, master_options);
  RETURN_IF_ERROR(server->open_server(server_options));
  return server;
}

}  // namespace nyala
