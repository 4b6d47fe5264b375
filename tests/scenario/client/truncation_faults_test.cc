// Faults of a producer or of the masters while a truncation or a range drop moves the producer's
// records.
#include <deque>

#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr ClientId kProducerId{42};
constexpr int64_t kKeyCount = 30;

class TruncationFaultTest : public ClientTest {
 protected:
  /// Returns once the producer has bound the sequence number 1 and has sent its rows.
  void start_producer_write() {
    increment_rows(0, kKeyCount);  // The client now needs no call for the servers' clocks.
    const uint64_t binding_call_count = client_->get_statistics().call_count + 1;
    session_ = client_->create_session(kProducerId);
    const WriteBatch batch = make_increments(0, kKeyCount);
    check_ok(session_->submit_write(table_, {&batch, 1}, {.sequence = 1},
                                    [this](WriteResult result) { result_ = std::move(result); }));
    wait_until([&] { return client_->get_statistics().call_count > binding_call_count; });
  }

  std::optional<WriteResult> result_;
};

/// The parameter selects the time of the fault.
class TimedTruncationFaultTest : public TruncationFaultTest,
                                 public testing::WithParamInterface<int> {};

// The call to the paused server keeps the cancelled submission alive, and with it the lookup.
TEST_P(TimedTruncationFaultTest, a_write_can_be_cancelled_during_its_lookup_in_a_removed_tablet) {
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 1), make_range(1, kKeyCount)};
  start_cluster(definition);
  SimulatedMachine& paused_machine = find_leader(0).get_machine();
  const std::string removed_host_name = find_leader(1).get_host_name();
  start_producer_write();
  paused_machine.set_paused(true);
  get_simulation().set_link_blocked("client", removed_host_name, true);
  pb::TableChange drop;
  *drop.mutable_drop_range() = convert_to_message(definition.ranges[1]);
  start_table_change(drop);
  get_simulation().run_for(100ms);
  get_simulation().set_send_delay("master0", 100ms, 1);
  get_simulation().unblock_links();
  get_simulation().run_for(GetParam() * 30ms);
  session_->cancel_writes();
  get_simulation().run_for(2s);
  ASSERT_TRUE(result_);
  EXPECT_EQ(result_->outcomes[0], RowOutcome::kUnknown);

  paused_machine.set_paused(false);
  session_ = client_->create_session();
  increment_rows(0, 1);
}

// The slow disk of the leading master delays the apply of entries that its followers have
// committed.
TEST_P(TimedTruncationFaultTest, a_master_applies_the_saved_records_after_it_was_deposed) {
  cluster_options_.master_count = 3;
  start_cluster();
  start_producer_write();
  wait_until([&] { return result_.has_value(); });
  SimulatedNode& leader = cluster_->get_masters()[0];
  start_table_change(make_truncation());
  get_simulation().run_for(GetParam() * 1ms);
  leader.get_machine().set_disk_delay(300ms);
  get_simulation().run_for(100ms);
  leader.get_server()->prepare_shutdown([] {});
  get_simulation().run_for(10s);
  EXPECT_TRUE(leader.get_machine().is_running());

  restart_client();
  session_ = client_->create_session(kProducerId);
  EXPECT_FALSE(write_batches({make_increments(0, kKeyCount)}, {.sequence = 1}).error);
  EXPECT_EQ(read_counts(), Counts{});
}

// The slow links keep entries in the log of the old tablet until it is deleted.
TEST_P(TimedTruncationFaultTest, writes_and_commits_have_known_outcomes_during_the_deletion) {
  start_cluster(make_count_table(1));
  increment_rows(0, 1);
  for (const SimulatedNode& node : cluster_->get_tservers())
    get_simulation().set_send_delay(node.get_host_name(), (1 + GetParam()) * 1ms, 1);
  std::deque<Client> clients;
  std::vector<std::unique_ptr<Transaction>> transactions;
  std::vector<decltype(session_)> sessions;
  size_t finished_count = 0;
  const WriteBatch batch = make_increments(0, 1);
  start_table_change(make_truncation());
  for (size_t round = 0; round < 100; ++round) {
    Client& client = clients.emplace_back(*environment_, client_options_);
    Transaction& transaction = *transactions.emplace_back(client.create_transaction());
    check_ok(transaction.add_writes(table_, batch));
    transaction.commit_writes({}, [&](const Result<CommitResult>& result) {
      EXPECT_EQ(get_error_code(result), std::nullopt);
      ++finished_count;
    });
    check_ok(sessions.emplace_back(client.create_session())
                 ->submit_write(table_, {&batch, 1}, {}, [&](const WriteResult& result) {
                   EXPECT_NE(result.outcomes[0], RowOutcome::kUnknown);
                   ++finished_count;
                 }));
    get_simulation().run_for(4ms);
  }
  wait_until([&] { return finished_count == 2 * clients.size(); });
}

INSTANTIATE_TEST_SUITE_P(steps, TimedTruncationFaultTest, testing::Range(0, 20));

TEST_F(TruncationFaultTest, a_write_in_flight_has_a_known_outcome_after_a_master_restart) {
  CreateTable definition = make_count_table(2);
  definition.replication_factor = 1;
  cluster_options_.tserver_count = 1;
  start_cluster(definition);
  const SimulatedNode& node = find_leader(0);
  wait_until([&] { return node.get_metric("nyala_tablet_replicas") == 2; });
  start_producer_write();
  get_simulation().set_link_blocked("client", node.get_host_name(), true);
  // The new process of the master gets two reports before the drop is durable.
  node.get_machine().set_disk_delay(3s);
  start_table_change(make_truncation());
  get_simulation().run_for(10ms);
  get_simulation().get_machine("client").set_paused(true);  // Or it would find a relay.
  wait_until([&] { return node.get_metric("nyala_tablet_replicas") < 2; });
  SimulatedNode& master = cluster_->get_masters()[0];
  master.get_machine().kill_process();
  check_ok(master.start_server());
  get_simulation().run_for(5s);
  node.get_machine().set_disk_delay({});
  get_simulation().reset_connections("client");
  get_simulation().unblock_links();
  get_simulation().get_machine("client").set_paused(false);
  wait_until([&] { return result_.has_value(); });
  EXPECT_EQ(result_->error.value_or(Error{}).message, "");
}

}  // namespace
}  // namespace nyala
