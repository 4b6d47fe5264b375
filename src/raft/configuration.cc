#include "raft/configuration.h"

#include <algorithm>
#include <ranges>

#include "common/bytes.h"

namespace nyala {
namespace {

constexpr uint8_t kVoterFlag = 1;
constexpr uint8_t kDiskGenerationFlag = 2;

}  // namespace

const Member* Configuration::find_member(ServerId server_id) const {
  const auto member = std::ranges::find(members, server_id, &Member::server_id);
  return member == members.end() ? nullptr : &*member;
}

bool Configuration::has_voter(ServerId server_id) const {
  const Member* member = find_member(server_id);
  return member != nullptr && member->is_voter;
}

size_t Configuration::count_voters() const {
  return std::ranges::count(members, true, &Member::is_voter);
}

Result<void> validate_configuration(const Configuration& configuration) {
  if (configuration.count_voters() == 0 || configuration.members.size() > kMaxMemberCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "configuration needs a voter and at most {} members: voter_count={} "
                      "member_count={}",
                      kMaxMemberCount, configuration.count_voters(), configuration.members.size());
  }
  for (const Member& member : configuration.members) {
    if (!member.server_id || configuration.find_member(member.server_id) != &member) {
      return make_error(ErrorCode::kInvalidArgument,
                        "configuration has a zero or repeated member: server_id={}",
                        member.server_id);
    }
  }
  if (configuration.preferred_leader && !configuration.has_voter(configuration.preferred_leader)) {
    return make_error(ErrorCode::kInvalidArgument, "preferred_leader={} is not a voter",
                      configuration.preferred_leader);
  }
  return {};
}

Result<Configuration> apply_configuration_change(const Configuration& configuration,
                                                 const ConfigurationChange& change) {
  using enum ConfigurationChange::Kind;
  if (change.expected_index != configuration.index) {
    return make_error(ErrorCode::kConflict, "configuration index differs: expected={} actual={}",
                      change.expected_index, configuration.index);
  }
  Configuration changed = configuration;
  const auto member = std::ranges::find(changed.members, change.server_id, &Member::server_id);
  if (change.kind != kAddLearner && member == changed.members.end()) {
    return make_error(ErrorCode::kInvalidArgument, "server_id={} is not a member",
                      change.server_id);
  }
  switch (change.kind) {
    case kAddLearner:
      changed.members.push_back({change.server_id, change.address, /*is_voter=*/false});
      break;
    case kPromoteLearner:
      member->is_voter = true;
      for (auto [other, generation] : std::views::zip(changed.members, change.disk_generations))
        other.disk_generation = generation;
      break;
    case kRemoveMember:
      changed.members.erase(member);
      if (changed.preferred_leader == change.server_id) changed.preferred_leader = {};
      break;
    case kSetPreferredLeader:
      changed.preferred_leader = change.server_id;
      break;
    case kSetAddress:
      member->address = change.address;
      break;
  }
  RETURN_IF_ERROR(validate_configuration(changed));
  return changed;
}

std::string encode_configuration(const Configuration& configuration) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_varint(configuration.index.value);
  writer.write_fixed(configuration.preferred_leader);
  writer.write_varint(configuration.members.size());
  for (const Member& member : configuration.members) {
    writer.write_fixed(member.server_id);
    writer.write_string(member.address);
    writer.write_fixed<uint8_t>((member.is_voter ? kVoterFlag : 0) |
                                (member.disk_generation != 0 ? kDiskGenerationFlag : 0));
    if (member.disk_generation != 0) writer.write_fixed(member.disk_generation);
  }
  return bytes;
}

Result<Configuration> decode_configuration(std::string_view bytes) {
  ByteReader reader(bytes);
  Configuration configuration;
  configuration.index = {reader.read_varint()};
  configuration.preferred_leader = reader.read_fixed<ServerId>();
  configuration.members.resize(std::min(reader.read_count(), kMaxMemberCount + 1));
  for (Member& member : configuration.members) {
    member.server_id = reader.read_fixed<ServerId>();
    member.address = reader.read_string();
    const auto flags = reader.read_fixed<uint8_t>();
    member.is_voter = (flags & kVoterFlag) != 0;
    if ((flags & kDiskGenerationFlag) != 0) member.disk_generation = reader.read_fixed<uint64_t>();
  }
  if (reader.has_failed() || !reader.is_at_end() || !validate_configuration(configuration)) {
    return make_error(ErrorCode::kCorruption, "decode_configuration: malformed input: size={}",
                      bytes.size());
  }
  return configuration;
}

}  // namespace nyala
