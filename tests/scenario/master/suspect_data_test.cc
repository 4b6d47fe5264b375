// Which directories a server removes as those of a former identity.
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

constexpr const char* kFormerName = "replicas-00000000000000ab";

class SuspectDataTest : public DiskTest {
 protected:
  void restart_node(SimulatedNode& node) {
    node.get_machine().kill_process();
    check_ok(node.start_server());
  }

  static bool has_directory(const SimulatedNode& node, const std::string& name) {
    return node.get_file_system().list_directory("/data/" + name).has_value();
  }
};

TEST_F(SuspectDataTest, only_the_exact_name_of_a_replicas_directory_is_removed) {
  start_with_rows(1);
  const std::vector<std::string> other_names{
      "replicas-1", "replicas-backup", "replicas-00000000000000ab.bak", "replicas-00000000000000AB",
      "replicas-0x000000000000ab"};
  for (SimulatedNode* node : {&get_master(0), &get_tserver(0)}) {
    check_ok(node->get_file_system().create_directories(fmt::format("/data/{}", kFormerName)));
    for (const std::string& name : other_names)
      check_ok(node->get_file_system().create_directories("/data/" + name));
    restart_node(*node);
    run_for(30s);
    EXPECT_FALSE(has_directory(*node, kFormerName));
    for (const std::string& name : other_names) EXPECT_TRUE(has_directory(*node, name)) << name;
  }
}

TEST_F(SuspectDataTest, a_directory_that_contains_a_listed_disk_is_kept) {
  start_with_rows(1);
  const std::string disk_name = fmt::format("{}/disk", kFormerName);
  cluster_->get_replica_directories() = {"/data/" + disk_name};
  for (SimulatedNode& node : cluster_->get_tservers()) {
    check_ok(node.get_file_system().create_directories("/data/" + disk_name));
    restart_node(node);
  }
  run_for(1min);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_TRUE(has_directory(node, disk_name));
    restart_node(node);
  }
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(SuspectDataTest, a_server_without_its_identity_keeps_the_data_of_another_cluster) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(0);
  const std::string name = fmt::format("replicas-{:016x}", get_server_status(node).server_id());
  for (SimulatedNode& server : cluster_->get_tservers()) server.get_machine().kill_process();
  restart_with_disk(get_master(0), nullptr);
  ASSERT_TRUE(node.get_machine().corrupt_file("identity"));
  check_ok(node.start_server());
  run_for(1min);
  ASSERT_TRUE(node.get_server()->is_ready());
  EXPECT_TRUE(has_directory(node, name));
}

}  // namespace
}  // namespace nyala
