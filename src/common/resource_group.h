// The identity of a resource group. journal/design/resource-groups.md has the design.
#pragma once

#include <string_view>

#include "common/bytes.h"
#include "common/feature.h"

namespace nyala {

inline constexpr Feature kResourceGroupFeature{.version = 7, .name = "resource groups"};

inline constexpr uint32_t kDefaultCpuWeight = 100;
inline constexpr size_t kMaxResourceGroupCount = 256;
/// That of a PostgreSQL role.
inline constexpr size_t kMaxResourceGroupNameBytes = 63;

/// Never 0, which stands for no group.
inline uint64_t get_resource_group_id(std::string_view name) { return hash_bytes(name) | 1; }

}  // namespace nyala
