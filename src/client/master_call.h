// Any method of protocol/*_methods.h through a client: schema changes, the gateways' DDL log and
// administration. This is the only header of the client that includes protobuf.
#pragma once

#include <memory>
#include <optional>

#include "client/blocking_client.h"
#include "protocol/master_client.h"

namespace nyala {
namespace pb {
class GetTableResponse;
}

/// Converts and validates a response of kGetTableMethod. kUnavailable if a tablet is not placed
/// yet, or a dropped one is not fenced yet.
Result<TableHandle> convert_table(const pb::GetTableResponse& response);
/// As convert_table, with Table::cluster_id.
Result<TableHandle> convert_cluster_table(const pb::GetTableResponse& response,
                                          ClusterId cluster_id);

/// Runs MasterClient::send_call to its end. After kCancelled, the request may still take effect.
template <class Request, class Response>
Result<Response> call_master(BlockingClient& client, ProtobufMethod<Request, Response> method,
                             const Request& request, Duration timeout) {
  auto result = std::make_shared<std::optional<Result<Response>>>();
  client.get_async_client().get_master_client().send_call(
      method, request, timeout,
      [result](Result<Response> response) { *result = std::move(response); });
  if (client.wait_until([&] { return result->has_value(); })) return **std::move(result);
  return make_error(ErrorCode::kCancelled, "call_master: interrupted: method={}", method.id);
}

}  // namespace nyala
