// A read of the latest state has no timestamp from before the last range drop.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using EarliestSnapshotTest = ClientTest;

TEST_F(EarliestSnapshotTest, bounds_a_read_from_a_leader_with_an_uncommitted_entry) {
  start_cluster(make_count_table(1));
  get_simulation().run_for(1s);
  const Timestamp commit_timestamp = increment_rows(0, 1);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_delay(300ms);
  const WriteBatch batch = make_increments(1, 2);
  check_ok(session_->submit_write(table_, {&batch, 1}, {}, [](const WriteResult&) {}));
  get_simulation().run_for(100ms);

  // These are the routes after the drop of another range, 50 ms after that entry.
  const auto routes = std::make_shared<Table>(*table_);
  routes->earliest_snapshot = add_duration(commit_timestamp, 50ms);
  table_ = routes;
  restart_client();
  ScanPlan plan = make_plan();
  append_key_column(plan.keys.emplace().emplace_back(), int64_t{0});
  EXPECT_GE(check_ok(collect_rows(plan)).timestamp, routes->earliest_snapshot);
}

}  // namespace
}  // namespace nyala
