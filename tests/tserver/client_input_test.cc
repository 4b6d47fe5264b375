// Requests that the client library never sends, and that must not harm other clients.
#include "protocol/transaction_protocol.h"
#include "tserver/tserver_fixture.h"

namespace nyala {
namespace {

class ClientInputTest : public TabletServerTest {
 protected:
  /// Passes ever later timestamps to `send_request`, for each server in turn.
  void expect_bounded_clock_lead(
      const std::function<void(const SimulatedNode&, Timestamp)>& send_request) {
    start_cluster();
    const MonotonicTime start_time = cluster_->get_simulation().get_time();
    const Timestamp start_timestamp = write_keys(0, 1);
    for (size_t index = 1; index <= 30; ++index) {
      send_request(cluster_->get_tservers()[index % 3],
                   add_duration(start_timestamp, 400ms * index));
    }
    const Timestamp end_timestamp = write_keys(0, 1);
    const Duration elapsed = cluster_->get_simulation().get_time() - start_time;
    EXPECT_LT(end_timestamp, add_duration(start_timestamp, elapsed + 600ms));
  }
};

TEST_F(ClientInputTest, reads_do_not_set_the_time) {
  expect_bounded_clock_lead([&](const SimulatedNode& node, Timestamp timestamp) {
    std::ignore = scan_totals(node, timestamp);
  });
}

TEST_F(ClientInputTest, commits_do_not_set_the_time) {
  expect_bounded_clock_lead([&](const SimulatedNode& node, Timestamp timestamp) {
    const TransactionHeader header{
        TransactionStep::kCommit, {ClientId{1}, 1}, latest_snapshot_, timestamp};
    std::ignore = run_call<TransactionResponse>(
        node, kDecisionMethod, TransactionRequest{kRequestTimeout, header, {{tablets_[0]}}});
  });
}

TEST_F(ClientInputTest, a_participant_that_does_not_exist_is_neither_contacted_nor_awaited) {
  start_cluster();
  write_keys(0, 1);
  size_t connection_count = 0;
  const Address address = "outsider:7000";
  const auto listener = check_ok(cluster_->create_client_environment("outsider")
                                     .get_network()
                                     .open_listener(address, [&](std::unique_ptr<Connection>) {
                                       ++connection_count;
                                       return ConnectionCallbacks{};
                                     }));
  ParticipantList list{{address}, {{{}, tablets_[0], {0}}, {{}, TabletId{1'000'000}, {0}}}};
  for (const uint64_t coordinator_id : {1, 2}) {
    const SimulatedNode& leader = find_leader();
    std::string operations;
    append_group(operations, {.operations = make_write(0, 1).operations.get_view()});
    const TransactionRequest request{kRequestTimeout,
                                     {TransactionStep::kPrepare,
                                      {ClientId{coordinator_id}, 1},
                                      latest_snapshot_,
                                      latest_snapshot_},
                                     {{.tablet_id = tablets_[0],
                                       .schema_version = schema_.version,
                                       .operations = SharedBytes(std::move(operations)),
                                       .participants = SharedBytes(encode_message(list))}}};
    const auto response =
        check_ok(run_call<TransactionResponse>(leader, kTransactionMethod, request));
    ASSERT_EQ(response.replies.at(0).state, TransactionState::kPrepared);
    run_for(5s);
    EXPECT_EQ(scan_totals(leader), (Totals{1, 1}));
    std::ranges::reverse(list.participants);  // The other one becomes the home.
  }
  EXPECT_EQ(connection_count, 0);
}

}  // namespace
}  // namespace nyala
