// The SQL objects that the rules of a table need, if it is restored without the DDL log.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "common/result.h"
#include "interchange/backup/backup.pb.h"

namespace nyala {

/// Returns the unquoted schema and name of pb::SqlRules::Sequence::name.
std::pair<std::string, std::string> split_qualified_name(std::string_view name_sql);

/// Fails with kNotFound if a CHECK constraint or default of `table` uses a function that `objects`
/// lacks, or a relation that is in neither `objects`, `table_names` nor the table's own sequences.
Result<void> check_rule_dependencies(const pb::TableDefinition& table,
                                     const pb::SqlObjectNames& objects,
                                     const std::set<std::string>& table_names);

/// Returns the names and types of the key columns, or "" if there are none.
std::string describe_primary_key(const pb::TableDefinition& table);

/// Removes the partitions whose names are taken, and the foreign keys whose tables are absent or
/// have another key. `keys` has describe_primary_key by table name. Returns a notice for each.
std::vector<std::string> remove_unavailable_objects(pb::BackupManifest::Table& source,
                                                    const pb::SqlObjectNames& objects,
                                                    const std::map<std::string, std::string>& keys);

}  // namespace nyala
