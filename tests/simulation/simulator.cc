#include "simulation/simulator.h"

#include <fmt/ranges.h>
#include <spdlog/sinks/callback_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "client/cluster_check.h"
#include "common/check.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/transaction_protocol.h"
#include "simulation/ddl_enforcement.h"
#include "simulation/fault_injector.h"
#include "simulation/history_checker.h"
#include "simulation/order_checker.h"
#include "simulation/schema_changer.h"
#include "simulation/single_voter_mover.h"
#include "simulation/tablet_count_raiser.h"
#include "simulation/test_table.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kConvergenceTimeout = 2min;
constexpr Duration kOperatorDelay = 30s;
constexpr Duration kOperationTimeout = 1min;

/// Read from the processes that run at the end, so their totals are lower bounds.
constexpr std::array kReportedMetrics = {"nyala_copy_sent_bytes_total",
                                         "nyala_raft_elections_won_total",
                                         "nyala_storage_flushes_total",
                                         "nyala_storage_merges_total",
                                         "nyala_storage_page_loads_total",
                                         "nyala_scan_cache_hit_rows_total",
                                         "nyala_scan_cache_corrected_rows_total",
                                         "nyala_disk_moves_total",
                                         "nyala_load_attached_rows_total",
                                         "nyala_load_returned_rows_total",
                                         "nyala_clustered_scans_total"};

/// Redirects the default logger for its lifetime.
class LogRedirection {
 public:
  explicit LogRedirection(bool is_verbose) {
    auto logger = std::make_shared<spdlog::logger>(
        "simulation",
        std::make_shared<spdlog::sinks::callback_sink_st>([this](const auto& message) {
          const Duration time = simulation_ ? simulation_->get_time().time_since_epoch() : 0s;
          fmt::println(stderr, "{:10.6f} {:8} {}", std::chrono::duration<double>(time).count(),
                       simulation_ ? simulation_->get_current_host_name() : "", message.payload);
        }));
    logger->set_level(is_verbose ? spdlog::level::debug : spdlog::level::off);
    spdlog::set_default_logger(std::move(logger));
  }
  ~LogRedirection() { spdlog::set_default_logger(previous_logger_); }

  void set_simulation(const Simulation* simulation) { simulation_ = simulation; }

 private:
  const std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  const Simulation* simulation_ = nullptr;
};

SimulatedClusterOptions make_cluster_options(const Scenario& scenario) {
  SimulatedClusterOptions options{
      scenario.simulation,    scenario.master_count,       scenario.tablet_server_count,
      /*rack_count=*/0,       scenario.replication,        scenario.master,
      scenario.tablet_server, scenario.replica_directories};
  options.simulation.injects_faults = false;  // Until the fault phase.
  options.tserver.reports_activity = true;
  options.trusts_disk_after_reboot =
      scenario.simulation.seed % 4 == 0 && !scenario.has_fault(FaultKind::kRestoredDisk);
  return options;
}

class Simulator {
 public:
  explicit Simulator(const Scenario& scenario)
      : scenario_(scenario),
        cluster_(make_cluster_options(scenario)),
        simulation_(cluster_.get_simulation()),
        workload_(scenario, simulation_),
        client_options_(scenario.client),
        environment_(cluster_.create_client_environment("admin")) {
    client_options_.master_addresses = cluster_.get_master_addresses();
    workload_.wall_time_offset =
        environment_.get_loop().get_wall_time() - simulation_.get_time().time_since_epoch();
    ClientOptions options = client_options_;
    options.default_timeout = kOperationTimeout;
    process_.emplace(workload_, environment_, options);
  }
  ~Simulator() { environment_.stop_tasks(); }

  Simulation& get_simulation() { return simulation_; }

  SimulationReport run_phases() {
    const MonotonicTime start_time = simulation_.get_time();
    const Result<void> result = run_checked_phases();
    if (!result) workload_.report_violation(result.error().message);
    for (const auto& [site, count] : simulation_.get_fault_counts()) {
      workload_.statistics["site." + site] = count;
    }
    for (const SimulatedNode& node : cluster_.get_tservers()) {
      for (const std::string name : kReportedMetrics) {
        workload_.statistics["metric." + name] += static_cast<uint64_t>(node.get_metric(name));
      }
    }
    workload_.statistics["virtual_ms"] = (simulation_.get_time() - start_time) / 1ms;
    return {workload_.violation, simulation_.get_trace_hash(), std::move(workload_.statistics)};
  }

 private:
  Result<void> run_checked_phases() {
    skew_clocks();
    RETURN_IF_ERROR(create_table());
    RETURN_IF_ERROR(create_query_tables());
    RETURN_IF_ERROR(create_versioned_table());
    RETURN_IF_ERROR(create_counter_table());
    RETURN_IF_ERROR(create_loaded_table());
    for (size_t index = 0; index < scenario_.client_count; ++index) {
      clients_.emplace_back(workload_, fmt::format("client{}", index), client_options_, false);
    }
    clients_.emplace_back(workload_, std::string(kGatewayHostName), client_options_, true);
    schema_changer_.emplace(*process_);
    tablet_count_raiser_.emplace(*process_);
    injector_.emplace(workload_, cluster_, clients_, process_->client.get_master_client());
    simulation_.run_for(300ms);
    injector_->break_lasting_link(clients_ | std::views::transform(&ClientHost::get_host_name) |
                                  std::ranges::to<std::vector>());
    injector_->start_faults();
    if (scenario_.replication_factor == 1) single_voter_mover_.emplace(*process_, cluster_);
    if (simulation_.run_until([&] { return workload_.violation.has_value(); },
                              scenario_.fault_phase_duration)) {
      return {};
    }
    single_voter_mover_.reset();
    injector_->stop_faults();
    simulation_.run_for(500ms);
    workload_.is_stopped = true;
    simulation_.run_until(
        [&] { return !schema_changer_->is_busy() && !tablet_count_raiser_->is_busy(); },
        kOperationTimeout);

    // A wrong answer is reported in preference to the failure to converge that it may cause.
    const Result<void> convergence =
        wait_for_convergence().and_then([&] { return wait_for_splits(); }).and_then([&] {
          return verify_service();
        });
    if (!convergence && scenario_.has_truncation && !refresh_table()) {
      return add_context(convergence.error(),
                         "the history is unchecked, since no master reports its truncation");
    }
    workload_.history.truncation_timestamp = process_->table->earliest_snapshot;
    if (scenario_.drops_range) {
      workload_.history.truncated_key_count = scenario_.key_count / scenario_.range_count;
    }
    RETURN_IF_ERROR(check_operations());
    const Result<void> ledger = verify_ledger();
    if (!convergence && (ledger || ledger.error().code != ErrorCode::kInternal)) return convergence;
    RETURN_IF_ERROR(ledger);
    RETURN_IF_ERROR(verify_queries());
    RETURN_IF_ERROR(verify_repair());
    RETURN_IF_ERROR(verify_timestamp_recovery());
    return check_ddl_enforcement(cluster_, *process_);
  }

  Result<void> verify_repair() {
    if (!scenario_.has_final_repair || scenario_.replication_factor == 1) return {};
    // Until the last change of membership is durable everywhere, a reboot needs the removed voter.
    simulation_.run_for(1s);
    workload_.has_started_final_faults = true;
    for (SimulatedNode& node : cluster_.get_tservers()) node.get_machine().cut_power();
    simulation_.run_for(2 * scenario_.master.liveness_timeout);
    RETURN_IF_ERROR(wait_for_convergence());
    SimulatedNode& node =
        cluster_.get_tservers()[scenario_.simulation.seed % running_server_count_];
    is_operator_present_ = false;
    injector_->remove_node(node);
    --running_server_count_;
    RETURN_IF_ERROR(wait_for_convergence());
    injector_->add_node(node);
    ++running_server_count_;
    RETURN_IF_ERROR(wait_for_convergence());
    RETURN_IF_ERROR(verify_service());
    return check_operations();
  }

  /// `nyala recover` gives up no single voter, so it must lose nothing when the lost servers
  /// return. Only they may know the last timestamps.
  Result<void> verify_timestamp_recovery() {
    if (scenario_.replication_factor != 1) return {};
    MasterClient& masters = process_->client.get_master_client();
    ASSIGN_OR_RETURN(const auto status,
                     masters.run_call(kGetClusterStatusMethod, {}, kOperationTimeout));
    const auto& voters = status.timestamp_tablet().members();
    workload_.has_started_final_faults = true;
    std::vector<SimulatedNode*> lost_nodes;
    for (const pb::Member& voter : voters | std::views::take(voters.size() / 2 + 1)) {
      injector_->remove_node(*lost_nodes.emplace_back(&injector_->find_node(voter.address())));
    }
    simulation_.run_for(scenario_.master.repair_grace_period + 5s);
    ASSIGN_OR_RETURN(const auto plan,
                     masters.run_call(kRecoverTabletsMethod, {}, kOperationTimeout));
    // The learner of a move would replace its voter, which gives up that whole server.
    const bool has_survivor = std::ranges::any_of(
        plan.tablets(), [](const auto& tablet) { return !tablet.survivor_address().empty(); });
    pb::RecoverTabletsRequest request;
    request.set_accepts_data_loss(!has_survivor);
    workload_.is_timestamp_tablet_replaced = !has_survivor;
    ASSIGN_OR_RETURN(const auto recovery,
                     masters.run_call(kRecoverTabletsMethod, request, kOperationTimeout));
    if (!recovery.has_timestamp_tablet()) {
      return make_error(ErrorCode::kInternal, "the timestamp tablet was not replaced: {}",
                        recovery.ShortDebugString());
    }
    workload_.statistics["timestamp_recoveries"] += !has_survivor;
    for (SimulatedNode* node : lost_nodes) {
      simulation_.run_for(draw_duration(simulation_.get_random(), 300ms));
      injector_->add_node(*node);
    }
    RETURN_IF_ERROR(wait_for_convergence());
    RETURN_IF_ERROR(verify_service());
    return check_operations();
  }

  Result<void> check_operations() const {
    RETURN_IF_ERROR(check_history(workload_.history));
    return check_real_time_order(workload_.history, workload_.ledger.history);
  }

  void skew_clocks() {
    if (scenario_.max_clock_skew == 0s) return;
    Random random(hash_bytes("clock skew", scenario_.simulation.seed));
    for (const SimulatedNode& node : cluster_.get_tservers()) {
      node.get_machine().set_wall_clock_offset(draw_duration(random, scenario_.max_clock_skew / 2));
    }
  }

  Result<void> verify_ledger() {
    Ledger& ledger = workload_.ledger;
    if (!ledger.is_enabled) return {};
    LedgerRead read{.table_indexes = {0, 1}, .start_time = simulation_.get_time()};
    ASSIGN_OR_RETURN(
        read, run_operation<LedgerRead>("the final read of the ledger", [&](auto on_result) {
          read_ledger(process_->client, ledger, read, true, ReplicaPreference::kLeader, on_result);
        }));
    read.end_time = simulation_.get_time();
    RETURN_IF_ERROR(run_operation<void>("the search for commit timestamps", [&](auto on_result) {
      find_commit_timestamps(process_->client, ledger, read, on_result);
    }));
    // An abandoned commit may execute after this read, where a client's later read shows it.
    const bool is_last_read = std::ranges::all_of(
        ledger.history.reads, [&](const auto& other) { return other.timestamp <= read.timestamp; });
    ledger.history.reads.push_back(std::move(read));
    return is_last_read ? check_ledger(ledger.history) : verify_ledger();
  }

  template <class T, class Start>
  Result<T> run_operation(std::string_view description, Start start) {
    auto result = std::make_shared<std::optional<Result<T>>>();
    start([result](Result<T> value) { *result = std::move(value); });
    if (!simulation_.run_until([&] { return result->has_value(); }, 3 * kOperationTimeout)) {
      return make_error(ErrorCode::kTimedOut, "{} never completed", description);
    }
    if (!**result) return add_context((*result)->error(), description);
    return **std::move(result);
  }

  Result<void> create_query_tables() {
    Random random(hash_bytes("queries", scenario_.simulation.seed));
    if (!random.draw_bool(0.3)) return {};
    Client& client = process_->client;
    const std::unique_ptr<WriteSession> session = client.create_session();
    workload_.query_tables = make_query_tables(random);
    for (auto& [definition, rows] : workload_.query_tables) {
      definition.replication_factor = scenario_.replication_factor;
      ASSIGN_OR_RETURN(const TableHandle table,
                       run_operation<TableHandle>("the creation of a table", [&](auto on_result) {
                         client.create_table(definition, on_result);
                       }));
      ASSIGN_OR_RETURN(const WriteResult result,
                       run_operation<WriteResult>("the load of a table", [&](auto on_result) {
                         check_ok(session->submit_write(table, {&rows, 1}, {}, on_result));
                       }));
      if (result.error) return std::unexpected(*result.error);
      workload_.query_handles.push_back(table);
    }
    return {};
  }

  Result<void> create_versioned_table() {
    Random random(hash_bytes("versions", scenario_.simulation.seed));
    if (!random.draw_bool(0.3)) return {};
    ASSIGN_OR_RETURN(workload_.versioned_table.table,
                     run_operation<TableHandle>("the creation of a table", [&](auto on_result) {
                       process_->client.create_table(make_versioned_table(scenario_, random),
                                                     on_result);
                     }));
    return {};
  }

  Result<void> create_counter_table() {
    if (!workload_.ledger.is_enabled || hash_bytes("counters", scenario_.simulation.seed) % 2 == 0)
      return {};
    ASSIGN_OR_RETURN(workload_.counter_table.table,
                     run_operation<TableHandle>("the creation of a table", [&](auto on_result) {
                       process_->client.create_table(make_counter_table(scenario_), on_result);
                     }));
    return {};
  }

  Result<void> create_loaded_table() {
    Random random(hash_bytes("loads", scenario_.simulation.seed));
    if (!random.draw_bool(0.3)) return {};
    ASSIGN_OR_RETURN(workload_.loaded_table.table,
                     run_operation<TableHandle>("the creation of a table", [&](auto on_result) {
                       process_->client.create_table(make_loaded_table(scenario_, random),
                                                     on_result);
                     }));
    return {};
  }

  Result<void> create_table() {
    if (!cluster_.wait_until_ready()) {
      return make_error(ErrorCode::kTimedOut, "the cluster did not start");
    }
    ASSIGN_OR_RETURN(workload_.initial_table,
                     run_operation<TableHandle>("the creation of the table", [&](auto on_result) {
                       process_->client.create_table(make_table_definition(scenario_), on_result);
                     }));
    process_->table = workload_.initial_table;
    Ledger& ledger = workload_.ledger;
    if (!ledger.is_enabled) return {};
    for (CreateTable& definition : ledger.make_definitions()) {
      definition.replication_factor = scenario_.replication_factor;
      if (scenario_.bucket_count == 0) definition.partition_schema.bucket_count = 0;
      ASSIGN_OR_RETURN(ledger.tables.emplace_back(),
                       run_operation<TableHandle>("the creation of a ledger", [&](auto on_result) {
                         process_->client.create_table(definition, on_result);
                       }));
    }
    return {};
  }

  Result<void> check_membership() {
    ASSIGN_OR_RETURN(
        const pb::GetClusterStatusResponse status,
        process_->client.get_master_client().run_call(kGetClusterStatusMethod, {}, 2s));
    const auto is_live_voter = [](const auto& master) {
      return master.is_live() && !master.member().is_learner();
    };
    const size_t live_server_count = std::ranges::count_if(
        status.servers(),
        [](const auto& server) { return server.is_live() && !server.is_replaced(); });
    const pb::TabletHealth& health = status.health();
    if (std::cmp_equal(status.masters_size(), scenario_.master_count) &&
        std::ranges::all_of(status.masters(), is_live_voter) &&
        live_server_count == running_server_count_ && health.leaderless_count() == 0 &&
        health.under_replicated_count() == 0 && health.moving_count() == 0) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable, "{}", status.ShortDebugString());
  }

  Result<void> check_splits() {
    ASSIGN_OR_RETURN(const pb::ListTablesResponse response,
                     process_->client.get_master_client().run_call(kListTablesMethod, {}, 2s));
    uint64_t tablet_count = 0;
    for (const auto& entry : response.tables()) {
      const pb::TableDefinition& table = entry.table();
      pb::GetTableRequest request;
      request.set_table_id(table.table_id());
      ASSIGN_OR_RETURN(const auto routes,
                       process_->client.get_master_client().run_call(kGetTableMethod, request, 2s));
      std::map<std::string, uint32_t> counts_by_range;
      for (const pb::TabletLocation& tablet : routes.tablets()) {
        ++counts_by_range[tablet.partition().range().lower()];
        tablet_count += tablet.origin_id() != tablet.tablet_id();
      }
      for (const uint32_t count : counts_by_range | std::views::values) {
        if (count >= table.min_tablet_count()) continue;
        return make_error(ErrorCode::kUnavailable,
                          "a range of table {} has {} tablets: min_tablet_count={}", table.name(),
                          count, table.min_tablet_count());
      }
    }
    workload_.statistics["split_successors"] = tablet_count;
    return {};
  }

  Result<void> check_replicas() {
    ClientOptions options = client_options_;
    options.default_timeout = 2s;
    ASSIGN_OR_RETURN(const std::vector<TableCheck> checks, check_cluster(environment_, options));
    for (const TableCheck& check : checks) {
      if (check.problems.empty()) continue;
      return make_error(
          check.has_divergent_replicas ? ErrorCode::kCorruption : ErrorCode::kUnavailable, "{}",
          fmt::join(check.problems, "\n"));
    }
    return {};
  }

  /// Such a server may also have a removed replica of a dropped tablet. That waits for no server,
  /// but for its deletion, which needs a timestamp.
  bool awaits_destroyed_timestamp_voter(const SimulatedNode& node) {
    const auto status =
        process_->client.get_master_client().run_call(kGetClusterStatusMethod, {}, 100ms);
    const auto is_destroyed_voter = [](const pb::ServerStatus& server) {
      return server.is_replaced() && server.has_timestamp_replica();
    };
    const auto is_own_timestamp_replica = [&](const pb::WaitingReplica& replica) {
      return replica.address() == node.get_address() &&
             replica.tablet_id() == status->timestamp_tablet().tablet_id();
    };
    return status && std::ranges::any_of(status->servers(), is_destroyed_voter) &&
           std::ranges::any_of(status->waiting_replicas(), is_own_timestamp_replica);
  }

  /// A replica that rebooted waits forever for a voter whose disk was destroyed. All servers run by
  /// now and no other disk has lost data, so trusting it must lose nothing. Any other wait is a
  /// bug.
  void trust_waiting_replicas() {
    for (const auto* nodes : {&cluster_.get_masters(), &cluster_.get_tservers()}) {
      for (const SimulatedNode& node : *nodes) {
        if (!cluster_.awaits_only_down_servers(environment_, node) &&
            !awaits_destroyed_timestamp_voter(node)) {
          continue;
        }
        workload_.statistics["trusted_replicas"] += cluster_.trust_disk(environment_, node);
      }
    }
  }

  Result<void> wait_for_convergence() {
    MonotonicTime operator_time = simulation_.get_time() + kOperatorDelay;
    const MonotonicTime deadline = simulation_.get_time() + kConvergenceTimeout;
    while (!workload_.violation) {
      const Result<void> result = injector_->reset_server_modes()
                                      .and_then([&] { return check_membership(); })

                                      .and_then([&] { return check_replicas(); });
      if (result || result.error().code == ErrorCode::kCorruption) return result;
      if (simulation_.get_time() > deadline) {
        return add_context(result.error(), "the cluster did not converge");
      }
      if (is_operator_present_ && injector_->has_destroyed_data() &&
          simulation_.get_time() > operator_time) {
        trust_waiting_replicas();
        operator_time = simulation_.get_time() + kOperatorDelay / 3;
      }
      simulation_.run_for(500ms);
    }
    return {};
  }

  /// A split waits for the staged chunks of an abandoned transaction to expire. A new leader
  /// starts their timeout again.
  Result<void> wait_for_splits() {
    if (scenario_.max_tablet_count == 0 && scenario_.bucket_count != 0) return {};
    const MonotonicTime deadline = simulation_.get_time() + 4 * kStagingTimeout;
    for (Result<void> result = check_splits(); !result; result = check_splits()) {
      if (simulation_.get_time() > deadline)
        return add_context(result.error(), "the splits did not end");
      simulation_.run_for(2s);
    }
    return wait_for_convergence();
  }

  /// Queries may fail during the faults, but not after them.
  Result<void> verify_queries() {
    if (workload_.query_tables.empty()) return {};
    return read_latest_snapshot(*workload_.query_handles[0],
                                [&](Timestamp& timestamp) { return run_queries(timestamp); });
  }

  Result<void> run_queries(Timestamp& timestamp) {
    Client& client = process_->client;
    std::vector<SnapshotTarget> targets;
    for (const TableHandle& table : workload_.query_handles) targets.push_back({table});
    ASSIGN_OR_RETURN(const Snapshot snapshot,
                     run_operation<Snapshot>("the final queries' snapshot", [&](auto on_result) {
                       client.get_latest_snapshot(targets, on_result);
                     }));
    timestamp = snapshot.timestamp;
    for (int index = 0; index < 4; ++index) {
      const RandomQuery query = draw_query(workload_.query_tables, process_->get_random());
      ASSIGN_OR_RETURN(const QueryResult result,
                       run_operation<QueryResult>("a final query", [&](auto on_result) {
                         client.run_query(workload_.query_handles, query.plan,
                                          {.snapshot = snapshot, .thresholds = query.thresholds},
                                          on_result);
                       }));
      RETURN_IF_ERROR(check_query_result(query, result));
    }
    return {};
  }

  Result<void> refresh_table() {
    ASSIGN_OR_RETURN(process_->table,
                     run_operation<TableHandle>("the final open_table", [&](auto on_result) {
                       process_->client.open_table(process_->table->id, on_result);
                     }));
    return {};
  }

  /// Reads every row from followers, increments it, and reads it from the leaders.
  Result<void> verify_service() {
    injector_->break_lasting_link({"admin"});
    RETURN_IF_ERROR(refresh_table());
    RETURN_IF_ERROR(scan_table(ReplicaPreference::kFollower));
    if (workload_.loaded_table.table) {
      RETURN_IF_ERROR(run_operation<void>("the final read of the loads", [&](auto on_result) {
        read_loaded_rows(*process_, ReplicaPreference::kLeader, on_result);
      }));
    }
    RETURN_IF_ERROR(run_operation<void>(
        "the final write", [&](auto on_result) { increment_all_rows(*process_, on_result); }));
    return scan_table(ReplicaPreference::kLeader);
  }

  Result<void> scan_table(ReplicaPreference preference) {
    return read_latest_snapshot(*process_->table, [&](Timestamp& timestamp) {
      RecordedScan::Request request = make_full_scan(*process_);
      request.options.replica_preference = preference;
      const Result<void> result = run_operation<void>("the final scan", [&](auto on_result) {
        final_scan_.emplace(*process_, std::move(request), on_result);
      });
      timestamp = final_scan_->get_timestamp();
      return result;
    });
  }

  /// `read` stores the timestamp of its snapshot in its argument.
  template <class Read>
  Result<void> read_latest_snapshot(const Table& table, Read read) {
    Timestamp first_timestamp;
    const Result<void> result = read(first_timestamp);
    if (result || result.error().code != ErrorCode::kSnapshotTooOld ||
        !scenario_.has_wrong_clocks()) {
      return result;
    }
    // The clocks are still wrong, and cluster time jumps when the wrong ones become a server's
    // median. The rejection is correct only if such a jump passed the whole history window.
    Timestamp second_timestamp;
    RETURN_IF_ERROR(read(second_timestamp));
    const bool has_expired =
        first_timestamp && second_timestamp > add_duration(first_timestamp, table.history_window);
    return has_expired ? Result<void>() : result;
  }

  const Scenario& scenario_;
  SimulatedCluster cluster_;
  Simulation& simulation_;
  Workload workload_;
  ClientOptions client_options_;
  /// The machine of the test itself, which has no faults.
  Environment& environment_;
  std::optional<ClientProcess> process_;
  std::optional<RecordedScan> final_scan_;
  std::list<ClientHost> clients_;
  std::optional<SchemaChanger> schema_changer_;
  std::optional<TabletCountRaiser> tablet_count_raiser_;
  std::optional<FaultInjector> injector_;
  size_t running_server_count_ = scenario_.tablet_server_count;
  bool is_operator_present_ = true;
  std::optional<SingleVoterMover> single_voter_mover_;
};

}  // namespace

std::string get_replay_command(uint64_t seed, const RunOptions& options) {
  return fmt::format("build/release/bin/nyala-simulate --seed {} --verbose{}{}", seed,
                     options.faults.empty() ? "" : " --faults ", fmt::join(options.faults, ","));
}

SimulationReport run_simulation(uint64_t seed, const RunOptions& options) {
  const Scenario scenario = draw_scenario(seed, options.faults);
  LogRedirection log(options.is_verbose);
  spdlog::info("scenario: {}", describe_scenario(scenario));
  Simulator simulator(scenario);
  log.set_simulation(&simulator.get_simulation());
  SimulationReport report = simulator.run_phases();
  log.set_simulation(nullptr);
  if (report.violation) {
    report.violation = fmt::format("{}\n  scenario: {}\n  replay: {}", *report.violation,
                                   describe_scenario(scenario), get_replay_command(seed, options));
  }
  return report;
}

}  // namespace nyala::simulation
