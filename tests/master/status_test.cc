// The problems that the cluster status lists.
#include "disk_fixture.h"
#include "protocol/console_methods.h"

namespace nyala {
namespace {

using Problems = std::vector<std::string>;

class StatusTest : public DiskTest {
 protected:
  Problems list_problems() {
    Problems problems;
    for (const auto& problem : get_status().problems()) problems.push_back(problem.description());
    return problems;
  }

  void report_gateway(const Address& address) {
    pb::ReportGatewayRequest request;
    request.set_address(address);
    check_ok(run_call(kReportGatewayMethod, request));
  }

  void restart_leading_master() {
    SimulatedNode& leader = find_leading_master();
    leader.get_machine().kill_process();
    check_ok(leader.start_server());
  }
};

TEST_F(StatusTest, a_new_leading_master_lists_no_running_server_as_down) {
  start_with_rows(1);
  cluster_->get_simulation().set_send_delay(get_tserver(2).get_host_name(), 400ms, 1.0);
  run_for(10s);
  const Problems problems = list_problems();
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    restart_leading_master();
    EXPECT_EQ(list_problems(), problems);
  }
}

TEST_F(StatusTest, a_new_leading_master_knows_the_gateways_that_are_down) {
  start_with_rows(1);
  report_gateway("gateway0:5432");
  report_gateway("gateway1:5432");
  run_for(2s);
  restart_leading_master();
  run_for(10s);
  report_gateway("gateway0:5432");
  EXPECT_EQ(list_problems(), Problems{"gateway gateway1:5432 is down"});
  run_for(11min);
  EXPECT_EQ(list_problems(), Problems{"no gateway is live"});
  restart_leading_master();
  EXPECT_EQ(list_problems(), Problems{"no gateway is live"});
}

TEST_F(StatusTest, a_server_that_has_started_once_without_its_disk_is_not_down) {
  start_with_rows(1);
  SimulatedNode& node = get_tserver(0);
  node.get_machine().kill_process();
  const auto disk = node.get_machine().save_disk();
  restart_with_disk(node, nullptr);
  run_for(10s);
  restart_with_disk(node, disk);
  run_for(20s);
  EXPECT_EQ(list_problems(), Problems());
  EXPECT_EQ(get_status().servers_size(), 3);
}

TEST_F(StatusTest, lists_the_masters_whose_disks_are_full) {
  start_with_rows(3);
  for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().set_disk_full(true);
  pb::ChangeCatalogRequest request;
  request.set_sql_payload(std::string(10'000, 'x'));
  do {
    request.set_request_id(++last_request_id_);
  } while (run_call(kChangeCatalogMethod, request, 5s));
  run_for(2s);
  EXPECT_TRUE(std::ranges::any_of(list_problems(), [](const std::string& problem) {
    return problem.starts_with("the disk of master");
  }));
}

}  // namespace
}  // namespace nyala
