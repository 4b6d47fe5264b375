// The methods with the messages of version.proto.
#pragma once

#include "common/version_gate.h"
#include "protocol/master_client.h"
#include "protocol/version.pb.h"

namespace nyala {

/// How long a caller of kExchangeVersionsMethod waits.
inline constexpr Duration kVersionExchangeTimeout = std::chrono::seconds(2);

/// Served by every server. The request and the response are the pb::ProcessVersion of their sender.
inline constexpr RpcMethod kExchangeVersionsMethod{290};
/// Served by a server that waits at its UpgradeBarrier. The request and the response are empty.
inline constexpr RpcMethod kForceUpgradeMethod{291};
/// The response lists no processes.
inline constexpr ProtobufMethod<pb::VersionRequest, pb::VersionStatus> kGetClusterVersionsMethod{
    {292}, PeerRole::kServer};
inline constexpr ProtobufMethod<pb::VersionRequest, pb::VersionStatus> kGetVersionStatusMethod{
    {293}, PeerRole::kReadOnly, kVersionExchangeTimeout};
/// Fails with kConflict while a server does not answer or a process runs an older release.
inline constexpr ProtobufMethod<pb::VersionRequest, pb::VersionStatus> kFinalizeUpgradeMethod{
    {294}, PeerRole::kAdmin, kVersionExchangeTimeout};

inline pb::ProcessVersion describe_program(const ProgramVersion& program) {
  pb::ProcessVersion version;
  version.set_release(program.release);
  version.set_oldest_version(program.supported_versions.oldest);
  version.set_newest_version(program.supported_versions.newest);
  return version;
}

}  // namespace nyala
