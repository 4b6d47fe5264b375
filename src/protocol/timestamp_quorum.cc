#include "protocol/timestamp_quorum.h"

#include <algorithm>
#include <ranges>

#include "common/disk_generation.h"

namespace nyala {
namespace {

using Voter = pb::TimestampVote::Voter;

const Voter* find_voter(const pb::TimestampVote& vote, uint64_t server_id) {
  const auto voter = std::ranges::find(vote.voters(), server_id, &Voter::server_id);
  return voter == vote.voters().end() ? nullptr : &*voter;
}

bool has_same_configuration(const pb::TimestampVote& left, const pb::TimestampVote& right) {
  return left.configuration_index() == right.configuration_index() &&
         std::ranges::equal(left.voters(), right.voters(), {}, &Voter::server_id,
                            &Voter::server_id);
}

}  // namespace

TimestampQuorum::TimestampQuorum(const pb::TimestampRoute& route, Timestamp min_timestamp)
    : tablet_id_{route.tablet_id()},
      min_timestamp_(round_up_to_tick(min_timestamp)),
      requested_timestamp_(min_timestamp_) {
  repeat_requests(route);
}

std::vector<Address> TimestampQuorum::list_due_addresses() const {
  std::vector<Address> addresses;
  for (const auto& [address, state] : call_states_) {
    if (state == CallState::kDue) addresses.push_back(address);
  }
  return addresses;
}

void TimestampQuorum::repeat_requests(const pb::TimestampRoute& route) {
  for (const Address& address : route.voter_addresses()) {
    call_states_.try_emplace(address, CallState::kDue);
  }
  for (CallState& state : call_states_ | std::views::values) {
    if (state == CallState::kFinished) state = CallState::kDue;
  }
}

std::optional<pb::FetchedTimestamp> TimestampQuorum::add_vote(const Address& address,
                                                              pb::TimestampVote vote) {
  call_states_.at(address) = CallState::kFinished;
  const Voter* sender = find_voter(vote, vote.server_id());
  if (sender == nullptr || vote.clock() > kMaxTimestamp.value ||
      vote.previous_clock() >= vote.clock()) {
    return std::nullopt;
  }
  for (const Voter& voter : vote.voters()) {
    call_states_.try_emplace(voter.address(), CallState::kDue);
  }
  ReceivedVote& received = votes_[{vote.server_id()}];
  // Otherwise concurrent fetches could raise the lower bound as fast as this one raises the clocks.
  if (received.disk_generation == sender->disk_generation() &&
      has_same_configuration(received.vote, vote)) {
    vote.set_previous_clock(std::min(vote.previous_clock(), received.vote.previous_clock()));
  }
  received = {address, sender->disk_generation(), std::move(vote)};

  std::vector<const ReceivedVote*> votes = select_votes(received.vote);
  const size_t majority_count = received.vote.voters_size() / 2 + 1;
  if (votes.size() < majority_count) return std::nullopt;

  // Invariants 1 and 3.
  std::ranges::sort(votes, {}, [](const auto* entry) { return entry->vote.previous_clock(); });
  const Timestamp previous_clock{votes[majority_count - 1]->vote.previous_clock()};
  requested_timestamp_ = std::max(min_timestamp_, previous_clock + kTimestampsPerTick);

  // Invariant 2.
  std::ranges::sort(votes, std::greater(), [](const auto* entry) { return entry->vote.clock(); });
  const Timestamp clock{votes[majority_count - 1]->vote.clock()};
  if (clock >= requested_timestamp_) return make_result(clock, received.vote);

  for (const ReceivedVote* entry : votes) {
    CallState& state = call_states_.at(entry->address);
    if (entry->vote.clock() < requested_timestamp_.value && state == CallState::kFinished) {
      state = CallState::kDue;
    }
  }
  return std::nullopt;
}

std::vector<const TimestampQuorum::ReceivedVote*> TimestampQuorum::select_votes(
    const pb::TimestampVote& reference) const {
  std::vector<const ReceivedVote*> selected;
  for (const ReceivedVote& candidate : votes_ | std::views::values) {
    // The sender may have been restored from an image since, and so have forgotten this vote.
    const auto knows_later_generation = [&](const ReceivedVote& other) {
      const Voter* known = find_voter(other.vote, candidate.vote.server_id());
      return known != nullptr &&
             is_disk_generation_stale(known->disk_generation(), candidate.disk_generation);
    };
    if (has_same_configuration(candidate.vote, reference) &&
        std::ranges::none_of(votes_ | std::views::values, knows_later_generation)) {
      selected.push_back(&candidate);
    }
  }
  return selected;
}

pb::FetchedTimestamp TimestampQuorum::make_result(Timestamp timestamp,
                                                  const pb::TimestampVote& reference) const {
  pb::FetchedTimestamp result;
  result.set_timestamp(timestamp.value);
  pb::TimestampRoute& route = *result.mutable_route();
  route.set_tablet_id(tablet_id_.value);
  route.set_configuration_index(reference.configuration_index());
  for (const Voter& voter : reference.voters()) route.add_voter_addresses(voter.address());
  for (const ReceivedVote& received : votes_ | std::views::values) {
    const pb::TimestampVote& vote = received.vote;
    if (vote.fence().epoch() > result.fence().epoch()) *result.mutable_fence() = vote.fence();
    result.set_gateway_fence(std::max(result.gateway_fence(), vote.gateway_fence()));
  }
  return result;
}

}  // namespace nyala
