#include "client/snapshot/version_check.h"

#include "client/context.h"

namespace nyala::client_internal {

VersionCheck::VersionCheck(Context& context, const RoutesHandle& routes, RemoteTablet* tablet,
                           const IssuedTimestamp& issued, Duration retry_timeout)
    : FanOut(context, {{routes}, {tablet}},
             {.method = kCheckVersionMethod,
              .routing = Routing::kLeaderFirst,
              .retry_timeout = retry_timeout,
              .schema_version = routes->table->schema.version,
              .snapshot = issued.timestamp}),
      issued_(issued),
      schema_version_(routes->table->schema.version) {}

std::string VersionCheck::encode_request(std::span<const uint32_t> positions, Duration timeout) {
  return encode_message(CheckVersionRequest{timeout, issued_, schema_version_, get_tablet_ids()});
}

Result<std::vector<TabletError>> VersionCheck::handle_response(const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<CheckVersionResponse>(bytes));
  for (const TabletId id : response.covered_tablets) RETURN_IF_ERROR(claim_tablets({&id, 1}));
  return std::move(response.errors);
}

}  // namespace nyala::client_internal
