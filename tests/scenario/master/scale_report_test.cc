// Prints the figures of journal/design/600-servers.md. 600 servers take minutes and several GB, so
// these need --gtest_also_run_disabled_tests.
#include <sys/resource.h>

#include "protocol/catalog_read_methods.h"
#include "scenario/master/scale_fixture.h"

namespace nyala {
namespace {

double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

void print_process_usage(std::string_view role, const ProcessUsage& usage, size_t process_count) {
  const auto get_mean = [&](auto total) {
    return static_cast<double>(total) / static_cast<double>(process_count);
  };
  fmt::println(
      "  {:8} cpu_ms={:.2f} max_task_ms={:.1f} tasks={:.0f} frames={:.0f} sent_bytes={:.0f} "
      "received_bytes={:.0f} syncs={:.1f} connections={:.1f}",
      role, get_mean(convert_to_milliseconds(usage.cpu_time)),
      convert_to_milliseconds(usage.max_task_cpu_time), get_mean(usage.task_count),
      get_mean(usage.sent_frame_count), get_mean(usage.sent_bytes), get_mean(usage.received_bytes),
      get_mean(usage.sync_count), get_mean(usage.connection_count));
}

/// The parameter is the number of tablet servers.
class ScaleReportTest : public ScaleTest, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    options_.simulation.measures_cpu_time = true;
    options_.master.repair_grace_period = 4s;
    table_ = start_loaded_cluster(GetParam(), kTabletsPerServer * GetParam());
  }

  void print_usage(std::string_view name, const std::function<void()>& operation) {
    const ClusterUsage usage = measure_usage(operation);
    rusage process_usage{};
    getrusage(RUSAGE_SELF, &process_usage);
    fmt::println("{}: virtual_ms={:.0f} peak_kib_per_server={}", name,
                 convert_to_milliseconds(usage.duration), process_usage.ru_maxrss / GetParam());
    print_process_usage("masters", usage.masters, 1);
    print_process_usage("tserver", usage.tservers, GetParam());
    print_process_usage("client", usage.client, 1);
    std::ignore = std::fflush(stdout);
  }

  TableHandle table_;
};

TEST_P(ScaleReportTest, DISABLED_prints_the_usage_of_management) {
  print_usage("idle", [&] { run_for(10s); });
  print_usage("10 times 3 changes of a small table", [&] {
    for (int count = 0; count < 10; ++count) run_small_ddl();
  });
  print_usage("routes of the large table", [&] { open_table("events"); });
  print_usage("10 lists of the tables", [&] {
    pb::ListTablesRequest request;
    request.set_omits_definitions(true);
    for (int count = 0; count < 10; ++count) check_ok(run_call(kListTablesMethod, request));
  });
  print_usage("status", [&] { get_status(); });
  SimulatedNode& leading_master = find_leading_master();
  print_usage("failover of the masters", [&] {
    leading_master.get_machine().kill_process();
    run_small_ddl();
  });
  print_usage("repair of a server", [&] {
    get_tserver(0).get_machine().kill_process();
    run_for(10s);
  });
  ASSERT_TRUE(wait_until_healthy());
  print_usage("a tenth more servers", [&] {
    add_tservers(GetParam() / 10);
    run_for(15s);
  });
  fmt::println("min_replica_count={}", get_count_range(&pb::ServerStatus::replica_count).min);
}

TEST_P(ScaleReportTest, DISABLED_prints_the_usage_of_writes) {
  // 250,000 rows a second on 60 servers.
  const Duration interval = Duration(240ms) / GetParam();
  write_batches(table_, 10, 1000, interval);
  print_usage("one batch of 1,000 rows per server",
              [&] { write_batches(table_, GetParam(), 1000, interval); });
  print_usage("the same at ten times the rate",
              [&] { write_batches(table_, GetParam(), 1000, interval / 10); });
  print_usage("count of all rows",
              [&] { EXPECT_EQ(count_rows(table_), 1000 * (10 + 2 * GetParam())); });
}

TEST_P(ScaleReportTest, DISABLED_prints_the_usage_of_a_rack_loss) {
  write_batches(table_, 10, 1000, 10ms);
  print_usage("power loss of a rack", [&] {
    cut_rack_power();
    fmt::println("max_write_ms={}", write_batches(table_, 30, 1000, 100ms) / 1ms);
  });
  print_usage("idle without that rack", [&] { run_for(10s); });
  EXPECT_EQ(count_rows(table_), 40'000);
}

INSTANTIATE_TEST_SUITE_P(Servers, ScaleReportTest, testing::Values(6, 20, 60, 240, 600),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nyala
