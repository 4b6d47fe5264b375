#include "client/context.h"
#include "client/write/bulk_sender.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using client_internal::BulkSender;

constexpr ColumnId kTextColumn{3};

CreateTable make_text_table(uint32_t bucket_count) {
  CreateTable definition = make_count_table(bucket_count);
  definition.schema.columns.push_back({kTextColumn, "text", {TypeKind::kBinary}});
  return definition;
}

WriteBatch make_assignments(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec.assignments[0].update_action = UpdateAction::kSet;
  return batch;
}

class BulkLoadTest : public ClientTest {
 protected:
  void start_load(CreateTable definition) {
    start_cluster(std::move(definition));
    context_.emplace(cluster_->create_client_environment("loader"), client_options_);
    sender_.emplace(*context_, table_, context_->writes.create_session({}));
  }

  Result<void> add_rows(const WriteBatch& batch) {
    do {
      wait_until([&] { return sender_->has_capacity() || sender_->get_failure(); });
      if (sender_->get_failure()) return std::unexpected(*sender_->get_failure());
    } while (!sender_->update_routes());
    return sender_->add_rows(EncodedBatch(batch, batch.spec));
  }

  /// Increments, each with incompressible bytes.
  WriteBatch make_large_rows(int64_t first_key, int64_t end_key, size_t size_bytes = 1000) {
    WriteBatch batch = make_increments(first_key, end_key);
    batch.spec.assignments.push_back({kTextColumn});
    Column& column = batch.rows.columns.emplace_back(Type{TypeKind::kBinary});
    for (int64_t key = first_key; key < end_key; ++key) {
      std::string bytes;
      while (bytes.size() < size_bytes)
        ByteWriter(bytes).write_fixed(get_simulation().get_random().draw_uint64());
      column.append_bytes(bytes);
    }
    return batch;
  }

  void finish_load() {
    sender_->flush_rows();
    wait_until([&] { return sender_->is_idle() || sender_->get_failure(); });
  }

  void expect_counts(const Counts& expected) {
    ASSERT_FALSE(sender_->get_failure()) << sender_->get_failure()->message;
    EXPECT_TRUE(check_ok(read_counts()) == expected);
  }

  std::optional<client_internal::Context> context_;
  std::optional<BulkSender> sender_;
};

TEST_F(BulkLoadTest, leaves_the_queues_short_for_small_writes) {
  constexpr int64_t kRowCount = 40'000;
  start_load(make_text_table(6));
  for (SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_bandwidth(node.get_host_name(), /*bytes_per_second=*/100e6);
  }
  for (int count = 0; count < 100; ++count) increment_rows(-20, 0);
  const MonotonicTime load_start_time = get_time();
  std::vector<Duration> latencies;
  check_ok(add_rows(make_large_rows(0, kRowCount)));
  sender_->flush_rows();
  while (!sender_->is_idle() && !sender_->get_failure()) {
    const MonotonicTime start_time = get_time();
    increment_rows(-20, 0);
    latencies.push_back(get_time() - start_time);
  }
  std::ranges::sort(latencies);
  // The links need 0.3 s for the load, and an entry takes 3 ms on each.
  EXPECT_LT(latencies[latencies.size() / 2], 25ms);
  EXPECT_LT(get_time() - load_start_time, 1s);
  EXPECT_EQ(sender_->get_acknowledged_row_count(), kRowCount);
}

TEST_F(BulkLoadTest, sends_nothing_until_an_entry_is_full) {
  start_load(make_text_table(6));
  for (int64_t key = 0; key < 1000; key += 10) check_ok(add_rows(make_large_rows(key, key + 10)));
  get_simulation().run_for(1s);
  EXPECT_EQ(context_->statistics.call_count, 0);
  // Larger than an entry.
  check_ok(add_rows(make_large_rows(1000, 1001, 400'000)));
  wait_until([&] { return sender_->get_acknowledged_row_count() > 100; });
  finish_load();
  EXPECT_EQ(sender_->get_acknowledged_row_count(), 1001);
  expect_counts(make_counts(0, 1001, 1));
}

TEST_F(BulkLoadTest, stays_within_its_memory_limit_behind_a_slow_server) {
  client_options_.max_buffered_write_bytes = 12 << 20;
  start_load(make_text_table(8));
  check_ok(add_rows(make_large_rows(0, 4000)));
  finish_load();
  SimulatedNode& slow_node = find_leader(0);
  slow_node.get_machine().set_executor_delay(200ms);
  int64_t end_key = 4000;
  size_t max_buffered_bytes = 0;
  for (; end_key < 60'000; end_key += 100) {
    check_ok(add_rows(make_large_rows(end_key, end_key + 100)));
    max_buffered_bytes = std::max(max_buffered_bytes, sender_->get_buffered_bytes());
  }
  // One batch can open an entry of each tablet.
  EXPECT_LE(max_buffered_bytes, (12 << 20) + 8 * (256 << 10));
  slow_node.get_machine().set_executor_delay(0s);
  finish_load();
  expect_counts(make_counts(0, end_key, 1));
}

TEST_F(BulkLoadTest, loads_the_other_servers_while_one_does_not_answer) {
  start_load(make_text_table(8));
  check_ok(add_rows(make_large_rows(0, 100)));
  finish_load();
  const SimulatedNode& leader = find_leader(0);
  // A find_leader for each tablet would be enough reads to activate the governor.
  const size_t led_count = std::ranges::count_if(
      client_->get_current_routes(table_)->tablets,
      [&](const TabletRoute& tablet) { return tablet.replicas[0] == leader.get_address(); });
  get_simulation().set_link_blocked("loader", leader.get_host_name(), true);
  for (int64_t key = 100; key < 24'100; key += 100)
    check_ok(add_rows(make_large_rows(key, key + 100)));
  sender_->flush_rows();
  get_simulation().run_for(200ms);
  EXPECT_NEAR(sender_->get_acknowledged_row_count(), 3000 * (8 - led_count), 600);
  get_simulation().unblock_links();
  finish_load();
  expect_counts(make_counts(0, 24'100, 1));
}

TEST_F(BulkLoadTest, keeps_the_order_of_each_key_across_failovers_and_splits) {
  client_options_.max_tablet_write_bytes = 1000;
  start_load(make_count_table(2));
  constexpr int64_t kKeyCount = 500;
  for (int round = 0; round < 200; ++round) {
    // Each assignment resets the counts, so a write that is late, lost or repeated changes them.
    const int64_t first_key = round / 10 * kKeyCount;
    check_ok(add_rows(round % 10 == 3 ? make_assignments(first_key, first_key + kKeyCount)
                                      : make_increments(first_key, first_key + kKeyCount)));
    get_simulation().run_for(round % 10 == 5 ? 200ms : 1ms);
    if (round == 41 || round == 122) client_->set_tablet_count("counts", round / 10, [](auto) {});
    SimulatedNode& node = cluster_->get_tservers()[round / 50];
    if (round % 50 == 2) node.get_machine().kill_process();
    if (round % 50 == 27) check_ok(node.start_server());
  }
  finish_load();
  EXPECT_GT(context_->router.get_division_count(), 0);
  expect_counts(make_counts(0, 20 * kKeyCount, 7));
}

TEST_F(BulkLoadTest, fails_for_a_refused_row) {
  start_load(make_count_table(2));
  WriteBatch batch = make_assignments(0, 10);
  batch.spec.kind = OperationKind::kInsert;
  check_ok(add_rows(batch));
  check_ok(add_rows(batch));
  finish_load();
  ASSERT_TRUE(sender_->get_failure());
  EXPECT_EQ(sender_->get_failure()->message, "the table refused a row: outcome=duplicate_key");
}

// The follower's link carries a fifth of what the majority could commit.
TEST_F(BulkLoadTest, does_not_push_a_healthy_follower_behind_the_log) {
  constexpr double kWalBytes = 64 << 20;
  cluster_options_.tserver_count = 3;
  cluster_options_.replication.wal_target_bytes = kWalBytes;
  cluster_options_.replication.max_segment_bytes = kWalBytes / 16;
  start_load(make_text_table(1));
  SimulatedNode& leader = find_leader(0);
  SimulatedNode& follower = cluster_->get_tservers()[&leader == &cluster_->get_tservers()[0]];
  get_simulation().set_bandwidth("loader", 100e6);
  get_simulation().set_bandwidth(follower.get_host_name(), 20e6);
  double max_lag_bytes = 0;
  for (int64_t key = 0; key < 20'000; key += 100) {
    check_ok(add_rows(make_large_rows(key % 1000, key % 1000 + 100, 10'000)));
    max_lag_bytes =
        std::max(max_lag_bytes, leader.get_metric("nyala_wal_written_bytes_total") -
                                    follower.get_metric("nyala_wal_written_bytes_total"));
  }
  finish_load();
  EXPECT_LT(max_lag_bytes, kWalBytes / 2);
  expect_counts(make_counts(0, 1000, 20));
}

}  // namespace
}  // namespace nyala
