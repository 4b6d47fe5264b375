// The options of sequences whose backup, from version 0.2.0, has them only in the DDL log's text.
#pragma once

#include "interchange/backup/backup_manifest.h"
#include "interchange/backup/sequence_clauses.h"

namespace nyala {

/// Omits the statements that version 0.4.0 or a later one logged.
SequenceClauses parse_sequence_clauses(const pb::BackupManifest& manifest);

/// Replaces the default options of `sequence`, which `column_name` of `table` uses, by the logged
/// ones. Fails with kInvalidArgument if only a replay of the log can determine its next values.
Result<void> apply_logged_options(const pb::BackupManifest& manifest, const SequenceClauses& log,
                                  const pb::TableDefinition& table, const std::string& column_name,
                                  pb::SqlRules::Sequence& sequence);

/// As apply_logged_options, with a user's `options`. The default type is that of the column if
/// `is_column_sequence`, as for serial and identity columns, and otherwise bigint.
Result<void> apply_supplied_options(const SequenceOptions& options, const std::string& table_name,
                                    bool is_column_sequence, pb::SqlRules::Sequence& sequence);

}  // namespace nyala
