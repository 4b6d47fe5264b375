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

/// For opening a batch of a consumer with is_invalidated.
inline std::unexpected<Error> make_invalidated_consumer_error() {
  return make_error(ErrorCode::kSnapshotTooOld,
                    "a recovery of the masters or of a tablet may have lost changes that it has "
                    "read: drop it, create it again and reload its destination");
}

}  // namespace nyala
