// The rules for changing one table's record. Pure and deterministic.
#pragma once

#include "common/data/schema.h"
#include "common/result.h"
#include "master/catalog/catalog.pb.h"

namespace nyala {

/// Returns the record of a new table. Takes the table and tablet IDs from `next_id`.
Result<pb::TableRecord> make_table_record(const std::string& name, const pb::CreateTable& request,
                                          uint64_t& next_id);

/// Applies any change but create_table and drop_table. Takes new tablet IDs from `next_id`. A
/// change that removes rows raises earliest_snapshot above `timestamp`. After an error, `table` is
/// unspecified. `schema` is the table's decoded schema, before and after the call.
Result<void> alter_table_record(pb::TableRecord& table, Schema& schema,
                                const pb::TableChange& change, uint64_t timestamp,
                                uint64_t& next_id);

/// Returns a staged table with the schema and ranges of `table`, and IDs from `next_id`.
pb::TableRecord make_staged_record(const pb::TableRecord& table, uint64_t& next_id);
/// Replaces the tablets of `table`, none of which may have been placed, by those of `staged`.
Result<void> attach_staged_ranges(pb::TableRecord& table, const pb::TableRecord& staged);

/// Leaves in initial_tables exactly those that the ranges use, and converts legacy_initial_table.
void compact_initial_tables(pb::TableRecord& table);

/// Raises earliest_snapshot above `timestamp`.
void reject_snapshots_through(pb::TableDefinition& table, uint64_t timestamp);

uint32_t get_schema_version(const pb::TableDefinition& table);

/// Returns the least number of tablets that each range has once its due splits are completed.
uint32_t get_range_tablet_count(const pb::TableDefinition& table);
bool is_range_below(const pb::RangeBounds& left, const pb::RangeBounds& right);

/// Adds an entry to pb::TableRecord::lost_versions.
void reserve_lost_versions(pb::TableRecord& table);
/// Returns the entry that has `schema_version`, or null.
const pb::TableRecord::LostVersions* find_lost_versions(const pb::TableRecord& table,
                                                        uint32_t schema_version);
/// Implements pb::CatalogEntry::UpdateCluster::diverged_table_ids.
void record_lost_changes(pb::TableRecord& table);

}  // namespace nyala
