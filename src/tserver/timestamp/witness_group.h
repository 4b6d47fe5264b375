// The holder's side of a tablet server's write lease. docs/internals/replication.md has the
// argument.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "server/heartbeat/contact_log.h"

namespace nyala {

/// Either the tablet servers that have replicas, or the masters. Each answer of a *witness* is a
/// *grant* that lasts for kWriteLeaseDuration, and enough grants are a *lease*. While
/// its grant to a server lasts, a witness does not report that server as unresponsive.
///
/// It reads no clock and sends nothing. Not thread-safe.
class WitnessGroup {
 public:
  /// `includes_self`: this server is a member, in addition to those of set_members.
  explicit WitnessGroup(bool includes_self) : own_vote_count_(includes_self) {}

  /// Members have IDs, so that a server that has changed its address counts once.
  void set_members(std::set<uint64_t> witness_ids) { member_ids_ = std::move(witness_ids); }
  void add_member(uint64_t witness_id) { member_ids_.insert(witness_id); }
  const std::set<uint64_t>& get_members() const { return member_ids_; }
  /// Takes the answer to a call that began at `call_time`. Returns true if it follows a gap in the
  /// witness's grants, or changes the servers that the witness reports as unresponsive.
  bool record_grant(uint64_t witness_id, const Address& address, const pb::ContactRequest& request,
                    const pb::ContactResponse& response, MonotonicTime call_time,
                    MonotonicTime now);
  /// Returns a timestamp that a majority of the other members have recorded.
  Timestamp get_recorded_timestamp() const;

  /// Returns MonotonicTime::min() for a witness that has granted nothing.
  MonotonicTime get_grant_expiry(uint64_t witness_id) const;
  /// Returns until when a majority has grants without a gap since `start_time`. It may be in the
  /// past.
  MonotonicTime get_majority_expiry(MonotonicTime start_time) const {
    return get_quorum_expiry(get_required_count(), start_time);
  }
  /// The same for half of the members, towards which `stopped_count` need no grant.
  MonotonicTime get_half_expiry(MonotonicTime start_time, size_t stopped_count) const;
  /// Returns the witnesses with a current grant that have not reported `target` as unresponsive.
  std::vector<Address> list_witnesses_hearing(const Address& target, MonotonicTime now) const;
  /// True if a majority, or else every witness with a current grant, reports `target` as
  /// unresponsive. Requires that this server has not heard `target` for kWriteLeaseDuration.
  bool is_reported_unresponsive(const Address& target, MonotonicTime now) const;

 private:
  struct Grant {
    Address address;
    /// The arrival of the first answer after the last gap.
    MonotonicTime start_time;
    MonotonicTime expiry_time = MonotonicTime::min();
    std::set<Address> unresponsive_addresses;
    /// Of unresponsive_addresses, which a probe renews too.
    MonotonicTime report_expiry_time = MonotonicTime::min();
    Timestamp recorded_timestamp;
  };

  /// Returns the number of other members that make a majority.
  size_t get_required_count() const {
    return (member_ids_.size() + own_vote_count_) / 2 + 1 - own_vote_count_;
  }

  MonotonicTime get_quorum_expiry(size_t required_count, MonotonicTime start_time) const;

  const size_t own_vote_count_;
  std::set<uint64_t> member_ids_;
  /// By witness ID. Includes servers that may become members.
  std::map<uint64_t, Grant> grants_;
};

}  // namespace nyala
