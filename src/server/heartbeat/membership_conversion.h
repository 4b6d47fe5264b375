// Conversions between the membership messages of the masters and the types of src/raft.
#pragma once

#include "protocol/heartbeat.pb.h"
#include "raft/configuration.h"

namespace nyala {

pb::Membership convert_to_message(const Configuration& configuration);
/// Does not validate the result.
Configuration convert_from_message(const pb::Membership& membership);
Result<ConfigurationChange> convert_from_message(const pb::ChangeMembership& message);

}  // namespace nyala
