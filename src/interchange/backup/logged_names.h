// The schema of a table whose backup records it only in the statements of the DDL log.
#pragma once

#include <optional>
#include <string>

#include "interchange/backup/backup_manifest.h"

namespace nyala {

/// Before version 0.4.0, a definition does not say which dot of its name ends the schema's name.
/// Returns that name if the DDL log of `manifest` shows that it does not end at the first dot.
std::optional<std::string> find_logged_schema_name(const pb::BackupManifest& manifest,
                                                   const pb::TableDefinition& table);

}  // namespace nyala
