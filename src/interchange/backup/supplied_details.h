// The details that an old backup without a DDL log lacks, and that only its user can supply.
#pragma once

#include <span>

#include "interchange/backup/backup.h"
#include "interchange/backup/backup_manifest.h"
#include "interchange/backup/sequence_clauses.h"

namespace nyala {

/// Sets the schema of each of `tables` whose name is ambiguous from `options.sql_names`, and
/// returns SequenceClauses::supplied_options from `options.sequence_definitions`. Fails with
/// kInvalidArgument if an argument is invalid or unused, or with a list of all missing arguments.
Result<std::map<std::string, SequenceOptions>> apply_supplied_details(
    const pb::BackupManifest& manifest, const RestoreOptions& options,
    std::span<pb::TableDefinition* const> tables);

}  // namespace nyala
