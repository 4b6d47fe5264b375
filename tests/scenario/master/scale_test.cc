// The masters with as many servers and tablets as in production, and with ten times as many.
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class ProductionScaleTest : public MasterTest {
 protected:
  void run_creation_and_repair(size_t server_count) {
    options_.master.repair_grace_period = 4s;
    start_cluster(3, server_count);
    const MonotonicTime start_time = get_time();
    create_table("events", 50 * server_count);
    EXPECT_LT(get_time() - start_time, 5s);
    EXPECT_EQ(get_count_range(&pb::ServerStatus::replica_count).max, 150);
    EXPECT_EQ(get_count_range(&pb::ServerStatus::leader_count).max, 50);
    EXPECT_EQ(get_count_range(&pb::ServerStatus::peer_count).max, 10);

    find_leading_master().get_machine().kill_process();
    get_tserver(0).get_machine().kill_process();
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 0);
    EXPECT_LE(get_count_range(&pb::ServerStatus::replica_count).max, 165);
  }
};

TEST_F(ProductionScaleTest, manages_60_servers_and_3000_tablets) { run_creation_and_repair(60); }

// Takes 30 s and 1.5 GB, so it needs --gtest_also_run_disabled_tests. ReconcilerTest covers the
// same size with modelled tablet servers.
TEST_F(ProductionScaleTest, DISABLED_manages_600_servers_and_30000_tablets) { run_creation_and_repair(600); }

}  // namespace
}  // namespace nyala
