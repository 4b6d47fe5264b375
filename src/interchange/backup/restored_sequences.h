// The sequences of a table that is restored without the DDL log.
#pragma once

#include "interchange/backup/backup_manifest.h"
#include "interchange/backup/sequence_clauses.h"
#include "protocol/catalog_read.pb.h"

namespace nyala {

/// Returns the labels of the sequences that `table` uses but does not record. A label is the name
/// of the sequence in the form of a table name, or TABLE.COLUMN for an identity column.
Result<std::vector<std::string>> list_unrecorded_sequences(const pb::TableDefinition& table);

/// True if a sequence of `table` shows its schema to complete_sequences.
Result<bool> has_sequence_in_own_schema(const pb::TableDefinition& table);

/// Returns the rules of `table`, with the sequences and schema that older ones do not record.
Result<pb::SqlRules> complete_sequences(const pb::TableDefinition& table,
                                        const pb::BackupManifest& manifest,
                                        const SequenceClauses& logged_clauses);

/// Returns the rules of `table`, in which each sequence has a new ID, and a next_value beyond both
/// its value in `manifest` and the values of its column in `loaded_table`.
Result<pb::SqlRules> position_sequences(BlockingClient& client, const pb::TableDefinition& table,
                                        const TableHandle& loaded_table,
                                        const pb::BackupManifest& manifest,
                                        const SequenceClauses& logged_clauses,
                                        const ProgressObserver& observer);

/// Gives all uses of one sequence the ID and next_value of the furthest among them.
void merge_shared_sequences(std::span<pb::SqlRules* const> table_rules);

/// Makes a table share its sequence, instead of getting a new one, if another table that shared it
/// in `manifest` was restored earlier and has created it at or beyond the table's next_value.
/// Also decides the ownership that an older manifest does not record in `definition`.
void reuse_restored_sequences(const pb::BackupManifest& manifest,
                              const pb::ListTablesResponse& cluster,
                              const pb::TableDefinition& definition, pb::SqlRules& rules);

/// Returns `rules` with the IDs and first values that gateways will give its sequences. One whose
/// name is unknown or taken in `cluster` counts as unconfirmed, until a gateway corrects the rules.
pb::SqlRules predict_sequence_ids(const pb::ListTablesResponse& cluster, pb::SqlRules rules);

}  // namespace nyala
