#include "scenario/tserver/tserver_fixture.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "common/data/partition.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_codec.h"
#include "exec/scan_merger.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

constexpr char kTableName[] = "counters";

Result<Totals> decode_totals(const ScanPlan& plan, const ScanResponse& response) {
  if (!response.errors.empty()) return std::unexpected(response.errors.front().error);
  ScanMerger merger(plan);
  RETURN_IF_ERROR(merger.add_partial_result(response.partial_result.get_view()));
  ASSIGN_OR_RETURN(const ColumnBatch rows, merger.take_result());
  return Totals{rows.columns[0].get_int64(0), static_cast<int64_t>(rows.columns[1].get_int128(0))};
}

}  // namespace

TabletServerTest::TabletServerTest() {
  spdlog::set_level(spdlog::level::warn);
  options_.tserver.storage.rows_per_block = 256;
  schema_ = {.columns = {{kKeyColumn, "key", {}, false},
                         {kCountColumn, "count"},
                         {kTextColumn, "text", {TypeKind::kText}}},
             .key_columns = {kKeyColumn}};
}

void TabletServerTest::start_cluster(uint32_t tablet_count, Duration history_window) {
  cluster_.emplace(options_);
  NYALA_CHECK(cluster_->wait_until_ready());
  Environment& environment = cluster_->create_client_environment("client");
  rpc_client_.emplace(environment);
  master_client_.emplace(environment, cluster_->get_master_addresses());
  pb::TableChange change;
  pb::CreateTable& create_table = *change.mutable_create_table();
  create_table.set_schema(encode_schema(schema_));
  create_table.mutable_partition_schema()->set_bucket_count(tablet_count);
  if (has_range_partition_) {
    create_table.mutable_partition_schema()->set_hash_column_count(1);
    create_table.mutable_partition_schema()->set_range_key_index(0);
    create_table.add_ranges();
  }
  create_table.set_history_window_ms(history_window / 1ms);
  change_table(std::move(change));
  find_leader();
}

void TabletServerTest::change_table(pb::TableChange change) {
  pb::ChangeCatalogRequest request;
  request.set_request_id(random_.draw_uint64());
  change.set_table_name(kTableName);
  *request.add_changes() = std::move(change);
  check_ok(master_client_->run_call(kChangeCatalogMethod, request, 60s));

  pb::GetTableRequest table_request;
  table_request.set_name(kTableName);
  table_request.set_wait_ms(30'000);
  const auto table = check_ok(master_client_->run_call(kGetTableMethod, table_request, 60s));
  NYALA_CHECK(table.is_ready());
  schema_ = check_ok(decode_schema(table.table().schema()));
  tablets_.clear();
  for (const pb::TabletLocation& tablet : table.tablets())
    tablets_.emplace_back(tablet.tablet_id());
}

bool TabletServerTest::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  return cluster_->get_simulation().run_until(is_done, timeout);
}

void TabletServerTest::set_isolated(const SimulatedNode& node, bool is_isolated) {
  Simulation& simulation = cluster_->get_simulation();
  for (const SimulatedNode& peer : cluster_->get_tservers()) {
    simulation.set_link_blocked(node.get_host_name(), peer.get_host_name(), is_isolated);
    simulation.set_link_blocked(peer.get_host_name(), node.get_host_name(), is_isolated);
  }
}

void TabletServerTest::restart_node(SimulatedNode& node) {
  node.get_machine().cut_power();
  check_ok(node.start_server());
}

double TabletServerTest::sum_metric(std::string_view name) {
  double sum = 0;
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    sum += node.get_metric(name);
  }
  return sum;
}

SimulatedNode& TabletServerTest::find_leader(size_t tablet_index) {
  for (int attempt = 0; attempt < 300; ++attempt) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (node.get_server() == nullptr) continue;
      const auto response = run_call<LatestSnapshotResponse>(
          node, kLatestSnapshotMethod, LatestSnapshotRequest{500ms, {tablets_[tablet_index]}});
      if (!response || response->confirmed_tablets.empty()) continue;
      latest_snapshot_ = response->server_clock;
      return node;
    }
    run_for(200ms);
  }
  fail_check("the tablet has a leader");
}

SimulatedNode& TabletServerTest::find_follower(size_t tablet_index) {
  auto& tservers = cluster_->get_tservers();
  return &find_leader(tablet_index) == &tservers[0] ? tservers[1] : tservers[0];
}

TabletWrite TabletServerTest::make_write(int64_t first_key, int64_t key_count, size_t text_bytes,
                                         size_t tablet_index) {
  WriteBatch batch{
      .spec = {.assignments = {{kCountColumn, UpdateAction::kIncrement}, {kTextColumn}}},
      .rows = {.columns = {Column({}), Column({}), Column({TypeKind::kText})}}};
  const PartitionSchema partition_schema{.bucket_count = static_cast<uint32_t>(tablets_.size())};
  std::string text(text_bytes, ' ');
  for (int64_t key = first_key; key < first_key + key_count; ++key) {
    std::string encoded_key;
    append_key_column(encoded_key, key);
    if (find_hash_position(partition_schema, schema_.get_key_types(), encoded_key)->bucket !=
        tablet_index)
      continue;
    for (char& character : text) character = static_cast<char>(1 + random_.draw_below(127));
    batch.rows.columns[0].append_int64(key);
    batch.rows.columns[1].append_int64(1);
    batch.rows.columns[2].append_bytes(text);
    ++batch.rows.row_count;
  }
  std::vector<uint32_t> row_indexes(batch.rows.row_count);
  std::ranges::iota(row_indexes, 0);
  std::string operations;
  OperationEncoder(batch).append_run(operations, row_indexes);
  ++last_sequence_;
  return {tablets_[tablet_index],
          {ClientId{1}, last_sequence_, last_sequence_, 0, latest_snapshot_},
          schema_.version,
          SharedBytes(std::move(operations))};
}

TabletWriteResult TabletServerTest::send_write(const SimulatedNode& node,
                                               const TabletWrite& write) {
  const WriteResponse response =
      check_ok(run_call<WriteResponse>(node, kWriteMethod, WriteRequest{kRequestTimeout, {write}}));
  return response.results.at(0);
}

TabletWriteResult TabletServerTest::deliver_write(const TabletWrite& write, size_t tablet_index) {
  for (int attempt = 0; attempt < 1000; ++attempt) {
    TabletWriteResult result = send_write(find_leader(tablet_index), write);
    if (!result.failure) return result;
    run_for(result.failure->retry_delay);
  }
  fail_check("the write is delivered");
}

Timestamp TabletServerTest::write_keys(int64_t first_key, int64_t key_count, size_t text_bytes) {
  Timestamp commit_timestamp;
  for (size_t index = 0; index < tablets_.size(); ++index) {
    find_leader(index);
    const auto result = deliver_write(make_write(first_key, key_count, text_bytes, index), index);
    NYALA_CHECK(result.status == WriteStatus::kApplied);
    commit_timestamp = std::max(commit_timestamp, result.commit_timestamp);
  }
  return commit_timestamp;
}

Expression TabletServerTest::make_column(ColumnId id) const {
  return make_column_reference(*schema_.find_column(id));
}

ScanPlan TabletServerTest::make_totals_plan() const {
  return {.aggregates = {{AggregateKind::kCount}, {AggregateKind::kSum, make_column(kCountColumn)}},
          .is_aggregation = true};
}

ScanRequest TabletServerTest::make_scan(const ScanPlan& plan, Timestamp timestamp) const {
  return {.timeout = kRequestTimeout,
          .snapshot_mode = timestamp ? SnapshotMode::kAtTimestamp : SnapshotMode::kLatest,
          .timestamp = timestamp,
          .schema_version = schema_.version,
          .plan = SharedBytes(encode_scan_plan(plan)),
          .tablets = tablets_};
}

Result<Totals> TabletServerTest::scan_totals(const SimulatedNode& node,
                                             const ScanRequest& request) {
  ASSIGN_OR_RETURN(const auto response, run_call<ScanResponse>(node, kScanMethod, request));
  return decode_totals(make_totals_plan(), response);
}

Result<Totals> TabletServerTest::scan_totals(const SimulatedNode& node, Timestamp timestamp) {
  return scan_totals(node, make_scan(make_totals_plan(), timestamp));
}

bool TabletServerTest::wait_until_replicas_agree(Timestamp timestamp) {
  const auto read_checksums = [&](const SimulatedNode& node) {
    const auto response = run_call<ChecksumResponse>(
        node, kChecksumMethod, ChecksumRequest{kRequestTimeout, timestamp, tablets_});
    return response ? response->checksums : std::vector<TabletChecksum>{};
  };
  for (int attempt = 0; attempt < 100; ++attempt) {
    const std::vector<TabletChecksum> expected = read_checksums(find_leader());
    const auto is_equal = [&](const SimulatedNode& node) {
      return node.get_server() == nullptr || read_checksums(node) == expected;
    };
    if (expected.size() == tablets_.size() &&
        std::ranges::all_of(cluster_->get_tservers(), is_equal)) {
      return true;
    }
    run_for(300ms);
  }
  return false;
}

}  // namespace nyala
