// What a voter promises in a round, and when its clock has to reach that.
#include <gtest/gtest.h>

#include <algorithm>

#include "raft/raft_group.h"

namespace nyala {
namespace {

using enum MessageKind;

constexpr ServerId kSelf{1};
constexpr ServerId kPeer{2};
constexpr Timestamp kClockUpperBound{500};

class ClosedTimestampLimitTest : public testing::Test, public RaftDriver {
 protected:
  void send_message(ServerId, const RaftMessage& message) override {
    if (message.kind == kHeartbeatAck) acknowledged_closed_timestamp_limit_ = message.timestamp;
    sent_clock_ = clock_;
  }
  void persist_state() override {}
  void persist_entry(const LogEntry&) override {}
  void fetch_entries(ServerId, LogIndex) override {}
  Timestamp issue_timestamp() override { return ++clock_; }
  void advance_clock(Timestamp timestamp) override { clock_ = std::max(clock_, timestamp); }
  Timestamp get_clock_upper_bound() override { return kClockUpperBound; }
  bool is_peer_up(ServerId) const override { return true; }
  bool can_send_entries(ServerId) override { return true; }
  void schedule_election(ElectionTrigger) override {}
  void handle_leadership_loss() override {}

  void receive_round(Timestamp promise) {
    group_.handle_message(kPeer,
                          {.kind = kHeartbeat, .term = {1}, .round = 1, .timestamp = promise});
  }

  Timestamp clock_;
  Timestamp sent_clock_;
  Timestamp acknowledged_closed_timestamp_limit_;
  RaftGroup group_{*this,
                   kSelf,
                   {},
                   RaftLog({}, {.members = {{kSelf, "a:1"}, {kPeer, "b:1"}, {{3}, "c:1"}}}),
                   true};
};

TEST_F(ClosedTimestampLimitTest,
       a_promise_ends_at_the_clock_upper_bound_and_does_not_move_the_clock) {
  receive_round(kClockUpperBound + 100);
  EXPECT_EQ(acknowledged_closed_timestamp_limit_, kClockUpperBound);
  EXPECT_EQ(clock_, Timestamp{});
}

TEST_F(ClosedTimestampLimitTest, a_vote_carries_the_promise) {
  receive_round({200});
  group_.handle_message({3}, {.kind = kVoteRequest, .term = {2}});
  EXPECT_EQ(sent_clock_, Timestamp{200});
}

TEST_F(ClosedTimestampLimitTest, a_response_to_an_unverified_replica_carries_the_promise) {
  receive_round({200});
  group_.handle_message({3}, {.kind = kStateRequest});
  EXPECT_EQ(sent_clock_, Timestamp{200});
}

TEST_F(ClosedTimestampLimitTest, a_leader_counts_a_majority_after_it_has_committed_in_its_term) {
  group_.start_campaign();
  group_.handle_message(kPeer, {.kind = kPreVoteGrant, .term = {1}});
  group_.handle_message(kPeer, {.kind = kVoteGrant, .term = {1}});
  group_.request_closed_timestamp_limit({200});
  group_.flush_messages();
  group_.handle_message(kPeer,
                        {.kind = kHeartbeatAck, .term = {1}, .round = 1, .timestamp = {150}});
  EXPECT_EQ(group_.get_promised_time(), Timestamp{});
  group_.set_durable_index({1});
  group_.handle_message(kPeer, {.kind = kAppendAck, .term = {1}, .index = {1}});
  EXPECT_EQ(group_.get_promised_time(), Timestamp{150});

  // The voter has lost its promise with its disk.
  group_.handle_message(kPeer, {.kind = kStateRequest});
  EXPECT_GE(sent_clock_, Timestamp{150});
}

}  // namespace
}  // namespace nyala
