// Copies of servers and changes of the catalog, while the usual witnesses cannot refute them.
#include "protocol/sequence_methods.h"
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

using MissingWitnessTest = DiskTest;

TEST_F(MissingWitnessTest, one_peer_does_not_admit_the_copies_of_a_majority) {
  start_with_rows(1);
  run_for(5s);
  kill_masters();
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().set_paused(true);
  for (const size_t index : {0, 1}) {
    restart_with_disk(cluster_->add_tserver(), get_tserver(index).get_machine().save_disk());
  }
  run_for(30s);
  Simulation& simulation = cluster_->get_simulation();
  for (const size_t index : {0, 1}) {
    set_disconnected(get_tserver(index), cluster_->get_tservers(), true);
    simulation.reset_connections(get_tserver(index).get_host_name());
  }
  for (const size_t index : {0, 1}) {
    simulation.set_link_blocked(get_tserver(index).get_host_name(),
                                get_tserver(1 - index).get_host_name(), false);
    get_tserver(index).get_machine().set_paused(false);
  }
  add_rows();

  simulation.unblock_links();
  run_for(10s);
  check_ok(get_master(0).start_server());
  run_for(20s);
  EXPECT_EQ(count_rows(open_table("events")), row_count_);
}

TEST_F(MissingWitnessTest, a_reservation_is_not_acknowledged_without_a_tablet_server) {
  start_cluster(1, 1);
  run_for(5s);
  get_tserver(0).get_machine().kill_process();
  pb::UpdateSequenceRequest request;
  request.mutable_expected()->set_sequence_id(1);
  request.set_new_value(1000);
  // The server counts as live at the first call, and not at the second.
  for (int call_count = 0; call_count < 2; ++call_count) {
    EXPECT_FALSE(run_call(kUpdateSequenceMethod, request, 10s));
  }
  check_ok(get_tserver(0).start_server());
  EXPECT_TRUE(run_call(kUpdateSequenceMethod, request));
}

TEST_F(MissingWitnessTest, a_server_stores_its_first_fence_record_before_it_serves) {
  // A save in the background is late only in some schedules.
  options_.simulation.max_executor_delay = 50ms;
  start_cluster(1, 1);
  for (int server_count = 0; server_count < 20; ++server_count) {
    SimulatedNode& node = cluster_->add_tserver();
    ASSERT_TRUE(cluster_->wait_until_ready());
    node.get_machine().cut_power();
    FileSystem& files = node.get_machine().start_process([] {}).get_file_system();
    EXPECT_TRUE(files.open_file("/data/fence", OpenMode::kRead));
  }
}

}  // namespace
}  // namespace nyala
