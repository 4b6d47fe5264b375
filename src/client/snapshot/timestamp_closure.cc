#include "client/snapshot/timestamp_closure.h"

#include "client/context.h"

namespace nyala::client_internal {

TimestampClosure::TimestampClosure(Context& context, TabletSet tablets, Timestamp timestamp,
                                   Duration retry_timeout, uint32_t schema_version)
    : FanOut(context, std::move(tablets),
             {.method = kCloseTimestampMethod,
              .routing = Routing::kLeaderFirst,
              .retry_timeout = retry_timeout,
              .schema_version = schema_version,
              .snapshot = timestamp,
              .has_small_calls = true}),
      timestamp_(timestamp),
      schema_version_(schema_version) {}

std::string TimestampClosure::encode_request(std::span<const uint32_t> positions,
                                             Duration timeout) {
  return encode_message(
      CloseTimestampRequest{timeout, timestamp_, schema_version_, get_tablet_ids(positions)});
}

Result<std::vector<TabletError>> TimestampClosure::handle_response(
    const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<CloseTimestampResponse>(bytes));
  for (const TabletId id : response.covered_tablets) RETURN_IF_ERROR(claim_tablets({&id, 1}));
  return std::move(response.errors);
}

}  // namespace nyala::client_internal
