// One fetch of a timestamp, as a state machine without clocks or I/O. docs/internals/timestamps.md
// has the argument.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/timestamp_protocol.h"

namespace nyala {

/// A *majority* is more than half of the voters of one configuration, each of which has named that
/// configuration, with a disk generation that no vote shows to be stale. A result satisfies:
///
/// 1. It is above the previous_clock of a majority, and so above every earlier result.
/// 2. It is at most the clock of a majority, and so below the result of every later fetch.
/// 3. It is a multiple of one tick, and at least `min_timestamp`.
///
/// A voter whose clock is too low for invariant 2 is asked again, with a greater minimum.
class TimestampQuorum {
 public:
  TimestampQuorum(const pb::TimestampRoute& route, Timestamp min_timestamp);

  TabletId get_tablet_id() const { return tablet_id_; }
  /// Returns the voters that need a request with get_requested_timestamp as its minimum.
  std::vector<Address> list_due_addresses() const;
  Timestamp get_requested_timestamp() const { return requested_timestamp_; }

  /// These require an address that list_due_addresses has returned.
  void record_request(const Address& address) { call_states_.at(address) = CallState::kPending; }
  void record_failure(const Address& address) { call_states_.at(address) = CallState::kFinished; }
  /// `vote` is untrusted, and must answer a request that was sent after this object was created.
  /// Returns the result, once there is one.
  std::optional<pb::FetchedTimestamp> add_vote(const Address& address, pb::TimestampVote vote);
  /// Makes every voter without a pending request due again, since it may have stopped abstaining or
  /// have received another configuration. Also adds the voters of `route`.
  void repeat_requests(const pb::TimestampRoute& route);

 private:
  enum class CallState : uint8_t { kDue, kPending, kFinished };

  struct ReceivedVote {
    Address address;
    uint64_t disk_generation = 0;
    pb::TimestampVote vote;
  };

  /// Returns the votes that count for the configuration of `reference`.
  std::vector<const ReceivedVote*> select_votes(const pb::TimestampVote& reference) const;
  pb::FetchedTimestamp make_result(Timestamp timestamp, const pb::TimestampVote& reference) const;

  TabletId tablet_id_;
  Timestamp min_timestamp_;
  Timestamp requested_timestamp_;
  std::map<Address, CallState> call_states_;
  std::map<ServerId, ReceivedVote> votes_;
};

}  // namespace nyala
