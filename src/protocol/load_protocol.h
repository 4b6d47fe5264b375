// The requests with which a client has the rows of a load collected in a *build*, which becomes a
// file that every replica attaches. docs/internals/loads.md describes the protocol.
#pragma once

#include "common/feature.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr Feature kLoadFilesFeature{.version = 7, .name = "loads as attached files"};

/// The retry record of an attached write lasts this long, so that its repetition may wait in the
/// client for most of that time, and take its first_attempt when it is sent.
inline constexpr Duration kAttachedRecordLifetime = std::chrono::hours(1);

inline constexpr RpcMethod kLoadRowsMethod{170};  ///< These four require PeerRole::kReadWrite.
inline constexpr RpcMethod kAwaitBuildMethod{171};
inline constexpr RpcMethod kSealBuildMethod{172};
inline constexpr RpcMethod kRenewBuildMethod{173};
inline constexpr RpcMethod kTransferLoadFileMethod{174};  ///< These three are between servers.
inline constexpr RpcMethod kProposeAttachMethod{175};
inline constexpr RpcMethod kOfferBuildsMethod{176};

/// Unique among the builds of all servers, with high probability.
using BuildId = TaggedInteger<struct BuildIdTag, uint64_t>;

/// Adds a write to the open build of its tablet on any member, the *builder*. The response is a
/// LoadResponse with the build, and is delayed while the server's builds exceed their memory. The
/// write is not durable until that build has applied. It keeps its identity, so that kWriteMethod
/// can repeat it.
struct LoadRowsRequest {
  /// Its operations are the output of storage::pack_operations. It is not a producer's.
  TabletWrite write;
  /// Of the operations before their compression.
  uint32_t size_bytes = 0;
  uint32_t row_count = 0;
};

/// With kAwaitBuildMethod, the response is a LoadResponse with the result of all writes of the
/// client in the build. The build omits them if the client has no such call pending. For the build
/// 0 the response comes at once, and has only the clock.
///
/// With kSealBuildMethod, a one-way message: the client has no more rows, or needs its memory.
///
/// With kRenewBuildMethod, a one-way message: the client's writes in the build through
/// `last_sequence` may apply with `first_attempt`, if that is later than their own.
struct BuildRequest {
  TabletId tablet_id;
  BuildId build_id;
  ClientId client_id;
  uint64_t last_sequence = 0;
  Timestamp first_attempt;
};

/// What a failure means for the writes:
///
///   kNotFound, kReplicaLagging  Not applied. A member may take them again, in order.
///   kNotLeader                  The same. A leader_address names the tablet's new builder.
///   kOutcomeUnknown             They may have applied. Repeat them with kWriteMethod.
///   Any other                   Not applied. Send them with kWriteMethod.
struct LoadResponse {
  Timestamp server_clock;
  BuildId build_id;
  /// Of an awaited build, each of whose rows has the outcome kInserted.
  Timestamp commit_timestamp;
  std::optional<TabletError> failure;
};

}  // namespace nyala
