// The method of ddl_queue.proto.
#pragma once

#include "protocol/ddl_queue.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::QueueDdlRequest, pb::QueueDdlResponse> kQueueDdlMethod{
    {262}, PeerRole::kAdmin};

}  // namespace nyala
