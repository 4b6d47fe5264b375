// Masters that are all restored from images older than the splits of a table.
#include "protocol/sequence_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class MissedSplitTest : public MasterTest {
 protected:
  void start_with_table() {
    start_cluster(1, 3);
    table_ = create_table("events", 1);
    check_ok(insert_rows(table_, 0, 100));
    run_for(5s);
  }

  void request_tablets(uint32_t tablet_count) {
    client_->set_tablet_count("events", tablet_count, [](const Result<void>&) {});
  }

  [[nodiscard]] bool wait_for_tablets(int tablet_count) {
    return wait_for_status([&](const pb::GetClusterStatusResponse& status) {
      return std::cmp_equal(status.health().tablet_count(), tablet_count);
    });
  }

  void recover_master(const std::shared_ptr<const DiskImage>& image) {
    get_master(0).get_machine().cut_power();
    cluster_->get_master_options().recovery_incarnation = 2;
    restart_with_disk(get_master(0), image);
    cluster_->get_master_options().recovery_incarnation.reset();
  }

  /// Uses a client without cached routes.
  void expect_row_count(int64_t row_count, int tablet_count) {
    ASSERT_TRUE(wait_for_tablets(tablet_count));
    // Longer than the retention of the parents.
    run_for(3min);
    ASSERT_TRUE(wait_until_healthy());
    client_.emplace(cluster_->create_client_environment("reader"),
                    ClientOptions{.master_addresses = cluster_->get_master_addresses()});
    const TableHandle table = open_table("events");
    EXPECT_EQ(count_rows(table), row_count);
    check_ok(insert_rows(table, row_count, 100));
    EXPECT_EQ(count_rows(table), row_count + 100);
    EXPECT_EQ(get_count_range(&pb::ServerStatus::replica_count).max, tablet_count);
  }

  TableHandle table_;
};

/// The parameter is the time between the splits and the recovery. After 2 minutes, the parents are
/// deleted.
class MissedSplitDelayTest : public MissedSplitTest,
                             public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Delays, MissedSplitDelayTest, testing::Values(1s, 3min));

TEST_P(MissedSplitDelayTest, recovered_masters_adopt_the_successors) {
  start_with_table();
  const auto image = get_master(0).get_machine().save_disk();
  request_tablets(5);
  ASSERT_TRUE(wait_for_tablets(5));
  check_ok(insert_rows(table_, 100, 100));
  run_for(GetParam());
  recover_master(image);
  expect_row_count(200, 5);
}

TEST_P(MissedSplitDelayTest, successors_survive_the_registration_of_their_servers) {
  start_with_table();
  const auto image = get_master(0).get_machine().save_disk();
  request_tablets(4);
  ASSERT_TRUE(wait_for_tablets(4));
  check_ok(insert_rows(table_, 100, 100));
  run_for(GetParam());
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  recover_master(image);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    check_ok(node.start_server());
    run_for(10s);
  }
  expect_row_count(200, 4);
}

TEST_P(MissedSplitDelayTest, an_image_from_during_the_splits_adopts_the_later_ones) {
  for (Duration delay = 0ms; delay < 400ms; delay += 50ms) {
    SCOPED_TRACE(fmt::format("delay={}ms", delay / 1ms));
    client_.reset();
    start_with_table();
    request_tablets(8);
    run_for(delay);
    const auto image = get_master(0).get_machine().save_disk();
    ASSERT_TRUE(wait_for_tablets(8));
    check_ok(insert_rows(table_, 100, 100));
    run_for(GetParam());
    recover_master(image);
    expect_row_count(200, 8);
  }
}

TEST_F(MissedSplitTest, the_successors_of_a_missed_table_become_a_new_table) {
  start_with_table();
  const auto image = get_master(0).get_machine().save_disk();
  check_ok(insert_rows(create_table("missed", 1), 0, 30));
  client_->set_tablet_count("missed", 4, [](const Result<void>&) {});
  ASSERT_TRUE(wait_for_tablets(5));
  recover_master(image);
  run_for(10s);
  const auto tables = run_tablet_recovery(/*accepts_data_loss=*/false).adoption().tables();
  ASSERT_EQ(tables.size(), 1);
  ASSERT_TRUE(adopt_unlisted_tablets());
  EXPECT_EQ(count_rows(open_table(tables[0].name())), 30);
  expect_row_count(100, 5);
}

TEST_F(MissedSplitTest, an_image_from_before_an_automatic_split_is_rejected) {
  options_.master.min_split_bytes = 1;
  start_cluster(1, 3);
  pb::TableChange change = make_create_table("events", 0);
  check_ok(change_table(change));
  table_ = open_table("events");
  const size_t tablet_count = get_status().health().tablet_count();
  check_ok(insert_rows(table_, 0, 1000));
  add_tservers(1);
  // The front image precedes the plan, and is too recent for the servers' `witness` files.
  std::deque<std::shared_ptr<const DiskImage>> images;
  const MonotonicTime deadline = get_time() + 30min;
  while (get_status().health().tablet_count() == tablet_count) {
    ASSERT_LT(get_time(), deadline);
    images.push_back(get_master(0).get_machine().save_disk());
    if (images.size() > 50) images.pop_front();
    run_for(10ms);
  }
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  get_master(0).get_machine().cut_power();
  restart_with_disk(get_master(0), images.front());
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  EXPECT_FALSE(run_call(kReadSequencesMethod));
}

}  // namespace
}  // namespace nyala
