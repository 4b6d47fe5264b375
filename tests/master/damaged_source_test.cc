// Copies from a replica whose files are damaged without its knowledge.
#include "disk_fixture.h"

namespace nyala {
namespace {

using DamagedSourceTest = DiskTest;

TEST_F(DamagedSourceTest, every_sole_replica_whose_copy_fails_verification_is_reported) {
  constexpr int kTabletCount = 4;
  options_.tserver.maintenance.max_unflushed_age = 1s;
  options_.master.replication_factor = 1;
  start_cluster(1, 1);
  table_ = create_table("events", kTabletCount);
  add_rows();
  SimulatedNode& target = cluster_->add_tserver();
  run_for(2s);
  // A flush for the checkpoint would find the damage, so the new configuration is flushed first.
  set_disconnected(target, cluster_->get_tservers(), true);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  run_for(2s);
  add_rows();
  run_for(15s);
  for (int count = 0; count < 500; ++count) {
    ASSERT_TRUE(get_tserver(0).get_machine().corrupt_file(".flush"));
  }
  cluster_->get_simulation().unblock_links();
  EXPECT_TRUE(wait_until(
      [&] { return get_tserver(0).get_metric("nyala_failed_replicas") == kTabletCount; }, 15s));
}

}  // namespace
}  // namespace nyala
