// Makes tablets stamp all later work above a timestamp. docs/internals/replication.md has the
// argument.
#pragma once

#include "client/routing/fan_out.h"

namespace nyala::client_internal {

class TimestampClosure : public FanOut {
 public:
  /// With a `schema_version`, it ends with kSchemaMismatch if a tablet has a newer one, once the
  /// router has loaded that.
  TimestampClosure(Context& context, TabletSet tablets, Timestamp timestamp, Duration retry_timeout,
                   uint32_t schema_version = 0);

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  const Timestamp timestamp_;
  const uint32_t schema_version_;
};

}  // namespace nyala::client_internal
