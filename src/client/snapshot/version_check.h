// Shows that a table's routes were complete at a snapshot.
#pragma once

#include "client/routing/fan_out.h"

namespace nyala::client_internal {

class VersionCheck : public FanOut {
 public:
  /// Ends with kSchemaMismatch if `tablet` has a newer version than `routes` by `issued.timestamp`,
  /// once the router has loaded that.
  VersionCheck(Context& context, const RoutesHandle& routes, RemoteTablet* tablet,
               const IssuedTimestamp& issued, Duration retry_timeout);

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  const IssuedTimestamp issued_;
  const uint32_t schema_version_;
};

}  // namespace nyala::client_internal
