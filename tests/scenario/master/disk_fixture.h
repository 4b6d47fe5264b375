// A simulated cluster with one table, for tests that exchange the servers' disks.
#pragma once

#include "scenario/master/master_fixture.h"

namespace nyala {

class DiskTest : public MasterTest {
 protected:
  void start_with_rows(size_t master_count) {
    // So that only the replacement of an identity can start a repair.
    options_.master.repair_grace_period = 1h;
    start_cluster(master_count, 3);
    table_ = create_table("events", 4);
    add_rows();
  }

  TableHandle create_replicated_table(const std::string& name, uint32_t replication_factor) {
    pb::TableChange change = make_create_table(name, 1);
    change.mutable_create_table()->set_replication_factor(replication_factor);
    check_ok(change_table(change));
    return open_table(name);
  }

  void add_rows() {
    check_ok(insert_rows(table_, row_count_, 100));
    row_count_ += 100;
  }

  /// The keys are random, so that the log entry cannot be compressed.
  bool insert_random_rows(size_t row_count) {
    Random random(1);
    WriteBatch batch{.rows = {.row_count = row_count, .columns = {Column({})}}};
    for (size_t count = 0; count < row_count; ++count) {
      batch.rows.columns[0].append_int64(static_cast<int64_t>(random.draw_uint64()));
    }
    std::optional<bool> has_succeeded;
    check_ok(client_->create_session()->submit_write(
        table_, {&batch, 1}, {},
        [&](const WriteResult& result) { has_succeeded = !result.error; }));
    NYALA_CHECK(wait_until([&] { return has_succeeded.has_value(); }));
    return *has_succeeded;
  }

  void kill_masters() {
    for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
  }

  uint64_t get_master_id(const SimulatedNode& node) {
    for (const auto& master : get_status().masters()) {
      if (master.member().address() == node.get_address()) return master.member().server_id();
    }
    return 0;
  }

  /// Checks that the server has a new identity and can stand in for another.
  void expect_rebuilt(SimulatedNode& node, uint64_t old_id) {
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_NE(get_server_status(node).server_id(), old_id);
    EXPECT_EQ(get_status().servers_size(), 3);
    get_tserver(&node == &get_tserver(0) ? 1 : 0).get_machine().kill_process();
    add_rows();
    EXPECT_EQ(count_rows(table_), row_count_);
  }

  /// Leaves 100 rows on server 0 alone, which is down, and starts server 2 without them and server
  /// 1 with an image from just before them.
  void restore_recent_image(bool reboots) {
    get_tserver(2).get_machine().kill_process();
    add_rows();
    SimulatedNode& node = get_tserver(1);
    const auto image = node.get_machine().save_disk();
    add_rows();
    get_tserver(0).get_machine().kill_process();
    reboots ? node.get_machine().cut_power() : node.get_machine().kill_process();
    restart_with_disk(node, image);
    check_ok(get_tserver(2).start_server());
  }

  void reboot_machine(SimulatedNode& node) {
    node.get_machine().cut_power();
    check_ok(node.start_server());
  }

  /// Returns the number of waiting replicas, including that of the timestamp tablet.
  size_t trust_disk(const SimulatedNode& node) {
    if (!operator_environment_)
      operator_environment_ = &cluster_->create_client_environment("admin");
    return cluster_->trust_disk(*operator_environment_, node);
  }

  Environment* operator_environment_ = nullptr;
  TableHandle table_;
  int64_t row_count_ = 0;
};

}  // namespace nyala
