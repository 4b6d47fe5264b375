// A participant does not resolve a transaction whose coordinator pings it.
#include "protocol/transaction_protocol.h"
#include "scenario/tserver/tserver_fixture.h"

namespace nyala {
namespace {

using CoordinatorPingTest = TabletServerTest;

TEST_F(CoordinatorPingTest, counts_after_the_pings_of_many_finished_attempts) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  const auto make_ping = [](TransactionId id) {
    return TransactionRequest{kRequestTimeout, {TransactionStep::kPing, id}};
  };
  uint64_t response_count = 0;
  for (uint64_t sequence = 1; sequence <= 70'000; ++sequence) {
    send_call<TransactionResponse>(leader, kDecisionMethod, make_ping({ClientId{1}, sequence}),
                                   [&](auto response) { response_count += response.has_value(); });
    if (sequence % 500 == 0) {
      ASSERT_TRUE(wait_until([&] { return response_count == sequence; }));
    }
  }

  const TransactionHeader header{TransactionStep::kPrepare, {ClientId{2}, 1}, write_keys(0, 1)};
  const TabletWrite write = make_write(1, 1);
  std::string groups;
  append_group(groups, {.operations = write.operations.get_view()});
  const ParticipantList participants{{leader.get_address()}, {{TableId{1}, tablets_[0], {0}}}};
  const TabletStep step{.tablet_id = tablets_[0],
                        .schema_version = write.schema_version,
                        .operations = SharedBytes(std::move(groups)),
                        .participants = SharedBytes(encode_message(participants))};
  const TransactionResponse vote = check_ok(run_call<TransactionResponse>(
      leader, kTransactionMethod, TransactionRequest{kRequestTimeout, header, {step}}));
  ASSERT_EQ(vote.replies.at(0).state, TransactionState::kPrepared);

  for (size_t index = 0; index < 20; ++index) {
    check_ok(run_call<TransactionResponse>(leader, kDecisionMethod, make_ping(header.id)));
    run_for(kCoordinatorTimeout / 4);
  }
  EXPECT_EQ(sum_metric("nyala_recovered_transactions_total"), 0);
  run_for(2 * kCoordinatorTimeout);
  EXPECT_GT(sum_metric("nyala_recovered_transactions_total"), 0);
}

}  // namespace
}  // namespace nyala
