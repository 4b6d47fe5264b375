// The problems that the cluster status lists.
#include "client/cluster_check.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/console_methods.h"
#include "scenario/master/disk_fixture.h"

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

  /// Returns 5 s after the start of a tablet server that has missed writes of about 800 KB each.
  void restart_after_writes(int write_count, Duration send_delay = 0s) {
    options_.master.repair_grace_period = 1h;
    start_cluster(1, 3);
    table_ = create_table("events", 1);
    ASSERT_TRUE(wait_until_healthy());
    SimulatedNode& node = get_tserver(2);
    node.get_machine().kill_process();
    for (int count = 0; count < write_count; ++count) ASSERT_TRUE(insert_random_rows(100'000));
    run_for(30s);
    cluster_->get_simulation().set_send_delay(node.get_host_name(), send_delay, 1.0);
    check_ok(node.start_server());
    run_for(5s);
    EXPECT_TRUE(get_server_status(node).is_live());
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

TEST_F(StatusTest, gateways_with_one_address_are_listed_separately) {
  start_with_rows(1);
  const auto report_gateways = [&](std::vector<uint64_t> reader_ids, int round_count = 5) {
    for (int round = 0; round < round_count; ++round) {
      for (const uint64_t reader_id : reader_ids) {
        pb::ReportGatewayRequest request;
        request.set_address("127.0.0.1:5432");
        request.set_reader_id(reader_id);
        check_ok(run_call(kReportGatewayMethod, request));
      }
      run_for(1s);
    }
  };
  report_gateways({1});
  // A restart replaces the gateway at once.
  report_gateways({2}, 1);
  EXPECT_EQ(get_status().gateways_size(), 1);
  report_gateways({2, 3});
  EXPECT_EQ(get_status().gateways_size(), 2);
  EXPECT_EQ(list_problems(), Problems{});
  report_gateways({2});
  EXPECT_EQ(list_problems(), Problems{"gateway 127.0.0.1:5432 is down"});
  restart_leading_master();
  report_gateways({2});
  EXPECT_EQ(list_problems(), Problems{"gateway 127.0.0.1:5432 is down"});
  report_gateways({2, 4});
  EXPECT_EQ(list_problems(), Problems{});
}

TEST_F(StatusTest, gateways_with_one_address_keep_their_statements_and_cancellations) {
  start_with_rows(1);
  const auto report_statement = [&](uint64_t reader_id, const std::string& statement_id) {
    pb::ReportGatewayRequest request;
    request.set_address("127.0.0.1:5432");
    request.set_reader_id(reader_id);
    request.add_statements()->set_id(statement_id);
    return check_ok(run_call(kReportGatewayMethod, request));
  };
  report_statement(1, "first");
  report_statement(2, "second");
  EXPECT_EQ(check_ok(run_call(kListStatementsMethod, {})).statements_size(), 2);
  pb::CancelStatementRequest cancellation;
  cancellation.set_id("first");
  EXPECT_TRUE(check_ok(run_call(kCancelStatementMethod, cancellation)).is_running());
  EXPECT_EQ(report_statement(2, "second").cancelled_ids_size(), 0);
  EXPECT_EQ(report_statement(1, "first").cancelled_ids_size(), 1);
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

TEST_F(StatusTest, a_voter_counts_only_after_its_copy) {
  options_.replication.max_segment_bytes = 64 << 10;
  options_.replication.wal_target_bytes = 256 << 10;
  options_.replication.min_copy_bytes_per_second = 16 << 10;
  options_.replication.max_copy_bytes_per_second = 16 << 10;
  restart_after_writes(/*write_count=*/40);
  EXPECT_GT(get_tserver(0).get_metric("nyala_copy_sent_bytes_total") +
                get_tserver(1).get_metric("nyala_copy_sent_bytes_total"),
            0);
  EXPECT_EQ(get_status().health().under_replicated_count(), 1);
  EXPECT_TRUE(wait_until_healthy(10min));
}

TEST_F(StatusTest, a_voter_counts_only_after_it_has_received_the_log) {
  // Each round trip carries 8 MiB.
  restart_after_writes(/*write_count=*/200, /*send_delay=*/400ms);
  EXPECT_GT(get_tserver(2).get_metric("nyala_wal_written_bytes_total"), 1 << 20);
  EXPECT_EQ(get_status().health().under_replicated_count(), 1);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(StatusTest, a_check_follows_concurrent_truncations_and_drops) {
  start_with_rows(1);
  Environment& environment = cluster_->create_client_environment("operator");
  for (Duration delay = 100us; delay < 1s; delay = delay * 3 / 2) {
    create_table("staging", 1);
    ASSERT_TRUE(wait_until_healthy());
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    request.add_changes()->set_table_name("events");
    request.mutable_changes(0)->mutable_truncate_table();
    request.add_changes()->set_table_name("staging");
    request.mutable_changes(1)->mutable_drop_table();
    bool is_changed = false;
    client_->get_master_client().send_call(
        kChangeCatalogMethod, request, 60s,
        [&](const auto& response) { is_changed = response.has_value(); });
    run_for(delay);
    for (const TableCheck& check : check_ok(
             check_cluster(environment, {.master_addresses = cluster_->get_master_addresses()}))) {
      EXPECT_EQ(check.problems, Problems()) << check.name;
    }
    ASSERT_TRUE(wait_until([&] { return is_changed; }));
  }
}

TEST_F(StatusTest, a_check_reports_a_table_that_is_renamed_meanwhile) {
  start_with_rows(1);
  get_tserver(2).get_machine().kill_process();
  Environment& environment = cluster_->create_client_environment("operator");
  MasterClient master(environment, cluster_->get_master_addresses());
  environment.get_loop().start_timer(2s, [&] {
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    request.add_changes()->set_table_name("events");
    request.mutable_changes(0)->set_rename_table("renamed");
    master.send_call(kChangeCatalogMethod, request, 60s, [](const auto&) {});
  });
  const auto checks =
      check_ok(check_cluster(environment, {.master_addresses = cluster_->get_master_addresses()}));
  ASSERT_EQ(checks.size(), 1);
  EXPECT_EQ(checks[0].name, "renamed");
  EXPECT_NE(checks[0].problems, Problems());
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

using HealthMetricTest = MasterTest;

TEST_F(HealthMetricTest, counts_the_tablets_of_a_dead_server_before_its_liveness_timeout) {
  options_.master.sweep_duration_per_tablet = 1min;
  options_.master.liveness_timeout = 20s;
  start_cluster(1, 3);
  create_table("events", 30);
  run_for(10s);
  get_tserver(0).get_machine().kill_process();
  run_for(5s);
  ASSERT_EQ(get_status().health().under_replicated_count(), 30);
  EXPECT_EQ(get_master(0).get_metric("nyala_master_under_replicated_tablets"), 30);
}

}  // namespace
}  // namespace nyala
