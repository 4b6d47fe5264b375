// The masters' RPC methods for change consumers.
#pragma once

#include "protocol/change_consumer.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::ListConsumersRequest, pb::ConsumerList> kListConsumersMethod{
    {245}, PeerRole::kReadOnly};
/// Returns the table's consumers after the update.
inline constexpr ProtobufMethod<pb::UpdateConsumerRequest, pb::ConsumerList> kUpdateConsumerMethod{
    {246}, PeerRole::kReadWrite};

}  // namespace nyala
