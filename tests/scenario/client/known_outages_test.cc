// Open bugs that delay or fail requests. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "protocol/cluster_admin_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class KnownOutageTest : public ClientTest {
 protected:
  KnownOutageTest() { cluster_options_.tserver_count = 3; }

  void set_disks_full(bool is_full) {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(is_full);
  }

  void set_executor_delays(Duration delay) {
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_executor_delay(delay);
  }

  void set_server_mode(const SimulatedNode& node, pb::ServerMode mode) {
    pb::SetServerModeRequest request;
    request.set_address(node.get_address());
    request.set_mode(mode);
    client_->get_master_client().send_call(kSetServerModeMethod, request, 1min,
                                           [](const auto& response) { check_ok(response); });
  }

  /// The client does not learn of it.
  void start_split(uint32_t tablet_count) {
    pb::TableChange change;
    change.set_set_tablet_count(tablet_count);
    start_table_change(change);
  }

  void kill_masters() {
    for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
  }

  std::optional<ErrorCode> get_read_error() { return get_error_code(read_counts()); }
};

// journal/bugs/fixed/replication/moved-tablet-is-unreachable-without-masters.md
TEST_F(KnownOutageTest, known_bug_a_tablet_on_unknown_servers_is_unreachable_without_the_masters) {
  start_cluster(make_count_table(1));
  increment_rows(0, 10);
  for (size_t count = 0; count < 3; ++count) cluster_->add_tserver();
  get_simulation().run_for(5s);
  for (size_t index = 0; index < 3; ++index) {
    SimulatedNode& node = cluster_->get_tservers()[index];
    set_server_mode(node, pb::SERVER_MODE_DECOMMISSIONING);
    get_simulation().run_for(1min);
    ASSERT_EQ(node.get_metric("nyala_tablet_replicas"), 0);
    node.get_machine().kill_process();
  }
  kill_masters();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_read_error(), std::nullopt), "get_read_error");
  for (SimulatedNode& master : cluster_->get_masters()) check_ok(master.start_server());
  EXPECT_EQ(read_counts(), make_counts(0, 10, 1));
}

// journal/bugs/fixed/replication/moved-tablet-is-unreachable-without-masters.md
TEST_F(KnownOutageTest, known_bug_successors_of_a_deleted_parent_need_the_masters) {
  start_cluster(make_count_table(1));
  increment_rows(0, 10);
  start_split(2);
  get_simulation().run_for(cluster_options_.master.split_tablet_retention + 1min);
  kill_masters();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_read_error(), std::nullopt), "get_read_error");
  for (SimulatedNode& master : cluster_->get_masters()) check_ok(master.start_server());
  EXPECT_EQ(read_counts(), make_counts(0, 10, 1));
}

// journal/bugs/fixed/disk-space/write-awaiting-space-blocks-scans-and-drop.md
TEST_F(KnownOutageTest, known_bug_an_entry_that_no_replica_can_store_blocks_reads) {
  client_options_.max_tablet_write_bytes = 16 << 20;
  start_cluster(make_count_table(1));
  increment_rows(0, 10);
  // The disks fill between the check of their free space and the allocation of a WAL segment.
  // One delayed task precedes the check.
  set_executor_delays(200ms);
  const WriteBatch batch = make_increments(0, 300'000);
  check_ok(session_->submit_write(table_, {&batch, 1}, {}, [](const WriteResult&) {}));
  get_simulation().run_for(300ms);
  set_disks_full(true);
  set_executor_delays(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_read_error(), std::nullopt), "get_read_error");
  set_disks_full(false);
  EXPECT_EQ(get_read_error(), std::nullopt);
}

// journal/bugs/open/limits-of-splits.md
TEST_F(KnownOutageTest, known_bug_disks_that_fill_during_a_split_stop_its_tablet) {
  start_cluster(make_count_table(1));
  increment_rows(0, 10);
  const SimulatedNode& node = cluster_->get_tservers()[0];
  const double flush_count = node.get_metric("nyala_storage_flushes_total");
  start_split(2);
  // The first flush prepares the split. The second follows the closure of the parent.
  wait_until([&] { return node.get_metric("nyala_storage_flushes_total") >= flush_count + 2; });
  set_disks_full(true);
  get_simulation().run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_read_error(), std::nullopt), "get_read_error");
  set_disks_full(false);
  EXPECT_EQ(read_counts(), make_counts(0, 10, 1));
}

// journal/bugs/fixed/splits/linked-files-count-twice.md
TEST_F(KnownOutageTest, linked_files_count_once) {
  start_cluster(make_count_table(1));
  increment_rows(0, 20'000);
  const auto fetch_table_bytes = [&] {
    return check_ok(run_operation<std::vector<TableSummary>>(
                        [&](auto on_result) { client_->list_tables(on_result); }))
        .at(0)
        .disk_bytes;
  };
  start_split(8);
  uint64_t max_bytes = 0;
  for (size_t count = 0; count < 20; ++count, get_simulation().run_for(1s))
    max_bytes = std::max(max_bytes, fetch_table_bytes());
  get_simulation().run_for(30min);
  const uint64_t final_bytes = fetch_table_bytes();
  ASSERT_GT(final_bytes, 0);
  // Each of the three generations of successors rewrites the rows, and the history keeps them all.
  EXPECT_LT(max_bytes, 5 * final_bytes);
}

// journal/bugs/fixed/producers/file-errors-lose-removed-records.md
TEST_F(KnownOutageTest,
       known_bug_a_resend_is_unknown_after_a_truncation_and_restart_on_full_disks) {
  start_cluster(make_count_table(1));
  const auto send_rows = [&] {
    restart_client();
    session_ = client_->create_session({1});
    return write_batches({make_increments(0, 1)}, {.sequence = 1}).outcomes.at(0);
  };
  ASSERT_EQ(send_rows(), RowOutcome::kInserted);
  set_disks_full(true);
  get_simulation().run_for(2s);
  start_table_change(make_truncation());
  get_simulation().run_for(20s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  set_disks_full(false);
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  get_simulation().run_for(10s);
  ASSERT_EQ(read_counts(), Counts{});
  const RowOutcome outcome = send_rows();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, RowOutcome::kUnknown), "outcome");
  EXPECT_EQ(read_counts(), Counts{});
}

// journal/bugs/open/write-times-out-during-moves.md
TEST_F(KnownOutageTest, known_bug_a_write_times_out_during_moves_across_a_broken_link) {
  cluster_options_.tserver_count = 4;
  cluster_options_.simulation.max_network_delay = 70ms;
  cluster_options_.simulation.max_disk_delay = 70ms;
  start_cluster(make_count_table(1));
  session_ = client_->create_session({1});
  size_t failure_count = 0;
  const auto write_for = [&](Duration duration) {
    const WriteBatch batch = make_increments(0, 20);
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      check_ok(session_->submit_write(
          table_, {&batch, 1}, {.timeout = 2s},
          [&](const WriteResult& result) { failure_count += result.error.has_value(); }));
      get_simulation().run_for(50ms);
    }
  };
  write_for(10s);
  ASSERT_EQ(failure_count, 0);
  // The delay depends on the order of the moves and the link's failure, so there are many trials.
  for (size_t trial = 0; trial < 200 && failure_count == 0; ++trial) {
    const SimulatedNode& leader = find_leader(0);
    const SimulatedNode& other = cluster_->get_tservers()[trial % 4];
    if (&other == &leader) continue;
    get_simulation().set_link_blocked(leader.get_host_name(), other.get_host_name(), true);
    get_simulation().set_link_blocked(other.get_host_name(), leader.get_host_name(), true);
    set_server_mode(leader, pb::SERVER_MODE_DECOMMISSIONING);
    write_for(5s);
    set_server_mode(leader, pb::SERVER_MODE_ACTIVE);
    get_simulation().unblock_links();
    write_for(5s);
  }
  wait_until([&] { return session_->get_unfinished_count() == 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

}  // namespace
}  // namespace nyala
