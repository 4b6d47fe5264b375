// The order of acknowledged DDL and later writes.
#include "protocol/catalog_change_methods.h"
#include "scenario/master/separate_voters_fixture.h"

namespace nyala {
namespace {

class DdlOrderTest : public SeparateVotersTest {
 protected:
  /// Starts `change` of the first table. The clock of its leader jumps during the fetch, and only
  /// the masters receive the result. Returns a lower bound of the timestamp of the log entry.
  Timestamp start_change_with_clock_jump(pb::TableChange change) {
    const Timestamp start_timestamp = check_ok(insert_rows(tables_[0], 0, 1));
    run_for(10ms);
    const double vote_count = count_votes();
    change.set_table_id(tables_[0]->id.value);
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    *request.add_changes() = std::move(change);
    client_->get_master_client().send_call(kChangeCatalogMethod, request, 1min,
                                           [this](const auto& response) {
                                             EXPECT_TRUE(response) << format_as(response.error());
                                             is_acknowledged_ = true;
                                           });
    NYALA_CHECK(wait_until([&] { return count_votes() > vote_count; }));

    // The jump exceeds the lag of an entry, 1 s, and stays below the timeout of a fetch.
    constexpr int64_t kDriftPpm = 1450ms / 1ms * 1'000'000;
    SimulatedMachine& machine = get_data_server(0).get_machine();
    machine.set_paused(true);
    machine.set_clock_drift({kDriftPpm, kDriftPpm});
    run_for(1ms);
    machine.set_clock_drift({});
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      cluster_->get_simulation().set_link_blocked(get_data_server(0).get_host_name(),
                                                  node.get_host_name(), true);
    }
    machine.set_paused(false);
    return add_duration(start_timestamp, 450ms);
  }

  void expect_write_after_change(Timestamp min_timestamp) {
    ASSERT_TRUE(wait_until([&] { return is_acknowledged_; }));
    EXPECT_GT(check_ok(insert_rows(tables_[1], 0, 1)).value, min_timestamp.value);
  }

 private:
  double count_votes() {
    double vote_count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      vote_count += node.get_metric("nyala_timestamp_votes_total");
    }
    return vote_count;
  }

  bool is_acknowledged_ = false;
};

TEST_F(DdlOrderTest, a_write_follows_an_acknowledged_schema_change) {
  pb::TableChange change;
  change.mutable_rename_column()->set_name("key");
  change.mutable_rename_column()->set_new_name("id");
  expect_write_after_change(start_change_with_clock_jump(change));
}

TEST_F(DdlOrderTest, a_write_follows_an_acknowledged_drop) {
  pb::TableChange change;
  change.mutable_drop_table();
  expect_write_after_change(start_change_with_clock_jump(change));
}

TEST_F(DdlOrderTest, a_write_follows_a_drop_that_a_restarted_master_acknowledges) {
  pb::TableChange change;
  change.mutable_drop_table();
  const Timestamp min_timestamp = start_change_with_clock_jump(change);
  SimulatedNode& leader = get_data_server(0);
  // Their clocks must not reach the timestamp of the drop during the restart.
  const auto suspend_other_servers = [&](Suspension suspension) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (&node != &leader) node.get_machine().set_suspension(suspension);
    }
  };
  set_disconnected(get_master(0), cluster_->get_tservers(), true);
  set_connected(get_master(0), leader, true);
  run_for(10ms);
  suspend_other_servers(Suspension::kBothClocksStop);
  run_for(200ms);
  for (SimulatedNode* node : {&leader, &get_master(0)}) {
    // The frames that wait in its blocked links have its clock.
    cluster_->get_simulation().reset_connections(node->get_host_name());
    node->get_machine().kill_process();
  }
  cluster_->get_simulation().unblock_links();
  check_ok(get_master(0).start_server());
  run_for(2s);
  suspend_other_servers(Suspension::kNone);
  expect_write_after_change(min_timestamp);
}

}  // namespace
}  // namespace nyala
