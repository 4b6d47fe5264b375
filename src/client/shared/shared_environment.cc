// create_shared_environment of client/context.h.
#include "client/context.h"
#include "io/multiplexer.h"
#include "protocol/query_protocol.h"

namespace nyala::client_internal {

std::unique_ptr<Environment> create_shared_environment(Environment& environment,
                                                       const ClientOptions& options) {
  if (!options.shared_client) return nullptr;
  return create_multiplexed_environment(
      environment, {.address = options.shared_client->call_address,
                    .bulk_address = options.shared_client->stream_address,
                    .is_bulk_method = [](RpcMethod method) {
                      return method == kReadChunkMethod || method == kFetchOutputMethod;
                    }});
}

}  // namespace nyala::client_internal
