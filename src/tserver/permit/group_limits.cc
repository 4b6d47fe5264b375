#include "tserver/permit/group_limits.h"

#include <utility>

#include "common/resource_group.h"
#include "protocol/resource_group.pb.h"

namespace nyala {

static_assert(ResourceGroup().cpu_weight == kDefaultCpuWeight);

void GroupLimits::update_groups(const pb::ResourceGroups& groups) {
  auto old_groups = std::exchange(groups_, {});
  for (const pb::ResourceGroup& definition : groups.groups()) {
    const uint64_t id = get_resource_group_id(definition.name());
    Group& group = groups_[id] = std::move(old_groups[id]);
    group.name = definition.name();
    group.limits = {.group = {id, std::max(definition.cpu_weight(), 1U)}};
    if (definition.memory_bytes() != 0) group.limits.memory_bytes = definition.memory_bytes();
    if (definition.concurrency() != 0) group.limits.concurrency = definition.concurrency();
    if (definition.timeout_ms() != 0)
      group.limits.timeout = std::chrono::milliseconds(definition.timeout_ms());
  }
}

ReadLimits GroupLimits::find_limits(const RpcResponder& responder,
                                    const std::optional<RequestOrigin>& origin) const {
  if (groups_.empty()) return {};
  const uint64_t credentials_group_id = responder.get_group_id(0);
  const auto group = groups_.find(responder.get_group_id(origin ? origin->group_id : 0));
  if (group == groups_.end()) return {};
  const ReadLimits& limits = group->second.limits;
  return credentials_group_id != 0 ? limits : ReadLimits{limits.group, limits.memory_bytes};
}

Result<GroupLimits::Slot> GroupLimits::acquire_slot(const ReadLimits& limits) {
  if (limits.concurrency == UINT32_MAX) return nullptr;
  const auto group = groups_.find(limits.group.id);
  if (group == groups_.end()) return nullptr;
  if (std::cmp_less_equal(group->second.slot.use_count(), limits.concurrency))
    return group->second.slot;
  return make_error(ErrorCode::kResourceExhausted,
                    "resource group \"{}\" is running {} reads on this server", group->second.name,
                    limits.concurrency);
}

std::string GroupLimits::find_name(uint64_t group_id) const {
  const auto group = groups_.find(group_id);
  return group != groups_.end() ? group->second.name : "";
}

}  // namespace nyala
