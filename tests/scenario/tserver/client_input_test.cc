// Requests that the client library never sends, and that must not harm other clients.
#include "protocol/transaction_protocol.h"
#include "scenario/tserver/tserver_fixture.h"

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

}  // namespace
}  // namespace nyala
