// Requests with a short timeout that begin when a link breaks for good.
#include <gtest/gtest-spi.h>

#include <deque>

#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"
#include "scenario/client/locking_increments.h"

namespace nyala {
namespace {

constexpr Duration kTimeout = 2s;
constexpr int64_t kKeyCount = 30;

class ReroutingTest : public ClientTest {
 protected:
  ReroutingTest() {
    cluster_options_.master_count = 3;
    cluster_options_.tserver_count = 3;
    cluster_options_.simulation.max_network_delay = 20ms;
  }

  void break_link(const std::string& source, const std::string& target, bool is_one_way = false) {
    get_simulation().set_link_blocked(source, target, true);
    get_simulation().set_link_blocked(target, source, !is_one_way);
  }
};

/// The parameters are the source, the target, and whether the opposite direction works.
class AnyLinkTest : public ReroutingTest,
                    public testing::WithParamInterface<std::tuple<std::string, std::string, bool>> {
 protected:
  void SetUp() override {
    CreateTable definition = make_count_table(3);
    definition.history_window = kTimeout;
    definition.partition_schema.range_key_index = 0;
    definition.ranges = {make_range(0, kKeyCount)};
    start_cluster(definition);
    increment_rows(0, kKeyCount);
    client_options_.default_timeout = kTimeout;
    restart_client();
    const auto& [source, target, is_one_way] = GetParam();
    break_link(source, target, is_one_way);
  }
};

TEST_P(AnyLinkTest, a_write_ends_within_its_timeout) {
  increment_rows(0, kKeyCount);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 2));
}

TEST_P(AnyLinkTest, a_scan_ends_within_its_timeout_and_its_history_window) {
  EXPECT_EQ(read_counts({.replica_preference = ReplicaPreference::kFollower}),
            make_counts(0, kKeyCount, 1));
  EXPECT_EQ(read_counts({get_latest_snapshot()}), make_counts(0, kKeyCount, 1));
}

TEST_P(AnyLinkTest, a_new_range_is_opened_and_written_within_the_timeout) {
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(make_range(kKeyCount, 2 * kKeyCount));
  start_table_change(change);
  for (const MonotonicTime deadline = get_time() + 2 * kTimeout; table_->tablets.size() == 3;) {
    ASSERT_LT(get_time(), deadline);
    const auto table = run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table(table_->id, on_result); });
    ASSERT_TRUE(table) << table.error().message;
    table_ = *table;
  }
  increment_rows(kKeyCount, 2 * kKeyCount);
  EXPECT_EQ(read_counts(), make_counts(0, 2 * kKeyCount, 1));
}

std::vector<AnyLinkTest::ParamType> list_links() {
  const std::vector<std::string> names{"client",   "master0",  "master1", "master2",
                                       "tserver0", "tserver1", "tserver2"};
  std::vector<AnyLinkTest::ParamType> links;
  for (const std::string source : {"client", "master0", "tserver0"}) {
    for (const std::string& target : names) {
      if (source != target) links.emplace_back(source, target, true);
      if (source < target) links.emplace_back(source, target, false);
    }
  }
  return links;
}

INSTANTIATE_TEST_SUITE_P(links, AnyLinkTest, testing::ValuesIn(list_links()), [](const auto& info) {
  return fmt::format("{}_{}_{}", std::get<0>(info.param), std::get<2>(info.param) ? "to" : "and",
                     std::get<1>(info.param));
});

TEST_F(ReroutingTest, contended_commits_wait_for_at_most_one_rerouting_per_client) {
  constexpr int64_t kClientCount = 3;
  constexpr Duration kReroutingDuration = 1250ms;
  start_cluster(make_count_table(3));
  const std::string leader_name = find_leader(0).get_host_name();
  client_options_.default_timeout = kClientCount * kReroutingDuration;
  break_link("client", leader_name);
  std::deque<Client> clients;
  std::vector<std::unique_ptr<Transaction>> transactions;
  std::vector<std::optional<ErrorCode>> errors;
  for (int64_t index = 0; index < kClientCount; ++index, get_simulation().run_for(900ms)) {
    Client& client = clients.emplace_back(*environment_, client_options_);
    Transaction& transaction = *transactions.emplace_back(client.create_transaction());
    check_ok(transaction.add_writes(table_, make_locking_increments(0, kKeyCount)));
    transaction.commit_writes(
        {}, [&](const Result<CommitResult>& result) { errors.push_back(get_error_code(result)); });
  }
  wait_until([&] { return errors.size() == kClientCount; });
  EXPECT_EQ(errors, decltype(errors)(kClientCount));
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, kClientCount));
}

// journal/bugs/open/write-times-out-across-broken-link-and-truncate.md
TEST_F(ReroutingTest, known_bug_a_write_times_out_if_a_truncation_follows_its_rerouting) {
  cluster_options_.simulation.max_disk_delay = 20ms;
  std::string message;
  // The two delays add up only if the truncation begins just before the route changes.
  for (Duration delay = 700ms; delay <= 1200ms && message.empty(); delay += 20ms) {
    session_.reset();
    client_.reset();
    start_cluster();
    session_ = client_->create_session({42});
    ASSERT_FALSE(write_batches({make_increments(0, kKeyCount)}).error);
    break_link("client", "tserver0");
    get_simulation().schedule_task(delay, [this] { start_table_change(make_truncation()); });
    const WriteResult result =
        write_batches({make_increments(0, kKeyCount)}, {.timeout = kTimeout});
    message = result.error.value_or(Error{}).message;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(message, ""), "the write timed out");
}

}  // namespace
}  // namespace nyala
