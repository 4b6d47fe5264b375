// The limits that resource groups put on a server's reads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include "io/rpc.h"
#include "protocol/request_origin.h"
#include "tserver/permit/step_queue.h"

namespace nyala {

namespace pb {
class ResourceGroups;
}

/// The defaults are those of a read without a group.
struct ReadLimits {
  ResourceGroup group;
  /// Of one scan's state, or of one task.
  size_t memory_bytes = SIZE_MAX;
  /// These two are set only for native clients, since gateways apply them to whole statements.
  std::optional<Duration> timeout;
  uint32_t concurrency = UINT32_MAX;
};

/// Thread ownership: the event loop.
class GroupLimits {
 public:
  /// Counts as one running read until it is destroyed, on any thread.
  using Slot = std::shared_ptr<const void>;

  void update_groups(const pb::ResourceGroups& groups);
  /// A group that is not defined has no limits. Call it in the request's handler.
  ReadLimits find_limits(const RpcResponder& responder,
                         const std::optional<RequestOrigin>& origin) const;
  /// Errors: kResourceExhausted, after which the client retries.
  Result<Slot> acquire_slot(const ReadLimits& limits);
  /// Returns an empty string for an unknown group.
  std::string find_name(uint64_t group_id) const;

 private:
  struct Group {
    std::string name;
    ReadLimits limits;
    /// Each Slot is a copy.
    Slot slot = std::make_shared<char>();
  };

  absl::flat_hash_map<uint64_t, Group> groups_;
};

}  // namespace nyala
