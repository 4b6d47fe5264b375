// Resource groups from a gateway's report to the tablet servers' limits.
#include "common/resource_group.h"

#include <list>

#include "protocol/console_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr size_t kGroupMemoryBytes = 64 << 10;

class ResourceGroupTest : public ClientTest {
 protected:
  ResourceGroupTest() { cluster_options_.tserver_count = 1; }

  void start_with_rows(int64_t row_count) {
    CreateTable definition = make_count_table(1);
    definition.replication_factor = 1;
    client_options_.views.limit_bytes = 0;
    start_cluster(definition);
    increment_rows(0, row_count);
  }

  void report_groups(uint32_t heavy_weight, uint64_t ddl_position = UINT64_MAX) {
    pb::ReportGatewayRequest report;
    report.set_address("gateway:1");
    report.set_reader_id(1);
    report.set_ddl_position(ddl_position);
    pb::ResourceGroup& group = *report.mutable_resource_groups()->add_groups();
    group.set_name("heavy");
    group.set_cpu_weight(heavy_weight);
    group.set_memory_bytes(kGroupMemoryBytes);
    check_ok(client_->get_master_client().run_call(kReportGatewayMethod, report, 1min));
    get_simulation().run_for(2s);
  }

  /// Returns the scans that the group completes for each one without a group, on a busy server.
  double measure_ratio() {
    constexpr size_t kScansPerGroup = 32;
    cluster_->get_tservers()[0].get_machine().set_scan_task_time(2ms, /*cpu_share=*/1);
    const ScanPlan plan{.aggregates = {{}}, .is_aggregation = true, .allows_scan_cache = false};
    const std::array<RequestOrigin, 2> origins = {
        {{.group_id = get_resource_group_id("heavy")}, {}}};
    std::array<size_t, 2> counts{};
    std::list<Client> clients;
    ClientOptions options = client_options_;
    options.master_addresses = cluster_->get_master_addresses();
    std::function<void(Client&, size_t)> start_scan = [&](Client& client, size_t index) {
      client.collect_rows(table_, plan, {.origin = origins[index]},
                          [&, index](const Result<ScanResult>& result) {
                            counts[index] += result.has_value();
                            start_scan(client, index);
                          });
    };
    for (size_t index = 0; index < 2 * kScansPerGroup; ++index)
      start_scan(clients.emplace_back(*environment_, options), index % 2);
    get_simulation().run_for(2s);
    return static_cast<double>(counts[0]) / static_cast<double>(counts[1]);
  }
};

TEST_F(ResourceGroupTest, weights_divide_a_busy_server_also_after_a_restart_without_gateways) {
  start_with_rows(100);
  report_groups(25);
  EXPECT_NEAR(measure_ratio(), 0.25, 0.05);
  for (SimulatedNode* node : {&cluster_->get_masters()[0], &cluster_->get_tservers()[0]}) {
    node->get_machine().cut_power();
    check_ok(node->start_server());
  }
  get_simulation().run_for(15s);
  EXPECT_NEAR(measure_ratio(), 0.25, 0.05);
}

TEST_F(ResourceGroupTest, a_scan_cannot_outgrow_the_memory_of_its_group) {
  start_with_rows(200'000);
  report_groups(100);
  const ScanPlan plan{.projections = make_plan().projections,
                      .aggregates = {{}},
                      .is_aggregation = true,
                      .allows_scan_cache = false,
                      .max_result_bytes = UINT64_MAX};
  EXPECT_TRUE(collect_rows(plan));
  const Result<ScanResult> limited =
      collect_rows(plan, {.origin = RequestOrigin{.group_id = get_resource_group_id("heavy")}});
  ASSERT_EQ(get_error_code(limited), ErrorCode::kLimitExceeded);
  EXPECT_TRUE(limited.error().message.contains("resource group")) << limited.error().message;
}

TEST_F(ResourceGroupTest, the_groups_of_a_gateway_that_lacks_ddl_are_ignored) {
  start_with_rows(100);
  report_groups(25, /*ddl_position=*/0);
  EXPECT_NEAR(measure_ratio(), 1, 0.1);
}

TEST_F(ResourceGroupTest, no_group_is_logged_before_the_upgrade_is_finalized) {
  cluster_options_.cluster_version = kResourceGroupFeature.version - 1;
  start_with_rows(100);
  report_groups(25);
  EXPECT_NEAR(measure_ratio(), 1, 0.1);
}

}  // namespace
}  // namespace nyala
