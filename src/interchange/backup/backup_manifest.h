// What backup and restore share: the manifest and the masters' DDL log.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/master_call.h"
#include "interchange/backup/backup.pb.h"
#include "interchange/progress.h"

namespace nyala {

inline constexpr Duration kCatalogTimeout = std::chrono::seconds(30);

/// What the DDL log adds to the definitions of tables, for messages.
inline constexpr std::string_view kSqlDefinitions =
    "views, functions (with the CHECK constraints and defaults that call them), comments, owners, "
    "roles, grants, policies and the sequences that no default uses";

/// Returns the DDL log through `last_position`, with each restore replaced by its nested entries.
/// Those through `recovery_position` get precedes_recovery.
Result<std::vector<pb::DdlEntry>> read_ddl_log(BlockingClient& client, uint64_t last_position,
                                               bool skips_redundant_entries = false,
                                               uint64_t recovery_position = 0);

inline bool has_sql_statements(const auto& entries) {
  return std::ranges::any_of(
      entries, [](const pb::DdlEntry& entry) { return !entry.sql_payload().empty(); });
}

}  // namespace nyala
