#include "scenario/master/master_fixture.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/data/key_encoding.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {

MasterTest::MasterTest() {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  // Repeats a test with another schedule.
  if (const int32_t seed = GTEST_FLAG_GET(random_seed)) options_.simulation.seed = seed;
}

void MasterTest::start_cluster(size_t master_count, size_t tserver_count) {
  options_.master_count = master_count;
  options_.tserver_count = tserver_count;
  cluster_.emplace(options_);
  NYALA_CHECK(cluster_->wait_until_ready());
  client_.emplace(cluster_->create_client_environment("client"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
}

bool MasterTest::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  return cluster_->get_simulation().run_until(is_done, timeout);
}

SimulatedNode& MasterTest::find_leading_master() {
  const pb::GetClusterStatusResponse status = get_status();
  const auto leader =
      std::ranges::find(status.masters(), status.leader_id(),
                        [](const auto& master) { return master.member().server_id(); });
  return *std::ranges::find(cluster_->get_masters(), leader->member().address(),
                            &SimulatedNode::get_address);
}

void MasterTest::restart_with_disk(SimulatedNode& node, std::shared_ptr<const DiskImage> image) {
  if (node.get_machine().is_running()) node.get_machine().kill_process();
  node.get_machine().restore_disk(std::move(image));
  check_ok(node.start_server());
}

void MasterTest::set_disconnected(const SimulatedNode& node,
                                  const std::deque<SimulatedNode>& others, bool is_disconnected) {
  Simulation& simulation = cluster_->get_simulation();
  for (const SimulatedNode& other : others) {
    if (&other == &node) continue;
    simulation.set_link_blocked(node.get_host_name(), other.get_host_name(), is_disconnected);
    simulation.set_link_blocked(other.get_host_name(), node.get_host_name(), is_disconnected);
  }
}

pb::ServerStatus MasterTest::get_server_status(const SimulatedNode& node) {
  for (const pb::ServerStatus& server : get_status().servers()) {
    if (server.address() == node.get_address() && !server.is_replaced()) return server;
  }
  return {};
}

CountRange MasterTest::get_count_range(uint32_t (pb::ServerStatus::*get_count)() const) {
  CountRange range;
  for (const pb::ServerStatus& server : get_status().servers()) {
    if (!server.is_live() || server.mode() != pb::SERVER_MODE_ACTIVE) continue;
    range = {std::min(range.min, (server.*get_count)()),
             std::max(range.max, (server.*get_count)())};
  }
  return range;
}

bool MasterTest::wait_for_status(
    const std::function<bool(const pb::GetClusterStatusResponse&)>& is_done, Duration timeout) {
  for (const MonotonicTime deadline = get_time() + timeout; get_time() < deadline; run_for(200ms)) {
    const auto status = run_call(kGetClusterStatusMethod, {}, timeout);
    if (status && is_done(*status)) return true;
  }
  return false;
}

bool MasterTest::wait_until_healthy(Duration timeout) {
  // Until then, a server that has just stopped still counts as live.
  run_for(options_.master.liveness_timeout);
  return wait_for_status(
      [](const pb::GetClusterStatusResponse& status) {
        const pb::TabletHealth& health = status.health();
        return health.leaderless_count() + health.under_replicated_count() +
                   health.moving_count() ==
               0;
      },
      timeout);
}

void MasterTest::set_server_mode(const SimulatedNode& node, pb::ServerMode mode) {
  pb::SetServerModeRequest request;
  request.set_address(node.get_address());
  request.set_mode(mode);
  check_ok(run_call(kSetServerModeMethod, request));
}

bool MasterTest::declare_server_lost(const SimulatedNode& node, bool accepts_data_loss) {
  pb::SetServerModeRequest request;
  request.set_address(node.get_address());
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  request.set_is_unreachable(true);
  request.set_accepts_data_loss(accepts_data_loss);
  return check_ok(run_call(kSetServerModeMethod, request)).is_declared_lost();
}

pb::RecoverTabletsResponse MasterTest::run_tablet_recovery(bool accepts_data_loss) {
  pb::RecoverTabletsRequest request;
  request.set_accepts_data_loss(accepts_data_loss);
  return check_ok(run_call(kRecoverTabletsMethod, request));
}

bool MasterTest::adopt_unlisted_tablets() {
  for (const MonotonicTime deadline = get_time() + 30s; get_time() < deadline; run_for(20ms)) {
    if (!run_tablet_recovery().adoption().is_pending()) return true;
  }
  return false;
}

void MasterTest::add_tservers(size_t server_count) {
  for (size_t count = 0; count < server_count; ++count) cluster_->add_tserver();
  NYALA_CHECK(cluster_->wait_until_ready());
}

void MasterTest::add_timestamp_servers() {
  const size_t old_count = cluster_->get_tservers().size();
  add_tservers(3);
  for (size_t index = 0; index < old_count; ++index) {
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  }
  NYALA_CHECK(wait_until_healthy());
  for (size_t index = 0; index < cluster_->get_tservers().size(); ++index) {
    set_server_mode(get_tserver(index),
                    index < old_count ? pb::SERVER_MODE_ACTIVE : pb::SERVER_MODE_MAINTENANCE);
  }
  NYALA_CHECK(wait_until_healthy());
}

std::vector<SimulatedNode*> MasterTest::list_timestamp_voters() {
  std::vector<SimulatedNode*> nodes;
  const pb::GetClusterStatusResponse status = get_status();
  for (const pb::Member& member : status.timestamp_tablet().members()) {
    if (member.is_learner()) continue;
    nodes.push_back(&*std::ranges::find(cluster_->get_tservers(), member.address(),
                                        &SimulatedNode::get_address));
  }
  return nodes;
}

pb::TableChange MasterTest::make_create_table(const std::string& name, uint32_t bucket_count) {
  pb::TableChange change;
  change.set_table_name(name);
  change.mutable_create_table()->set_schema(
      encode_schema({.columns = {{ColumnId{1}, "key", {}, false}}, .key_columns = {ColumnId{1}}}));
  change.mutable_create_table()->mutable_partition_schema()->set_bucket_count(bucket_count);
  return change;
}

pb::RangeBounds MasterTest::make_range(int64_t lower, int64_t upper) {
  pb::RangeBounds bounds;
  append_key_column(*bounds.mutable_lower(), lower);
  append_key_column(*bounds.mutable_upper(), upper);
  return bounds;
}

Result<pb::DdlEntry> MasterTest::change_table(const pb::TableChange& change, Duration timeout) {
  pb::ChangeCatalogRequest request;
  request.set_request_id(++last_request_id_);
  *request.add_changes() = change;
  ASSIGN_OR_RETURN(const auto response, run_call(kChangeCatalogMethod, request, timeout));
  return response.entry();
}

Result<pb::GetTableResponse> MasterTest::get_table(const std::string& name, Duration wait) {
  pb::GetTableRequest request;
  request.set_name(name);
  request.set_wait_ms(wait / 1ms);
  return run_call(kGetTableMethod, request, wait + 60s);
}

TableHandle MasterTest::open_table(const std::string& name) {
  return check_ok(wait_for_result<Result<TableHandle>>(
      [&](auto on_result) { client_->open_table(name, on_result); }));
}

TableHandle MasterTest::create_table(const std::string& name, uint32_t bucket_count) {
  check_ok(change_table(make_create_table(name, bucket_count)));
  NYALA_CHECK(check_ok(get_table(name, 60s)).is_ready());
  return open_table(name);
}

Result<Timestamp> MasterTest::insert_rows(const TableHandle& table, int64_t first_key,
                                          int64_t key_count) {
  WriteBatch batch{.rows = {.columns = {Column({})}}};
  for (int64_t key = first_key; key < first_key + key_count; ++key) {
    batch.rows.columns[0].append_int64(key);
    ++batch.rows.row_count;
  }
  const auto result = wait_for_result<WriteResult>([&](auto on_result) {
    const auto submitted =
        client_->create_session()->submit_write(table, {&batch, 1}, {}, on_result);
    if (!submitted) on_result({.error = submitted.error()});
  });
  if (result.error) return std::unexpected(*result.error);
  return result.max_commit_timestamp;
}

Result<int64_t> MasterTest::count_rows(const TableHandle& table, const ScanOptions& options) {
  const ScanPlan plan{.aggregates = {{AggregateKind::kCount}}, .is_aggregation = true};
  ASSIGN_OR_RETURN(const ScanResult result,
                   wait_for_result<Result<ScanResult>>([&](auto on_result) {
                     client_->collect_rows(table, plan, options, on_result);
                   }));
  return result.batches.at(0).columns[0].get_int64(0);
}

}  // namespace nyala
