// The membership of one Raft group.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/result.h"

namespace nyala {

inline constexpr size_t kMaxMemberCount = 15;

struct Member {
  ServerId server_id;
  /// "host:port".
  std::string address;
  /// A learner receives the log, but neither votes nor counts toward a majority.
  bool is_voter = true;
  /// As the leader knew it at the last promotion, or 0. So every voter can reject the member's
  /// older copies, even one that has never heard the member.
  uint64_t disk_generation = 0;

  bool operator==(const Member&) const = default;
};

/// A configuration takes effect on a replica when it is appended to that replica's log.
struct Configuration {
  /// The index of the entry that holds it. Zero for a group's initial configuration.
  LogIndex index;
  std::vector<Member> members;
  /// The voter that campaigns first and to which leadership returns. May be zero.
  ServerId preferred_leader;

  /// Returns null if `server_id` is not a member.
  const Member* find_member(ServerId server_id) const;
  bool has_voter(ServerId server_id) const;
  size_t count_voters() const;

  bool operator==(const Configuration&) const = default;
};

struct ConfigurationChange {
  enum class Kind : uint8_t {
    kAddLearner = 1,  ///< The learner copies the group's state by itself.
    kPromoteLearner,
    kRemoveMember,
    kSetPreferredLeader,
    kSetAddress,
  };

  Kind kind = Kind::kAddLearner;
  ServerId server_id;
  /// For kAddLearner and kSetAddress.
  std::string address;
  /// The change is rejected with kConflict unless this is the current Configuration::index.
  LogIndex expected_index;
  /// For kPromoteLearner: the new Member::disk_generation of each member, in their order, or empty.
  std::vector<uint64_t> disk_generations;
};

/// Returns kInvalidArgument unless there is a voter, member IDs are distinct and nonzero, there are
/// at most kMaxMemberCount, and the preferred leader is zero or a voter.
Result<void> validate_configuration(const Configuration& configuration);

/// Returns `configuration` after `change`, with the same index.
/// Errors: kConflict, kInvalidArgument.
Result<Configuration> apply_configuration_change(const Configuration& configuration,
                                                 const ConfigurationChange& change);

std::string encode_configuration(const Configuration& configuration);
/// Returns kCorruption for malformed input or an invalid configuration.
Result<Configuration> decode_configuration(std::string_view bytes);

}  // namespace nyala
