// The RPC methods of catalog_read.proto.
#pragma once

#include "protocol/catalog_read.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::GetTableRequest, pb::GetTableResponse> kGetTableMethod{
    {201}, PeerRole::kReadOnly};
inline constexpr ProtobufMethod<pb::ListTablesRequest, pb::ListTablesResponse> kListTablesMethod{
    {202}, PeerRole::kReadOnly};
/// Requires kAdmin, because the DDL log holds password verifiers.
inline constexpr ProtobufMethod<pb::ReadDdlLogRequest, pb::ReadDdlLogResponse> kReadDdlLogMethod{
    {203}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::LocateTabletsRequest, pb::LocateTabletsResponse>
    kLocateTabletsMethod{{224}, PeerRole::kServer};
inline constexpr ProtobufMethod<pb::MarkRedundantDdlRequest, pb::MarkRedundantDdlResponse>
    kMarkRedundantDdlMethod{{226}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::ExpandTablesRequest, pb::ExpandTablesResponse>
    kExpandTablesMethod{{235}, PeerRole::kReadWrite};
/// The longest that a bulk load waits for kExpandTablesMethod.
inline constexpr Duration kMaxExpansionWait = std::chrono::seconds(5);
/// Like kReadDdlLogMethod, but it reads only after_position, and no entry has a sql_payload.
inline constexpr ProtobufMethod<pb::ReadDdlLogRequest, pb::ReadDdlLogResponse>
    kReadTableChangesMethod{{261}, PeerRole::kReadOnly};

}  // namespace nyala
