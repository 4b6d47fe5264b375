// A resource group is a role with a setting nyala.group_*, so the DDL log, checkpoints, backups and
// dumps carry it like any role. This file defines those settings, and reads them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/resource_group.h"
#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// A limit of 0 is none.
struct GroupDefinition {
  Oid role_id = InvalidOid;
  uint64_t id = 0;
  std::string name;
  int cpu_weight = kDefaultCpuWeight;
  int concurrency = 0;
  int memory_kibibytes = 0;
  int timeout_ms = 0;
};

/// Call it from _PG_init.
void define_group_settings();
/// A step of the utility hook. Rejects a definition that would have no effect, or that the cluster
/// cannot honor.
void check_group_statement(const UtilityCall& call);

// These two read the latest catalog. They require C++ mode and a transaction.

/// Ordered by name.
std::vector<GroupDefinition> read_resource_groups();
/// Returns the group that the fewest memberships lead to, and of several the first by name.
std::optional<GroupDefinition> find_resource_group(Oid role_id);

}  // namespace nyala
