// Serves the requests of protocol/view_protocol.h. It keeps no state between them.
#pragma once

#include "tserver/read/read_service.h"

namespace nyala {

/// Thread ownership: the event loop.
class ViewService {
 public:
  /// Registers its handlers with `rpc_server`.
  ViewService(RpcServer& rpc_server, ReadService& reads, TabletRegistry& registry);

 private:
  void handle_build_view(const SharedBytes& encoded, RpcResponder responder);
  void handle_read_changes(const SharedBytes& encoded, RpcResponder responder);

  ReadService& reads_;
  TabletRegistry& registry_;
};

}  // namespace nyala
