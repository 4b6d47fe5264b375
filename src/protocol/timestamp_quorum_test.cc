#include "protocol/timestamp_quorum.h"

#include <gtest/gtest.h>

#include "common/disk_generation.h"

namespace nyala {
namespace {

using Addresses = std::vector<Address>;

/// The address of each voter is its decimal ID. Clocks count ticks.
class TimestampQuorumTest : public testing::Test {
 protected:
  static pb::TimestampRoute make_route() {
    pb::TimestampRoute route;
    route.set_tablet_id(7);
    for (const char* address : {"1", "2", "3"}) route.add_voter_addresses(address);
    return route;
  }

  static pb::TimestampVote make_vote(uint64_t server_id, uint64_t previous_clock, uint64_t clock,
                                     const std::vector<uint64_t>& voter_ids = {1, 2, 3}) {
    pb::TimestampVote vote;
    vote.set_server_id(server_id);
    vote.set_previous_clock(previous_clock * kTimestampsPerTick);
    vote.set_clock(clock * kTimestampsPerTick);
    for (const uint64_t voter_id : voter_ids) {
      pb::TimestampVote::Voter& voter = *vote.add_voters();
      voter.set_server_id(voter_id);
      voter.set_address(std::to_string(voter_id));
    }
    return vote;
  }

  void SetUp() override { send_requests(); }

  Addresses send_requests() {
    Addresses addresses = quorum_.list_due_addresses();
    for (const Address& address : addresses) quorum_.record_request(address);
    return addresses;
  }

  /// Returns the tick of the result, or 0 if there is none.
  uint64_t add_vote(const pb::TimestampVote& vote) {
    result_ =
        quorum_.add_vote(std::to_string(vote.server_id()), vote).value_or(pb::FetchedTimestamp());
    return result_.timestamp() / kTimestampsPerTick;
  }

  TimestampQuorum quorum_{make_route(), {}};
  pb::FetchedTimestamp result_;
};

TEST_F(TimestampQuorumTest, needs_one_round_if_the_intervals_of_a_majority_overlap) {
  EXPECT_EQ(add_vote(make_vote(1, 10, 50)), 0);
  EXPECT_EQ(add_vote(make_vote(2, 20, 40)), 40);
}

TEST_F(TimestampQuorumTest, raises_a_voter_that_is_below_the_previous_clock_of_another) {
  add_vote(make_vote(1, 10, 20));
  EXPECT_EQ(add_vote(make_vote(2, 20, 40)), 0);
  EXPECT_EQ(send_requests(), Addresses{"1"});
  EXPECT_EQ(quorum_.get_requested_timestamp().value, 21 * kTimestampsPerTick);
  // A concurrent fetch has passed both clocks.
  EXPECT_EQ(add_vote(make_vote(1, 90, 91)), 40);
}

TEST_F(TimestampQuorumTest, ignores_the_clock_of_a_minority_that_is_far_ahead) {
  add_vote(make_vote(1, 1000, 1001));
  EXPECT_EQ(add_vote(make_vote(2, 10, 20)), 0);
  EXPECT_EQ(add_vote(make_vote(3, 10, 30)), 30);
}

TEST_F(TimestampQuorumTest, returns_nothing_below_the_minimum) {
  quorum_ = TimestampQuorum(make_route(), {30 * kTimestampsPerTick + 1});
  add_vote(make_vote(1, 10, 31));
  EXPECT_EQ(add_vote(make_vote(2, 10, 30)), 0);
  EXPECT_EQ(add_vote(make_vote(3, 10, 31)), 31);
}

TEST_F(TimestampQuorumTest, counts_only_the_votes_of_one_configuration_and_asks_its_new_voters) {
  add_vote(make_vote(1, 10, 20));
  EXPECT_EQ(add_vote(make_vote(2, 10, 20, {2, 4, 5})), 0);
  EXPECT_EQ(send_requests(), (Addresses{"4", "5"}));
  pb::TimestampVote later_vote = make_vote(4, 10, 20, {2, 4, 5});
  later_vote.set_configuration_index(9);
  EXPECT_EQ(add_vote(later_vote), 0);
  EXPECT_EQ(add_vote(make_vote(5, 10, 20, {2, 4, 5})), 20);
  EXPECT_EQ(Addresses(std::from_range, result_.route().voter_addresses()),
            (Addresses{"2", "4", "5"}));
}

TEST_F(TimestampQuorumTest, counts_a_server_with_two_addresses_once) {
  add_vote(make_vote(1, 10, 20));
  EXPECT_FALSE(quorum_.add_vote("2", make_vote(1, 20, 21)));
}

TEST_F(TimestampQuorumTest, discards_the_vote_of_a_disk_that_has_been_restored_since) {
  add_vote(make_vote(1, 10, 20));
  pb::TimestampVote vote = make_vote(2, 10, 20);
  vote.mutable_voters(0)->set_disk_generation(make_next_disk_generation(0, 0));
  EXPECT_EQ(add_vote(vote), 0);
  EXPECT_EQ(add_vote(make_vote(3, 10, 20)), 20);
}

TEST_F(TimestampQuorumTest, ignores_malformed_votes) {
  EXPECT_EQ(add_vote(make_vote(1, 10, 20, {2})), 0);
  EXPECT_EQ(add_vote(make_vote(2, 20, 20, {2})), 0);
  EXPECT_EQ(add_vote(make_vote(3, 20, UINT64_MAX / kTimestampsPerTick, {3})), 0);
}

TEST_F(TimestampQuorumTest, returns_the_greatest_fences) {
  pb::TimestampVote vote = make_vote(1, 10, 20);
  vote.mutable_fence()->set_epoch(3);
  vote.mutable_fence()->set_contents("record");
  vote.set_gateway_fence(5);
  add_vote(vote);
  add_vote(make_vote(2, 10, 20));
  EXPECT_EQ(result_.fence().contents(), "record");
  EXPECT_EQ(result_.gateway_fence(), 5);
}

TEST_F(TimestampQuorumTest, repeats_only_the_requests_that_have_ended) {
  quorum_.record_failure("1");
  add_vote(make_vote(2, 10, 20));
  EXPECT_EQ(send_requests(), Addresses{});
  quorum_.repeat_requests(make_route());
  EXPECT_EQ(send_requests(), (Addresses{"1", "2"}));
}

}  // namespace
}  // namespace nyala
