// Serves the requests of protocol/view_protocol.h. It keeps no state between them.
#pragma once

#include "server/timestamp_membership.h"
#include "tserver/read/read_service.h"

namespace nyala {

/// Thread ownership: the event loop.
class ViewService {
 public:
  /// Registers its handlers with `rpc_server`.
  ViewService(RpcServer& rpc_server, ReadService& reads, TabletRegistry& registry,
              const TimestampMembership& membership);

 private:
  void handle_build_view(const SharedBytes& encoded, RpcResponder responder);
  void handle_read_changes(const SharedBytes& encoded, RpcResponder responder);

  ReadService& reads_;
  TabletRegistry& registry_;
  const TimestampMembership& membership_;
  /// What the fence record of this epoch adds to the recovery epoch of each tablet.
  uint64_t fence_epoch_ = 0;
  uint64_t epoch_offset_ = 0;
};

}  // namespace nyala
