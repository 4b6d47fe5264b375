// The masters' replicated state: tables, tablets, tablet servers, the DDL log and the values of
// sequences. Sans-IO.
#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "common/cluster_version.h"
#include "common/feature.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/transaction_id.h"
#include "master/catalog/catalog.pb.h"
#include "master/catalog/checkpoint_store.h"
#include "master/catalog/range_layout.h"
#include "master/catalog/reused_names.h"
#include "master/catalog/skipped_ids.h"
#include "master/indexed_map.h"

namespace nyala {

/// Invariants:
/// 1. Every tablet ID of a table's ranges has a record that is not dropped.
/// 2. IDs are never reused, so an allocated ID without a record belongs to a dropped tablet. That
///    holds even in a stale copy of the catalog, which may therefore drop such replicas.
/// 3. A transaction's commit is part of its DDL log entry, and lasts forever. Its abort is stored
///    until the next entry without is_staging, after which its expected_position rejects it.
class Catalog {
 public:
  /// The latest entries of the DDL log stay whole, for the responses to retries.
  static constexpr size_t kUncompactedEntryCount = 1000;
  /// Beyond this, an empty entry in the DDL log replaces the stored aborts.
  static constexpr size_t kMaxAbortedTransactionCount = 1000;

  explicit Catalog(const pb::CatalogState& state);
  /// The state of a new cluster.
  static pb::CatalogState make_initial_state(ClusterId cluster_id,
                                             ClusterVersion version = kSupportedVersions.newest);
  /// Leaves applied_index unset.
  pb::CatalogState make_state() const;

  /// Deterministic. An entry that returns an error has changed nothing. kConflict for a
  /// register_server entry means that the server's disk is stale, and for an update_sequence
  /// entry that the sequence does not have the expected value.
  Result<void> apply_entry(const pb::CatalogEntry& entry);

  ClusterId get_cluster_id() const { return cluster_id_; }
  const pb::ClusterVersions& get_cluster_versions() const { return cluster_versions_; }
  /// Unlike the process's VersionGate, this is the same on every master at each entry.
  bool is_feature_enabled(Feature feature) const {
    return cluster_versions_.cluster_version() >= feature.version;
  }
  bool is_bootstrapped() const { return is_bootstrapped_; }
  bool is_balancing_paused() const { return is_balancing_paused_; }
  TabletId get_next_tablet_id() const { return {next_id_}; }
  const SkippedIds& get_skipped_ids() const { return skipped_ids_; }
  /// True if the ID may have been allocated before the last recovery of the masters, so that the
  /// lost changes may have placed, moved or split its tablet.
  bool predates_recovery(TabletId tablet_id) const {
    return !skipped_ids_.get_ranges().empty() &&
           tablet_id.value < skipped_ids_.get_ranges().rbegin()->second;
  }
  /// Retired IDs are the allocated ones that belong to no tablet and are not skipped. The ranges
  /// are ascending. The count and the ranges include the tablets that only servers other than
  /// `server_id` keep: see pb::TabletRecord::keeper_ids.
  bool is_id_retired(TabletId tablet_id) const;
  uint64_t count_retired_ids(ServerId server_id = {}) const;
  std::vector<pb::IdRange> list_retired_ids(ServerId server_id = {}) const;
  uint64_t get_version() const { return ddl_log_.size(); }
  /// Returns the position of the last entry for which changes_definitions is true, or 0.
  uint64_t get_definition_position() const { return definition_position_; }
  /// Returns the position of the last entry with an effective_timestamp, or 0.
  uint64_t get_stamped_position() const { return stamped_position_; }
  /// Returns the existing tables for which `request` reuses a name. See ReusedNames::add_entry.
  std::set<TableId> list_outdated_tables(const pb::ChangeCatalogRequest& request) const;
  /// Returns the changes that, appended to a gateway's `request`, have the effect of
  /// ChangeTables::rejects_writes_to_reused_names, on the tablets of a staged table.
  std::vector<pb::TableChange> make_stale_write_rejections(
      const pb::ChangeCatalogRequest& request) const;
  /// Sets name_reuse_timestamp, lost_names, former_column_names and enum_rename_timestamp.
  void describe_name_changes(const pb::TableDefinition& table,
                             pb::GetTableResponse& response) const;

  const std::map<TableId, pb::TableRecord>& get_tables() const { return tables_; }
  const std::map<std::string, TableId>& get_table_ids() const { return table_ids_; }
  /// Those of tables, without the timestamp tablet.
  const IndexedMap<TabletId, pb::TabletRecord>& get_tablets() const { return tablets_; }
  /// Those of get_tablets with is_dropped.
  const std::set<TabletId>& get_dropped_tablet_ids() const { return dropped_tablet_ids_; }
  const pb::TimestampTabletRecord& get_timestamp_record() const { return timestamp_record_; }
  const pb::TabletRecord& get_timestamp_tablet() const { return timestamp_record_.tablet(); }
  bool is_timestamp_tablet_placed() const { return get_timestamp_tablet().has_membership(); }
  const pb::FenceRecord& get_fence() const { return timestamp_record_.fence(); }
  uint64_t get_enforced_fence_epoch() const { return timestamp_record_.enforced_epoch(); }
  bool is_fence_enforced() const { return get_enforced_fence_epoch() == get_fence().epoch(); }
  const std::map<ServerId, pb::ServerRecord>& get_servers() const { return servers_; }
  const pb::SqlObjectNames& get_sql_objects() const { return sql_objects_; }
  const std::map<uint64_t, pb::SequenceValue>& get_sequence_values() const {
    return sequence_values_;
  }
  /// See pb::ReadSequencesResponse.
  uint64_t get_recovery_position() const { return recovery_position_; }
  uint64_t get_recovery_count() const { return recovery_count_; }
  /// See pb::CatalogEntry::UpdateCluster::undrained_tablet_ids.
  bool is_tablet_undrained(TabletId id) const { return undrained_tablet_ids_.contains(id.value); }
  const pb::GatewayRecords& get_gateways() const { return gateways_; }
  const pb::ImportRecordList& get_import_records() const { return import_records_; }
  /// The entry at position P has index P - 1.
  const std::deque<pb::DdlEntry>& get_ddl_log() const { return ddl_log_; }
  const CheckpointStore& get_checkpoints() const { return checkpoints_; }

  /// Finds the table by `table_id` unless that is 0, and otherwise by `name`. Errors: kNotFound.
  Result<const pb::TableRecord*> find_table(TableId table_id, const std::string& name) const;
  /// Returns null if no request with that ID has succeeded.
  const pb::DdlEntry* find_ddl_entry(uint64_t request_id) const;
  /// Returns zero unless the transaction has committed.
  Timestamp find_commit_timestamp(const TransactionId& id) const;
  const std::set<TableId>& get_staged_table_ids() const { return staged_table_ids_; }
  /// The result has no value if the sequence was never updated.
  pb::SequenceValue find_sequence(uint64_t sequence_id) const;
  /// Returns SequenceLock.position, or 0 if the sequence has no lock.
  uint64_t find_sequence_lock(uint64_t sequence_id) const;
  /// True while a dropped tablet of the table, which may itself be dropped, can still serve.
  bool has_unfenced_tablets(TableId table_id) const { return unfenced_counts_.contains(table_id); }

 private:
  static constexpr uint64_t kFirstId = kCatalogTabletId.value + 1;

  class Transaction;

  Result<void> change_tables(const pb::CatalogEntry::ChangeTables& entry);
  Result<void> check_preconditions(const pb::ChangeCatalogRequest& request) const;
  bool holds_relation_locks(const pb::ChangeCatalogRequest& request) const;
  /// Requires an expected_position that is in the log.
  bool has_conflicting_entry(const pb::ChangeCatalogRequest& request) const;
  /// Assigns the position. These two return the result of ReusedNames::add_entry.
  std::set<TableId> append_ddl_entry(pb::DdlEntry entry);
  std::set<TableId> index_ddl_entry(const pb::DdlEntry& entry);
  /// Makes writers fetch the table again, as a part of the last entry of the DDL log.
  void reject_stale_writes(TableId table_id, uint64_t timestamp);
  /// Returns when the entry at `position`, which has changed `table`, took effect, or 0 for 0.
  Timestamp get_entry_timestamp(uint64_t position, const pb::TableDefinition& table) const;
  void stamp_ddl_entries(const pb::DdlTimestamps& stamp);
  Result<void> save_checkpoint(const pb::CatalogCheckpoint& checkpoint);
  void abort_transaction(const TransactionId& id);
  /// Replaces, creates or (if `table` is null) removes a table, and updates its tablet records.
  void store_table(TableId table_id, pb::TableRecord* table,
                   bool are_dropped_tablets_closed = false);
  void compact_ddl_log();
  void raise_cluster_versions(const pb::ClusterVersions& versions);
  Result<void> update_sequence(const pb::UpdateSequenceRequest& request);
  void update_gateways(const pb::UpdateGateways& update);
  void update_cluster(const pb::CatalogEntry::UpdateCluster& entry);
  void record_membership(const pb::TabletRecord& update);
  /// `placed_table_ids` has the tables whose last initial table the current entry has added.
  void place_range(const pb::CatalogEntry::PlaceRange& placement,
                   std::set<TableId>& placed_table_ids);
  void delete_tablet(TabletId tablet_id);
  void erase_tablet(TabletId tablet_id);
  /// Returns false unless the tablet has a record and is dropped.
  bool fence_tablet(TabletId tablet_id, uint64_t timestamp);
  /// Makes the outcome of producers' writes to the range of the dropped tablet unknown.
  void record_lost_producers(TabletId tablet_id, uint64_t timestamp);
  bool is_kept_by_others(TabletId tablet_id, ServerId server_id) const;
  void record_recovery(uint64_t skipped_id_count);
  void skip_to_version(uint64_t version);
  void skip_ids(uint64_t id_count);

  // In catalog_splits.cc.
  void update_splits(const pb::CatalogEntry::UpdateCluster& entry);
  void plan_split(pb::TabletRecord& parent);
  void complete_split(pb::TabletRecord& parent);
  void adopt_split(pb::TabletRecord& parent, const pb::CatalogEntry::AdoptSplit& adoption);

  // In catalog_adoptions.cc.
  void update_adoptions(const pb::CatalogEntry::UpdateCluster& entry);
  void adopt_table(const pb::CatalogEntry::AdoptTable& adoption, uint64_t timestamp);
  /// Gives `tablet`, which has a skipped ID, a record in `table_id`.
  pb::TabletRecord& adopt_tablet(const pb::TabletRecord& tablet, TableId table_id);
  /// Turns staged rewrites and truncations into skipped IDs, since their commit may be lost.
  void skip_staged_replacements();
  void replace_unreported_tablet(TabletId tablet_id);
  void restore_former_table(const pb::CatalogEntry::AbandonServers::FormerTable& former);
  /// Erases the tablets of `range`, and makes it one whose tablets start with rows.
  void clear_adopting_range(pb::TableRecord& table, pb::RangeRecord& range);

  // In catalog_servers.cc.
  Result<void> register_server(const pb::RegisterServerRequest& request);
  Result<void> set_server_mode(const pb::SetServerModeRequest& request);
  /// False if `address` has a voter, and the other voters that are not lost are no majority.
  bool has_timestamp_majority_without(const std::string& address) const;
  void declare_server_lost(pb::ServerRecord& server);
  void abandon_servers(const pb::CatalogEntry::AbandonServers& entry);
  /// Fences every process of `server` until it registers again.
  void fence_server(pb::ServerRecord& server);
  void fence_lost_servers();
  /// Covers the servers whose registration a recovery has lost too.
  void fence_all_servers();
  /// Merges `addition` into the record, and starts the next epoch.
  void extend_fence(const pb::FenceRecord& addition);
  void update_fence(const pb::CatalogEntry::UpdateFence& update);
  void create_fence();
  /// `reported_id` is that of a timestamp tablet which only the tablet servers know, or 0.
  void allocate_timestamp_tablet(TabletId reported_id);
  void update_timestamp_tablet(const pb::CatalogEntry::UpdateCluster& entry);

  ClusterId cluster_id_;
  pb::ClusterVersions cluster_versions_;
  uint64_t next_id_;
  SkippedIds skipped_ids_;
  bool is_bootstrapped_;
  bool is_balancing_paused_;
  uint64_t recovery_position_;
  uint64_t recovery_count_;
  std::map<TableId, pb::TableRecord> tables_;
  IndexedMap<TabletId, pb::TabletRecord> tablets_;
  pb::TimestampTabletRecord timestamp_record_;
  std::map<ServerId, pb::ServerRecord> servers_;
  std::deque<pb::DdlEntry> ddl_log_;
  CheckpointStore checkpoints_;
  /// Never removed, because a gateway that is late could otherwise start a sequence again.
  std::map<uint64_t, pb::SequenceValue> sequence_values_;
  std::map<uint64_t, uint64_t> sequence_lock_positions_;
  pb::SqlObjectNames sql_objects_;
  std::set<TransactionId> aborted_transactions_;
  pb::GatewayRecords gateways_;
  pb::ImportRecordList import_records_;
  std::set<uint64_t> undrained_tablet_ids_;

  // Derived from the above.
  std::set<TabletId> dropped_tablet_ids_;
  std::set<TabletId> kept_tablet_ids_;
  std::map<std::string, TableId> table_ids_;
  std::map<uint64_t, size_t> ddl_indexes_by_request_;
  std::map<TransactionId, Timestamp> commit_timestamps_;
  Timestamp last_commit_timestamp_;
  std::set<TableId> staged_table_ids_;
  /// The position of the last entry without is_staging.
  uint64_t last_change_position_ = 0;
  uint64_t definition_position_ = 0;
  uint64_t stamped_position_ = 0;
  ReusedNames reused_names_;
  std::map<TableId, size_t> unfenced_counts_;
  /// compact_ddl_log has nothing to do in this many leading entries.
  size_t compacted_count_ = 0;
};

/// Returns the two halves of a tablet whose split is planned or completed, or else none.
inline auto list_successor_ids(const pb::TabletRecord& tablet) {
  const uint64_t first_id = tablet.first_successor_id();
  return std::views::iota(first_id, first_id == 0 ? 0 : first_id + 2) |
         std::views::transform([](uint64_t id) { return TabletId{id}; });
}

size_t count_voters(const pb::Membership& membership);
/// Returns null if `server_id` is not a member.
const pb::Member* find_member(const pb::Membership& membership, ServerId server_id);

/// True if `membership`, from a log of `recovery_epoch`, follows the recorded one of `tablet`.
bool is_membership_newer(const pb::Membership& membership, uint64_t recovery_epoch,
                         const pb::TabletRecord& tablet);

/// True after pb::CatalogEntry::AbandonServers.
bool is_server_abandoned(const pb::ServerRecord& server);
/// True if the server was abandoned, replaced or declared lost. The fence record then has it.
bool is_server_lost(const pb::ServerRecord& server);
/// False if the server was replaced, has lost its address, or is being decommissioned.
bool is_server_permanent(const pb::ServerRecord& server);

}  // namespace nyala
