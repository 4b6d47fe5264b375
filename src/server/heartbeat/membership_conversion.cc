#include "server/heartbeat/membership_conversion.h"

namespace nyala {

pb::Membership convert_to_message(const Configuration& configuration) {
  pb::Membership membership;
  membership.set_index(configuration.index.value);
  membership.set_preferred_leader(configuration.preferred_leader.value);
  for (const Member& member : configuration.members) {
    pb::Member& message = *membership.add_members();
    message.set_server_id(member.server_id.value);
    message.set_address(member.address);
    message.set_is_learner(!member.is_voter);
  }
  return membership;
}

Configuration convert_from_message(const pb::Membership& membership) {
  Configuration configuration{.index = {membership.index()},
                              .preferred_leader = {membership.preferred_leader()}};
  for (const pb::Member& member : membership.members()) {
    configuration.members.push_back({{member.server_id()}, member.address(), !member.is_learner()});
  }
  return configuration;
}

Result<ConfigurationChange> convert_from_message(const pb::ChangeMembership& message) {
  using enum ConfigurationChange::Kind;
  const LogIndex index{message.expected_index()};
  switch (message.change_case()) {
    case pb::ChangeMembership::kAddLearner:
      return ConfigurationChange{
          kAddLearner, {message.add_learner().server_id()}, message.add_learner().address(), index};
    case pb::ChangeMembership::kPromoteLearner:
      return ConfigurationChange{kPromoteLearner, {message.promote_learner()}, {}, index};
    case pb::ChangeMembership::kRemoveMember:
      return ConfigurationChange{kRemoveMember, {message.remove_member()}, {}, index};
    case pb::ChangeMembership::kSetPreferredLeader:
      return ConfigurationChange{kSetPreferredLeader, {message.set_preferred_leader()}, {}, index};
    case pb::ChangeMembership::kSetAddress:
      return ConfigurationChange{
          kSetAddress, {message.set_address().server_id()}, message.set_address().address(), index};
    default:
      return make_error(ErrorCode::kUnsupported, "unknown membership change");
  }
}

}  // namespace nyala
