// Loads whose rows become attached files, and each way in which they return to ordinary writes.
#include "client/context.h"
#include "client/write/bulk_sender.h"
#include "common/version_gate.h"
#include "exec/expression_builder.h"
#include "protocol/load_protocol.h"
#include "scenario/client/client_fixture.h"
#include "storage/load/operation_packing.h"

namespace nyala {
namespace {

using client_internal::BulkSender;
using client_internal::Context;

WriteBatch make_deletions(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec = {.kind = OperationKind::kDelete};
  batch.rows.columns.pop_back();
  return batch;
}

/// Every row is an increment, so one that applies twice has another count.
class LoadFileTest : public ClientTest {
 protected:
  struct Loader {
    Loader(Environment& environment, const ClientOptions& options, TableHandle table,
           size_t max_file_bytes)
        : context(environment, options),
          sender(std::in_place, context, std::move(table), context.writes.create_session({}),
                 max_file_bytes) {}

    Context context;
    std::optional<BulkSender> sender;
  };

  LoadFileTest() {
    cluster_options_.tserver_count = 3;
    cluster_options_.tserver.min_load_file_bytes = 2000;
    client_options_.max_tablet_write_bytes = 1000;
  }

  Loader& start_loader(size_t max_file_bytes = 1 << 20) {
    Environment& environment =
        cluster_->create_client_environment(fmt::format("loader{}", loaders_.size()));
    environment.get_version_gate().observe_cluster_version(
        environment_->get_version_gate().get_cluster_version());
    return loaders_.emplace_back(environment, client_options_, table_, max_file_bytes);
  }

  void load_rows(Loader& loader, const WriteBatch& batch) {
    BulkSender& sender = *loader.sender;
    do {
      wait_until([&] { return sender.has_capacity() || sender.get_failure(); });
    } while (!sender.get_failure() && !sender.update_routes());
    check_ok(sender.add_rows(EncodedBatch(batch, batch.spec)));
  }

  void finish_load(Loader& loader) {
    loader.sender->flush_rows();
    wait_until([&] { return loader.sender->is_idle() || loader.sender->get_failure(); });
    ASSERT_FALSE(loader.sender->get_failure()) << loader.sender->get_failure()->message;
  }

  void run_load(const WriteBatch& batch) {
    Loader& loader = start_loader();
    load_rows(loader, batch);
    finish_load(loader);
  }

  double sum_metric(const std::string& name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  }
  double count_attached_rows() { return sum_metric("nyala_load_attached_rows_total"); }

  SimulatedNode& find_follower() {
    auto& nodes = cluster_->get_tservers();
    return nodes[&find_leader(0) == &nodes[0] ? 1 : 0];
  }

  void expect_counts(const Counts& expected) {
    EXPECT_TRUE(check_ok(read_counts()) == expected);
    EXPECT_TRUE(check_ok(read_counts({.replica_preference = ReplicaPreference::kFollower})) ==
                expected);
  }

  std::list<Loader> loaders_;
};

TEST_F(LoadFileTest, attaches_one_file_for_several_loaders_without_logging_rows) {
  start_cluster(make_count_table(1));
  const Snapshot earlier = get_latest_snapshot();
  const double wal_bytes = sum_metric("nyala_wal_written_bytes_total");
  for (int64_t part = 0; part < 3; ++part)
    load_rows(start_loader(), make_increments(part * 50'000, (part + 1) * 50'000));
  get_simulation().run_for(500ms);
  EXPECT_TRUE(check_ok(read_counts()).empty());
  // The last entries of all loaders then arrive before the first loader seals the file.
  for (const SimulatedNode& node : cluster_->get_tservers())
    get_simulation().set_send_delay(node.get_host_name(), 5ms, 1);
  for (Loader& loader : loaders_) loader.sender->flush_rows();
  for (Loader& loader : loaders_) finish_load(loader);

  expect_counts(make_counts(0, 150'000, 1));
  EXPECT_TRUE(check_ok(read_counts({.snapshot = earlier})).empty());
  EXPECT_GT(count_attached_rows(), 149'000);
  EXPECT_EQ(loaders_.front().sender->get_acknowledged_row_count(), 50'000);
  // A row has 11 bytes, and each of the three replicas would log it.
  EXPECT_LT(sum_metric("nyala_wal_written_bytes_total") - wal_bytes, 150'000 * 3 * 4);
  // The last entry of the slowest loader can miss the build.
  const Timestamp commit_timestamp =
      std::ranges::min(loaders_ | std::views::transform([](const Loader& loader) {
                         return loader.sender->get_max_commit_timestamp();
                       }));
  EXPECT_TRUE(check_ok(read_counts({.snapshot = Snapshot{commit_timestamp - 1}})).empty());
  EXPECT_EQ(check_ok(read_counts({.snapshot = Snapshot{commit_timestamp}})).size(),
            count_attached_rows());
  increment_rows(0, 150'000 / 10);
  EXPECT_EQ(check_ok(read_counts()).at(0), 2);
}

TEST_F(LoadFileTest, views_get_attached_rows_by_steps_and_by_catch_ups) {
  client_options_.views.min_row_count = 0;
  start_cluster(make_count_table(2));
  const Expression key = make_column_reference(table_->schema.columns[0]);
  int64_t row_count = 0;
  const auto check_scans = [&] {
    const ScanResult totals = check_ok(
        collect_rows({.aggregates = {{}, {AggregateKind::kMax, key}}, .is_aggregation = true}));
    EXPECT_EQ(totals.batches.at(0).columns[0].get_int64(0), row_count);
    EXPECT_EQ(totals.batches.at(0).columns[1].get_int64(0), row_count - 1);
    const ScanResult last_row =
        check_ok(collect_rows({.projections = {key}, .sort_keys = {{0, true}}, .limit = 1}));
    EXPECT_EQ(last_row.batches.at(0).columns[0].get_int64(0), row_count - 1);
  };
  increment_rows(0, row_count = 10);
  // With the second limit, each file makes its step a gap.
  for (const uint64_t max_step_row_count : {100'000, 8}) {
    client_options_.views.max_step_row_count = max_step_row_count;
    restart_client();
    for (int scan = 0; scan < 10; ++scan) check_scans();
    const uint64_t hit_count = client_->get_statistics().view_hit_count;
    const double attached_row_count = count_attached_rows();
    for (int load = 0; load < 3; ++load) {
      run_load(make_increments(row_count, row_count + 2000));
      row_count += 2000;
      check_scans();
    }
    EXPECT_GT(count_attached_rows() - attached_row_count, 3000);
    EXPECT_EQ(client_->get_statistics().view_hit_count - hit_count, 6);
    EXPECT_EQ(client_->get_statistics().view_build_count, 2);
  }
}

TEST_F(LoadFileTest, seals_builds_when_the_client_needs_its_memory) {
  start_cluster(make_count_table(2));
  Loader& loader = start_loader(/*max_file_bytes=*/20'000);
  const MonotonicTime start_time = get_time();
  for (int64_t key = 0; key < 100'000; key += 500) {
    load_rows(loader, make_increments(key, key + 500));
    get_simulation().run_for(1ms);
  }
  EXPECT_GT(loader.sender->get_acknowledged_row_count(), 50'000);
  EXPECT_LT(get_time() - start_time, 2s);
  finish_load(loader);
  expect_counts(make_counts(0, 100'000, 1));
  EXPECT_GT(count_attached_rows(), 95'000);
}

TEST_F(LoadFileTest, writes_rows_if_a_key_exists_or_repeats) {
  start_cluster(make_count_table(1));
  increment_rows(700, 701);
  run_load(make_increments(0, 1000));
  Loader& loader = start_loader();
  load_rows(loader, make_increments(1000, 2000));
  load_rows(loader, make_increments(1999, 3000));
  finish_load(loader);
  Counts expected = make_counts(0, 3000, 1);
  expected[700] = expected[1999] = 2;
  expect_counts(expected);
  EXPECT_EQ(count_attached_rows(), 0);
  EXPECT_EQ(sum_metric("nyala_load_returned_rows_total"), 3001);
}

TEST_F(LoadFileTest, inserts_the_rows_of_a_file_that_has_a_deleted_key) {
  start_cluster(make_count_table(1));
  increment_rows(0, 100);
  ASSERT_FALSE(write_batches({make_deletions(0, 1)}).error);
  Loader& loader = start_loader();
  load_rows(loader, make_increments(0, 1));
  load_rows(loader, make_increments(100, 1000));
  finish_load(loader);
  expect_counts(make_counts(0, 1000, 1));
  EXPECT_EQ(count_attached_rows(), 901);
  EXPECT_EQ(sum_metric("nyala_storage_attached_bytes_total"), 0);
}

TEST_F(LoadFileTest, copies_the_file_of_an_entry_that_no_flush_covers) {
  cluster_options_.tserver.maintenance.poll_interval = 1h;
  start_cluster(make_count_table(1));
  run_load(make_increments(0, 1000));
  SimulatedNode& follower = find_follower();
  follower.get_machine().kill_process();
  follower.get_machine().restore_disk(nullptr);
  check_ok(follower.start_server());
  wait_until([&] { return follower.get_metric("nyala_storage_attached_bytes_total") != 0; });
  get_simulation().run_for(1s);
  find_leader(0).get_machine().kill_process();
  expect_counts(make_counts(0, 1000, 1));
}

// Each member stops at each phase: collecting, building, copying, committing and answering.
TEST_F(LoadFileTest, applies_each_row_once_whenever_a_member_loses_power) {
  start_cluster(make_count_table(1));
  int64_t end_key = 0;
  for (Duration delay = 0s; delay < 40ms; delay += 1ms) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      Loader& loader = start_loader();
      load_rows(loader, make_increments(end_key, end_key + 1000));
      end_key += 1000;
      loader.sender->flush_rows();
      get_simulation().run_for(delay);
      node.get_machine().cut_power();
      finish_load(loader);
      check_ok(node.start_server());
      get_simulation().run_for(4s);
    }
  }
  expect_counts(make_counts(0, end_key, 1));
  EXPECT_GT(sum_metric("nyala_storage_attached_bytes_total"), 0);
  EXPECT_EQ(sum_metric("nyala_copy_sent_bytes_total"), 0);
}

TEST_F(LoadFileTest, attaches_each_row_at_its_first_attempt_on_slow_links_while_leaders_move) {
  cluster_options_.tserver_count = 6;
  client_options_.max_tablet_write_bytes = 16'000;
  start_cluster(make_count_table(12));
  constexpr int64_t kLoaderCount = 6;
  constexpr int64_t kBatchRowCount = 4000;
  for (int64_t index = 0; index < kLoaderCount; ++index) start_loader(/*max_file_bytes=*/300'000);
  auto& nodes = cluster_->get_tservers();
  for (SimulatedNode& node : nodes) get_simulation().set_bandwidth(node.get_host_name(), 1e6);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  Counts expected;
  int64_t end_key = 0;
  int64_t round_count = 0;
  const auto move_leaders = [&] {
    SimulatedMachine& machine = nodes[round_count++ % nodes.size()].get_machine();
    machine.set_paused(true);
    get_simulation().schedule_task(400ms, [&machine] { machine.set_paused(false); });
    increment_rows(-100, 0);
    get_simulation().run_for(400ms);
  };
  while (round_count < 20) {
    for (Loader& loader : loaders_) {
      // Random counts do not compress.
      WriteBatch batch = make_increments(end_key, end_key + kBatchRowCount);
      batch.rows.columns[1] = Column({});
      for (int64_t& count : batch.rows.columns[1].extend_int64(kBatchRowCount)) {
        count = static_cast<int64_t>(get_simulation().get_random().draw_uint64() >> 1);
        expected.emplace_hint(expected.end(), end_key++, count);
      }
      load_rows(loader, batch);
    }
    move_leaders();
  }
  // Until the flush, which may log the last entry of each tablet, every row is in a file.
  get_simulation().run_for(1min);
  uint64_t acknowledged_count = 0;
  for (Loader& loader : loaders_) acknowledged_count += loader.sender->get_acknowledged_row_count();
  EXPECT_EQ(count_attached_rows(), acknowledged_count);
  EXPECT_GT(acknowledged_count, end_key - kLoaderCount * 12 * 1000);
  for (Loader& loader : loaders_) finish_load(loader);

  EXPECT_GT(sum_metric("nyala_raft_elections_won_total") - election_count, 30);
  EXPECT_EQ(sum_metric("nyala_load_returned_rows_total"), 0);
  for (SimulatedNode& node : nodes) get_simulation().set_bandwidth(node.get_host_name(), 0);
  expected.merge(make_counts(-100, 0, round_count));
  expect_counts(expected);
}

TEST_F(LoadFileTest, leaves_the_builds_of_a_slow_server_to_the_other_members) {
  constexpr int64_t kRowCount = 600'000;
  constexpr Duration kSlowTaskDuration = 500ms;
  cluster_options_.tserver.min_load_file_bytes = 100;
  cluster_options_.tserver.storage.rows_per_block = 256;
  cluster_options_.tserver.storage.max_rowset_row_count = 2048;
  client_options_.max_tablet_write_bytes = 2000;
  start_cluster(make_count_table(90));
  SimulatedNode& slow_node = cluster_->get_tservers()[0];
  slow_node.get_machine().set_executor_delay(kSlowTaskDuration);
  start_loader();
  start_loader();
  const MonotonicTime start_time = get_time();
  for (int64_t key = 0; key < kRowCount; key += 10'000) {
    load_rows(key % 20'000 == 0 ? loaders_.front() : loaders_.back(),
              make_increments(key, key + 10'000));
    get_simulation().run_for(200ms);
  }
  for (Loader& loader : loaders_) loader.sender->flush_rows();
  for (Loader& loader : loaders_) finish_load(loader);

  EXPECT_GT(slow_node.get_metric("nyala_load_moved_tablets_total"), 15);
  EXPECT_LT(slow_node.get_metric("nyala_load_attached_rows_total"), kRowCount / 10);
  // The flush may log the last entry of each tablet and loader.
  EXPECT_GT(count_attached_rows(), kRowCount - 90 * 2 * 200);
  EXPECT_LT(get_time() - start_time, 30s);
  slow_node.get_machine().set_executor_delay(0s);
  expect_counts(make_counts(0, kRowCount, 1));
}

TEST_F(LoadFileTest, repeats_ambiguous_writes_after_a_delay_beyond_the_retry_window) {
  start_cluster(make_count_table(1));
  int64_t end_key = 0;
  for (const bool is_attached : {true, false}) {
    const std::string host_name = fmt::format("loader{}", loaders_.size());
    Loader& loader = start_loader();
    load_rows(loader, make_increments(end_key, end_key + 1000));
    end_key += 1000;
    get_simulation().run_for(100ms);
    loader.sender->flush_rows();
    get_simulation().run_for(3ms);
    get_simulation().get_machine(host_name).set_paused(true);
    if (is_attached) {
      for (SimulatedNode& node : cluster_->get_tservers())
        get_simulation().set_link_blocked(node.get_host_name(), host_name, true);
      get_simulation().run_for(1s);
    } else {
      for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
      for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
    }
    EXPECT_EQ(count_attached_rows(), is_attached ? 1000 : 0);
    get_simulation().reset_connections(host_name);
    get_simulation().unblock_links();
    get_simulation().run_for(3 * kRetryWindow);
    get_simulation().get_machine(host_name).set_paused(false);
    finish_load(loader);
    EXPECT_EQ(loader.sender->get_acknowledged_row_count(), 1000);
  }
  expect_counts(make_counts(0, end_key, 1));
}

TEST_F(LoadFileTest, attaches_builds_that_wait_for_longer_than_the_retry_window) {
  cluster_options_.tserver.min_load_file_bytes = 100;
  cluster_options_.tserver.storage.rows_per_block = 256;
  cluster_options_.tserver.storage.max_rowset_row_count = 256;
  start_cluster(make_count_table(1));
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(500ms);
  Loader& loader = start_loader();
  const MonotonicTime start_time = get_time();
  load_rows(loader, make_increments(0, 10'000));
  loader.sender->flush_rows();
  ASSERT_TRUE(get_simulation().run_until([&] { return loader.sender->is_idle(); }, 10min));
  EXPECT_GT(get_time() - start_time, kRetryWindow + 10s);
  EXPECT_GT(count_attached_rows(), 9700);
}

TEST_F(LoadFileTest, keeps_acknowledged_rows_through_a_power_loss_of_all_servers) {
  start_cluster(make_count_table(2));
  run_load(make_increments(0, 5000));
  ASSERT_EQ(count_attached_rows(), 5000);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  expect_counts(make_counts(0, 5000, 1));
  EXPECT_EQ(sum_metric("nyala_copy_sent_bytes_total"), 0);
}

TEST_F(LoadFileTest, writes_rows_while_a_member_is_down_or_full) {
  start_cluster(make_count_table(1));
  SimulatedNode& follower = find_follower();
  follower.get_machine().kill_process();
  run_load(make_increments(0, 1000));
  check_ok(follower.start_server());
  get_simulation().run_for(3s);
  follower.get_machine().set_disk_full(true);
  run_load(make_increments(1000, 2000));
  EXPECT_EQ(count_attached_rows(), 0);
  follower.get_machine().set_disk_full(false);
  get_simulation().run_for(10s);
  run_load(make_increments(2000, 3000));
  EXPECT_EQ(count_attached_rows(), 1000);
  expect_counts(make_counts(0, 3000, 1));
}

TEST_F(LoadFileTest, keeps_its_build_while_a_follower_is_paused_briefly) {
  start_cluster(make_count_table(1));
  Loader& loader = start_loader();
  load_rows(loader, make_increments(0, 1000));
  get_simulation().run_for(100ms);
  SimulatedMachine& follower = find_follower().get_machine();
  follower.set_paused(true);
  get_simulation().run_for(1200ms);
  load_rows(loader, make_increments(1000, 2000));
  loader.sender->flush_rows();
  get_simulation().run_for(500ms);
  follower.set_paused(false);
  finish_load(loader);
  EXPECT_EQ(count_attached_rows(), 2000);
}

TEST_F(LoadFileTest, omits_the_rows_of_a_loader_that_has_ended) {
  start_cluster(make_count_table(1));
  Loader& ended = start_loader();
  load_rows(ended, make_increments(0, 1000));
  Loader& remaining = start_loader();
  load_rows(remaining, make_increments(500, 1500));
  get_simulation().run_for(100ms);
  ended.sender.reset();
  finish_load(remaining);
  get_simulation().run_for(1min);
  expect_counts(make_counts(500, 1500, 1));
  EXPECT_EQ(count_attached_rows(), 1000);
}

TEST_F(LoadFileTest, continues_across_a_split_and_a_schema_change) {
  start_cluster(make_count_table(1));
  Loader& loader = start_loader(/*max_file_bytes=*/20'000);
  for (int64_t key = 0; key < 100'000; key += 500) {
    if (key == 10'000) client_->set_tablet_count("counts", 2, [](auto) {});
    if (key == 30'000) {
      pb::TableChange change;
      change.mutable_add_column()->set_name("added");
      change.mutable_add_column()->set_is_nullable(true);
      ByteWriter writer(*change.mutable_add_column()->mutable_type());
      write_type(writer, {TypeKind::kText});
      change_table(change);
    }
    load_rows(loader, make_increments(key, key + 500));
    get_simulation().run_for(100ms);
  }
  const double attached_count = count_attached_rows();
  finish_load(loader);
  EXPECT_GT(loader.context.router.get_division_count(), 0);
  EXPECT_GT(count_attached_rows(), attached_count);
  expect_counts(make_counts(0, 100'000, 1));
}

TEST_F(LoadFileTest, updates_views_and_cached_scans) {
  client_options_.views = {.min_row_count = 0};
  start_cluster(make_count_table(2));
  increment_rows(0, 200);
  const ScanPlan plan{.projections = {make_column_reference(table_->schema.columns[1])},
                      .aggregates = {{}},
                      .is_aggregation = true};
  const auto expect_groups = [&](const Counts& expected) {
    for (const bool allows_views : {true, true, true, true, true, false}) {
      Counts groups;
      const auto rows = check_ok(collect_rows(plan, {.allows_views = allows_views}));
      for (const ColumnBatch& batch : rows.batches) add_rows(groups, batch);
      EXPECT_EQ(groups, expected);
    }
  };
  expect_groups({{1, 200}});
  for (int64_t end_key = 2200; end_key < 8000; end_key += 2000) {
    const uint64_t hit_count = client_->get_statistics().view_hit_count;
    run_load(make_increments(end_key - 2000, end_key));
    expect_groups({{1, end_key}});
    EXPECT_GT(client_->get_statistics().view_hit_count, hit_count);
  }
  EXPECT_GT(count_attached_rows(), 5000);
}

TEST_F(LoadFileTest, rejects_a_write_that_understates_its_size_or_is_a_producers) {
  start_cluster(make_count_table(1));
  increment_rows(0, 1);
  const WriteBatch batch = make_increments(1, 1001);
  std::string rows;
  OperationEncoder(batch).append_run(rows,
                                     std::vector(std::from_range, std::views::iota(0U, 1000U)));
  const std::string operations = storage::pack_operations(rows);
  LoadRowsRequest request{.write = {.tablet_id = table_->tablets[0].id,
                                    .identity = {.client_id = {1}, .sequence = 1},
                                    .schema_version = table_->schema.version,
                                    .operations = SharedBytes(operations)},
                          .size_bytes = static_cast<uint32_t>(rows.size() / 2),
                          .row_count = 1000};
  RpcClient rpc_client(*environment_);
  const auto send_request = [&](RpcMethod method, const auto& message) {
    return run_operation<SharedBytes>([&](auto on_result) {
             rpc_client.send_call(find_leader(0).get_address(), method, encode_message(message),
                                  1min, on_result);
           })
        .and_then(decode_message<LoadResponse>);
  };
  const BuildId build_id = check_ok(send_request(kLoadRowsMethod, request)).build_id;
  const LoadResponse response =
      check_ok(send_request(kAwaitBuildMethod, BuildRequest{table_->tablets[0].id, build_id, {1}}));
  ASSERT_TRUE(response.failure);
  EXPECT_EQ(response.failure->error.code, ErrorCode::kInvalidArgument);

  request.write.identity.is_restartable = true;
  EXPECT_FALSE(send_request(kLoadRowsMethod, request));
}

TEST_F(LoadFileTest, writes_rows_before_cluster_version_7) {
  cluster_options_.cluster_version = kSupportedVersions.oldest;
  start_cluster(make_count_table(1));
  run_load(make_increments(0, 1000));
  // A client that is wrong about the version.
  Loader& loader = start_loader();
  loader.context.environment.get_version_gate().observe_cluster_version(kSupportedVersions.newest);
  load_rows(loader, make_increments(1000, 2000));
  finish_load(loader);
  expect_counts(make_counts(0, 2000, 1));
  EXPECT_EQ(count_attached_rows(), 0);
}

}  // namespace
}  // namespace nyala
