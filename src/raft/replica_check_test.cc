#include "raft/replica_check.h"

#include <gmock/gmock.h>

namespace nyala {
namespace {

using testing::ElementsAre;

Configuration make_configuration(uint64_t index, std::initializer_list<uint64_t> voter_ids,
                                 std::initializer_list<uint64_t> learner_ids = {}) {
  Configuration configuration{.index = {index}};
  for (const uint64_t id : voter_ids) configuration.members.push_back({{id}, "", true});
  for (const uint64_t id : learner_ids) configuration.members.push_back({{id}, "", false});
  return configuration;
}

MemberState make_state(uint64_t term, uint64_t last_index,
                       Configuration configuration = make_configuration(0, {1, 2, 3})) {
  return {
      .term = {term}, .last_id = {{term}, {last_index}}, .configuration = std::move(configuration)};
}

/// Checks the replica of server 1.
class ReplicaCheckTest : public testing::Test {
 protected:
  bool is_complete() const { return check_.is_complete(own_state_); }
  void record_responses(std::initializer_list<uint64_t> server_ids, const MemberState& state) {
    for (const uint64_t id : server_ids) check_.record_response({id}, state);
  }

  MemberState own_state_ = make_state(1, 5);
  std::set<uint64_t> down_ids_;
  ReplicaCheck check_{{1}, [this](ServerId id) { return !down_ids_.contains(id.value); }};
};

TEST_F(ReplicaCheckTest, adopts_the_highest_term_and_the_best_log) {
  MemberState candidate = make_state(1, 20);
  candidate.term = {7};
  record_responses({2}, candidate);
  record_responses({3}, make_state(2, 9));
  ASSERT_TRUE(is_complete());
  const ReplicaCheck::Bounds bounds = check_.finish_check();
  EXPECT_EQ(bounds.term, Term{7});
  EXPECT_EQ(bounds.min_candidate_entry_id, (EntryId{{2}, {9}}));
  EXPECT_FALSE(is_complete());
}

TEST_F(ReplicaCheckTest, needs_every_other_voter_of_five) {
  own_state_.configuration = make_configuration(0, {1, 2, 3, 4, 5});
  record_responses({2, 3, 4}, own_state_);
  EXPECT_FALSE(is_complete());
  record_responses({5}, own_state_);
  EXPECT_TRUE(is_complete());
}

TEST_F(ReplicaCheckTest, needs_a_configuration) {
  own_state_ = {};
  record_responses({2, 3}, {});
  EXPECT_FALSE(is_complete());
}

TEST_F(ReplicaCheckTest, needs_a_removed_voter_while_the_removal_can_be_overwritten) {
  MemberState state = make_state(2, 9, make_configuration(9, {1, 2, 4}));
  state.previous_configuration = make_configuration(8, {1, 2, 3, 4});
  record_responses({2}, state);
  EXPECT_THAT(check_.list_required_members(own_state_),
              ElementsAre(ServerId{2}, ServerId{3}, ServerId{4}));
  record_responses({4}, state);
  EXPECT_TRUE(is_complete());
  // It may have voted in term 4 before it got the entry.
  state.term = {4};
  record_responses({4}, state);
  EXPECT_FALSE(is_complete());
}

TEST_F(ReplicaCheckTest, a_single_voter_needs_its_learner) {
  own_state_.configuration = make_configuration(3, {1}, {2});
  EXPECT_THAT(check_.list_required_members(own_state_), ElementsAre(ServerId{2}));
  record_responses({2}, make_state(1, 9, own_state_.configuration));
  EXPECT_EQ(check_.finish_check().min_candidate_entry_id, EntryId{});
}

TEST_F(ReplicaCheckTest, a_learner_needs_only_a_leader_and_its_majority) {
  MemberState state = make_state(2, 9, make_configuration(8, {2, 3, 4}, {1}));
  record_responses({3}, state);
  state.is_established_leader = true;
  record_responses({2}, state);
  EXPECT_TRUE(is_complete());
  record_responses({3}, make_state(3, 10, state.configuration));
  EXPECT_FALSE(is_complete());
}

TEST_F(ReplicaCheckTest, a_majority_with_lost_writes_needs_the_operator) {
  record_responses({2}, own_state_);
  own_state_.has_lost_writes = true;
  record_responses({3}, own_state_);
  EXPECT_FALSE(is_complete());
  check_.ignore_down_voters();
  EXPECT_TRUE(is_complete());
}

TEST_F(ReplicaCheckTest, needs_a_log_with_the_entries_that_a_responder_has_discarded) {
  record_responses({2}, {.term = {1}, .min_candidate_entry_id = {{1}, {9}}});
  record_responses({3}, make_state(1, 8));
  EXPECT_FALSE(is_complete());
  record_responses({3}, make_state(1, 9));
  EXPECT_TRUE(is_complete());
}

TEST_F(ReplicaCheckTest, the_operator_excludes_only_the_voters_that_are_down) {
  check_.ignore_down_voters();
  record_responses({2}, make_state(2, 9));
  EXPECT_FALSE(is_complete());
  down_ids_ = {2, 3};
  ASSERT_TRUE(is_complete());
  const ReplicaCheck::Bounds bounds = check_.finish_check();
  EXPECT_EQ(bounds.term, Term{2});
  EXPECT_EQ(bounds.min_candidate_entry_id, EntryId{});
}

TEST_F(ReplicaCheckTest, repeats_a_request_only_after_it_has_expired) {
  EXPECT_FALSE(check_.record_request({1}));
  ASSERT_TRUE(check_.record_request({2}));
  ASSERT_TRUE(check_.record_request({3}));
  record_responses({2}, own_state_);
  EXPECT_THAT(check_.handle_timeout(own_state_, false), ElementsAre(ServerId{3}));
  EXPECT_FALSE(check_.record_request({2}));
  EXPECT_THAT(check_.handle_timeout(own_state_, true), ElementsAre(ServerId{3}));
  EXPECT_TRUE(check_.record_request({2}));
  EXPECT_FALSE(check_.record_request({3}));
}

}  // namespace
}  // namespace nyala
