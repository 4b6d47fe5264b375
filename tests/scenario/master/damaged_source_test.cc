// Copies from a replica whose files are damaged without its knowledge.
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

/// The parameter is the number of flipped bits. Few damage only pages, which the target verifies.
/// Many also damage the footers, which the source reads for its checkpoint.
class DamagedSourceTest : public DiskTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(BitCounts, DamagedSourceTest, testing::Values(5, 50'000));

TEST_P(DamagedSourceTest, a_source_whose_copy_fails_reports_its_replica) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  options_.master.replication_factor = 2;
  start_cluster(1, 2);
  table_ = create_table("events", 1);
  SimulatedNode& target = cluster_->add_tserver();
  run_for(2s);
  // A flush for the checkpoint would find the damage, so the new configuration is flushed first.
  set_disconnected(target, cluster_->get_tservers(), true);
  set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
  run_for(5s);
  ASSERT_TRUE(insert_random_rows(20'000));
  run_for(15s);
  for (int count = 0; count < 2 * GetParam(); ++count) {
    ASSERT_TRUE(get_tserver(count % 2).get_machine().corrupt_file(".flush"));
  }
  cluster_->get_simulation().unblock_links();
  const auto has_failed = [&](size_t index) {
    return get_tserver(index).get_metric("nyala_replica_failures_total") > 0;
  };
  EXPECT_TRUE(wait_until([&] { return has_failed(0) || has_failed(1); }, 15s));
}

}  // namespace
}  // namespace nyala
