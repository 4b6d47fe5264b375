// A replica with damaged files has the only log that can win an election.
#include <algorithm>

#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

class LogTransferTest : public DiskTest {
 protected:
  void SetUp() override {
    options_.master.repair_grace_period = 1h;
    start_cluster(1, 3);
    table_ = create_table("events", 1);
    add_rows();
    run_for(5s);
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (get_server_status(node).leader_count() == 0) {
        followers_.push_back(&node);
      } else {
        leader_ = &node;
      }
    }
    ASSERT_EQ(followers_.size(), 2);
  }

  void damage_leader_files() {
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(leader_->get_machine().corrupt_file(".flush"));
    }
  }

  SimulatedNode* leader_ = nullptr;
  std::vector<SimulatedNode*> followers_;
};

TEST_F(LogTransferTest, the_group_resumes_after_a_power_loss_of_all_voters) {
  for (SimulatedNode* follower : followers_) follower->get_machine().cut_power();
  // Only the leader logs this write. Its key exists, so it adds no row if it commits.
  EXPECT_FALSE(insert_rows(table_, 0, 1));
  leader_->get_machine().cut_power();
  damage_leader_files();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  ASSERT_EQ(count_rows(table_, {.timeout = 30s}), row_count_);
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_GT(leader_->get_metric("nyala_replica_failures_total"), 0);
}

TEST_F(LogTransferTest, a_lagging_voter_receives_the_acknowledged_rows_while_the_third_is_down) {
  followers_[0]->get_machine().kill_process();
  add_rows();
  followers_[1]->get_machine().kill_process();
  leader_->get_machine().kill_process();
  damage_leader_files();
  check_ok(leader_->start_server());
  check_ok(followers_[0]->start_server());
  ASSERT_EQ(count_rows(table_, {.timeout = 30s}), row_count_);
  add_rows();
  EXPECT_EQ(count_rows(table_), row_count_);
  EXPECT_GT(leader_->get_metric("nyala_replica_failures_total"), 0);
}

}  // namespace
}  // namespace nyala
