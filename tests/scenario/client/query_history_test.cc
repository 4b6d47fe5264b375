// The query history on its way from a process to the masters' disks, and back to a reader.
#include <algorithm>

#include "master/console/history_store.h"
#include "scenario/client/client_fixture.h"
#include "server/monitoring/history_publisher.h"

namespace nyala {
namespace {

constexpr std::chrono::seconds kStartTime = 1000h;

class QueryHistoryTest : public ClientTest {
 protected:
  QueryHistoryTest() {
    cluster_options_.master_count = 3;
    cluster_options_.tserver.reports_activity = true;
  }

  static HistoryRow make_row(const std::string& query, Duration time = 1us) {
    const uint64_t id = compute_query_id(query);
    return {.key = id,
            .query_id = id,
            .query = query,
            .gateway = "gateway",
            .counters = {.call_count = 1, .total_time = time}};
  }

  void publish_rows() {
    publisher_.publish_rows(client_->get_master_client());
    wait_until([&] { return !publisher_.is_call_pending(); });
  }

  /// Returns the sums by query, and counts the pages.
  std::map<std::string, WorkCounters> read_sums(HistoryRange range = {kMinuteSeconds, 0,
                                                                      UINT32_MAX}) {
    std::map<std::string, WorkCounters> sums;
    for (page_count_ = 0; !range.is_empty(); ++page_count_) {
      std::vector<Result<SharedBytes>> responses;
      client_->get_master_client().broadcast_call(
          kReadHistoryMethod, encode_message(range), 1min,
          [&](std::vector<Result<SharedBytes>> results) { responses = std::move(results); });
      wait_until([&] { return !responses.empty(); });
      for (const auto& [id, rows] : check_ok(merge_history_pages(responses, range))) {
        for (const HistoryRow& row : rows) sums[row.query].add_counters(row.counters);
      }
    }
    return sums;
  }

  HistoryPublisher publisher_{7};
  size_t page_count_ = 0;
};

TEST_F(QueryHistoryTest, each_statement_counts_once_whichever_masters_fail) {
  start_cluster();
  std::deque<SimulatedNode>& masters = cluster_->get_masters();
  for (size_t round = 0; round < 9; ++round) {
    SimulatedNode& master = masters[round % masters.size()];
    const auto add_statement = [&] {
      publisher_.add_row(kStartTime + 25s * round, make_row("a"));
      publish_rows();
    };
    add_statement();
    master.get_machine().cut_power_after(round + 1);
    get_simulation().run_for(2 * HistoryStore::kSaveDelay);
    master.get_machine().cut_power();
    add_statement();
    EXPECT_EQ(read_sums()["a"].call_count, 2 * round + 2);
    get_simulation().run_for(2 * HistoryStore::kSaveDelay);
    check_ok(master.start_server());
  }
  for (SimulatedNode& master : masters) master.get_machine().cut_power();
  publisher_.add_row(kStartTime, make_row("a"));
  publish_rows();
  EXPECT_TRUE(masters[0].get_machine().corrupt_file("query-history"));
  for (SimulatedNode& master : masters) check_ok(master.start_server());
  publish_rows();
  EXPECT_EQ(read_sums()["a"].call_count, 19);
  EXPECT_EQ(read_sums({kHourSeconds, 0, UINT32_MAX})["a"].call_count, 19);
}

TEST_F(QueryHistoryTest, a_flood_of_shapes_is_bounded_and_hides_no_costly_statement) {
  start_cluster();
  constexpr size_t kShapeCount = 2000;
  for (size_t index = 0; index < kShapeCount; ++index)
    publisher_.add_row(kStartTime, make_row(fmt::to_string(index), 5ms));
  publisher_.add_row(kStartTime, make_row("costly", 1s));
  publish_rows();
  auto sums = read_sums();
  EXPECT_LT(sums.size(), 2 * HistoryPublisher::kFreeRowCount);
  EXPECT_EQ(sums["costly"].call_count, 1);
  EXPECT_EQ(sums["(other statements)"].call_count + sums.size() - 2, kShapeCount);
}

TEST_F(QueryHistoryTest, a_master_bounds_its_files_and_returns_them_in_pages) {
  cluster_options_.master_count = 1;
  start_cluster();
  constexpr size_t kMinuteCount = 7;
  for (size_t source = 1; source <= 5; ++source) {
    HistoryPublisher publisher(source << 32);
    for (size_t minute = 0; minute < kMinuteCount; ++minute) {
      publisher.add_row(kStartTime + 1min * minute, make_row("costly", 1s));
      for (size_t index = 1; index < HistoryPublisher::kFreeRowCount; ++index) {
        publisher.add_row(kStartTime + 1min * minute,
                          make_row(fmt::format("{}{:1000}", source, index)));
      }
    }
    publisher.publish_rows(client_->get_master_client());
    wait_until([&] { return !publisher.is_call_pending(); });
  }
  get_simulation().run_for(4 * HistoryStore::kSaveDelay);
  auto sums = read_sums();
  EXPECT_GT(page_count_, 1);
  EXPECT_EQ(sums["costly"].call_count, 5 * kMinuteCount);
  EXPECT_LT(sums.size() * 1000, HistoryStore::kMaxFileBytes);

  for (size_t hour = 0; hour < HistoryStore::kMaxHourCount + 3; ++hour) {
    publisher_.add_row(kStartTime + 1h * hour, make_row("hourly"));
    publish_rows();
  }
  get_simulation().run_for(1min);
  sums = read_sums({kHourSeconds, 0, UINT32_MAX});
  EXPECT_EQ(sums["hourly"].call_count, HistoryStore::kMaxHourCount);
  EXPECT_FALSE(sums.contains("costly"));
}

TEST_F(QueryHistoryTest, servers_report_only_the_work_that_has_no_origin) {
  start_cluster();
  increment_rows(0, 100);
  const auto scanner =
      client_->open_scanner(table_, make_plan(), {.origin = RequestOrigin{.history_key = 2}});
  while (check_ok(read_batch(*scanner))) {
  }
  EXPECT_GT(scanner->get_metadata().cpu_time, 0s);
  get_simulation().run_for(5s);
  auto sums = read_sums();
  EXPECT_EQ(sums.size(), 1);
  EXPECT_EQ(sums[fmt::format("(native writes to table {})", table_->name)].row_count, 100);
}

TEST_F(QueryHistoryTest, nothing_is_sent_before_the_upgrade_is_finalized) {
  cluster_options_.cluster_version = kQueryHistoryFeature.version - 1;
  start_cluster();
  increment_rows(0, 100);
  const auto scanner =
      client_->open_scanner(table_, make_plan(), {.origin = RequestOrigin{.history_key = 2}});
  while (check_ok(read_batch(*scanner))) {
  }
  EXPECT_EQ(scanner->get_metadata().cpu_time, 0s);
  get_simulation().run_for(5s);
  EXPECT_TRUE(read_sums().empty());
}

}  // namespace
}  // namespace nyala
