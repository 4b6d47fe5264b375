#include "master/catalog/catalog.h"

#include "master/catalog/catalog_features.h"
#include "master/catalog/change_consumers.h"

#include <algorithm>
#include <optional>
#include <set>

#include "common/limits.h"
#include "master/catalog/definition_trimmer.h"
#include "master/catalog/import_records.h"
#include "master/catalog/removed_producers.h"
#include "master/catalog/sql_object_checks.h"
#include "master/catalog/table_change.h"
#include "master/catalog/table_rewrites.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"
#include "protocol/permanent_id.h"

namespace nyala {
namespace {

std::unexpected<Error> make_table_not_found(TableId table_id, const std::string& name) {
  return table_id ? make_error(ErrorCode::kNotFound, "table with ID {} does not exist", table_id)
                  : make_error(ErrorCode::kNotFound, "table \"{}\" does not exist", name);
}

std::set<TabletId> collect_tablet_ids(const pb::TableRecord& table) {
  std::set<TabletId> tablet_ids;
  for (const pb::RangeRecord& range : table.ranges()) {
    tablet_ids.insert_range(list_tablet_ids(range));
  }
  return tablet_ids;
}

/// Converts a record of release 0.4.0 or earlier.
void list_implicit_tablets(pb::TableRecord& table) {
  for (pb::RangeRecord& range : *table.mutable_ranges()) {
    if (range.tablets().empty())
      add_range_tablets(range, table.definition().partition_schema().bucket_count(), 0);
  }
  if (table.has_before_range_drop()) list_implicit_tablets(*table.mutable_before_range_drop());
}

bool is_staging_request(const pb::ChangeCatalogRequest& request) {
  return !request.staged_change_indexes().empty() || !request.abandoned_table_ids().empty() ||
         request.locked_sequence_id() != 0 || request.has_relation_lock() ||
         !request.released_lock_ids().empty();
}

void mark_redundant_entries(const pb::MarkRedundantDdlRequest& request,
                            std::deque<pb::DdlEntry>& ddl_log) {
  if (request.after_position() >= request.last_position() ||
      request.last_position() > ddl_log.size())
    return;
  pb::DdlEntry& first_entry = ddl_log[request.after_position()];
  first_entry.set_last_redundant_position(
      std::max(first_entry.last_redundant_position(), request.last_position()));
}

/// Returns by ID the positions of the pb::RelationLocks that have not ended.
std::map<uint64_t, uint64_t> list_relation_locks(const Catalog& catalog) {
  std::map<uint64_t, uint64_t> positions;
  for (const pb::DdlEntry& entry :
       catalog.get_ddl_log() | std::views::drop(catalog.get_definition_position())) {
    if (entry.has_relation_lock()) positions[entry.request_id()] = entry.position();
    for (const uint64_t lock_id : entry.released_lock_ids()) positions.erase(lock_id);
  }
  return positions;
}

/// Gateways could not show a table that has the name of a view or sequence. PostgreSQL has already
/// checked the names in a gateway's own request, which may also have released one.
Result<void> check_native_table_names(const pb::ChangeCatalogRequest& request,
                                      const pb::SqlObjectNames& sql_objects) {
  if (!request.sql_payload().empty() || is_staging_request(request)) return {};
  for (const pb::TableChange& change : request.changes()) {
    if (!change.has_create_table() && !change.has_rename_table()) continue;
    const std::string& name =
        change.has_create_table() ? change.table_name() : change.rename_table();
    if (std::ranges::contains(sql_objects.relation_names(), name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "table name \"{}\" belongs to a SQL view or sequence, or to a primary key",
                        name);
    }
  }
  return {};
}

}  // namespace

/// Applies table changes to copies of the records, so that a failed request changes nothing.
class Catalog::Transaction {
 public:
  /// Unless `commit_timestamp` is 0, the removed tablets have voted, and close at that timestamp.
  Transaction(Catalog& catalog, uint64_t timestamp, uint64_t commit_timestamp)
      : catalog_(catalog),
        timestamp_(timestamp),
        commit_timestamp_(commit_timestamp),
        next_id_(catalog.next_id_) {}

  /// `sql_objects` is present for a change that PostgreSQL has not checked.
  Result<pb::DdlEntry::AppliedChange> apply_change(const pb::TableChange& change,
                                                   std::optional<pb::SqlObjectNames>& sql_objects) {
    const uint64_t first_free_id = next_id_;
    ASSIGN_OR_RETURN(const TableId table_id,
                     change.has_create_table() ? create_table(change) : copy_table(change));
    std::optional<pb::TableRecord>& table = changed_tables_[table_id];
    const std::string name = table->definition().name();
    const uint64_t earliest_snapshot = table->definition().earliest_snapshot();
    if (sql_objects) {
      RETURN_IF_ERROR(update_sql_dependencies(change, table->definition(), *sql_objects));
    }
    if (change.has_rename_table()) RETURN_IF_ERROR(check_name_is_free(change.rename_table()));
    if (!change.has_create_table() && !change.has_drop_table()) {
      if (auto altered = alter_table(table_id, *table, change); !altered) {
        return add_context(altered.error(), fmt::format("alter table \"{}\"", name));
      }
    }
    if (commit_timestamp_ != 0 && (change.has_create_table() || removes_tablets(change))) {
      pb::TableDefinition& definition = *table->mutable_definition();
      definition.set_earliest_snapshot(std::max(earliest_snapshot, commit_timestamp_));
      if (removes_tablets(change)) definition.set_catalog_commit_timestamp(commit_timestamp_);
    }
    if (change.staged_table_id() != 0) attachments_[{change.staged_table_id()}] = table_id;
    if (next_id_ > first_free_id) RETURN_IF_ERROR(check_tablet_count());
    pb::DdlEntry::AppliedChange applied;
    *applied.mutable_change() = change;
    applied.mutable_change()->set_table_id(table_id.value);
    applied.mutable_change()->set_table_name(name);
    *applied.mutable_table() = table->definition();
    changed_table_ids_[name] = {};
    if (change.has_drop_table()) {
      dropped_table_ = std::exchange(table, std::nullopt);
    } else {
      changed_table_ids_[table->definition().name()] = table_id;
    }
    return applied;
  }

  /// Replaces the changes by the creation of staged tables. `entry` has the applied changes.
  Result<void> stage_tables(const pb::ChangeCatalogRequest& request, pb::DdlEntry& entry) {
    const auto final_tables = std::exchange(changed_tables_, {});
    const pb::DdlEntry validated = std::exchange(entry, {});
    changed_table_ids_.clear();
    attachments_.clear();
    rewrites_.clear();
    next_id_ = catalog_.next_id_;
    for (const uint32_t index : request.staged_change_indexes()) {
      const auto source =
          std::cmp_less(index, validated.changes_size())
              ? final_tables.at({validated.changes(static_cast<int>(index)).table().table_id()})
              : std::nullopt;
      if (!source) {
        return make_error(ErrorCode::kInvalidArgument,
                          "staged_change_index={} is not a change of a remaining table", index);
      }
      pb::TableRecord table = make_staged_record(*source, next_id_);
      table.set_owner_id(request.reader_id());
      if (const uint64_t id = source->definition().table_id(); id < catalog_.next_id_) {
        table.set_truncated_table_id(id);
      }
      *entry.add_changes()->mutable_table() = table.definition();
      changed_tables_[{table.definition().table_id()}] = std::move(table);
      RETURN_IF_ERROR(check_tablet_count());
    }
    return {};
  }

  /// Gives each table the tablets of its staged table.
  Result<void> attach_staged_tables() {
    for (const auto& [staged_id, table_id] : attachments_) {
      if (!catalog_.staged_table_ids_.contains(staged_id) || !changed_tables_[table_id]) {
        return make_error(ErrorCode::kConflict, "staged table {} or table {} has been dropped",
                          staged_id, table_id);
      }
      RETURN_IF_ERROR(
          attach_staged_ranges(*changed_tables_[table_id], catalog_.tables_.at(staged_id)));
    }
    return {};
  }

  void raise_earliest_snapshots(uint64_t timestamp) {
    for (auto& [table_id, table] : changed_tables_) {
      if (table) reject_snapshots_through(*table->mutable_definition(), timestamp - 1);
    }
  }

  void reject_earlier_snapshots(const std::string& table_name) {
    const auto table = changed_tables_.find(find_table_id(table_name));
    if (table == changed_tables_.end() || !table->second) return;
    reject_snapshots_through(*table->second->mutable_definition(), timestamp_);
  }

  void commit_changes() {
    catalog_.next_id_ = next_id_;
    for (const TableId staged_id : attachments_ | std::views::keys) {
      // Its tablet records remain.
      catalog_.tables_.erase(staged_id);
      catalog_.staged_table_ids_.erase(staged_id);
    }
    for (auto& [table_id, table] : changed_tables_) {
      catalog_.store_table(table_id, table ? &*table : nullptr, table && commit_timestamp_ != 0);
    }
    for (const auto& [old_id, new_id] : rewrites_) move_dropped_tablets(old_id, new_id);
    for (const auto& [name, table_id] : changed_table_ids_) {
      if (table_id) {
        catalog_.table_ids_[name] = table_id;
      } else {
        catalog_.table_ids_.erase(name);
      }
    }
  }

 private:
  /// As after a truncation, clients get no routes until these tablets have saved their producers.
  void move_dropped_tablets(TableId old_id, TableId new_id) {
    for (pb::TabletRecord& tablet : catalog_.tablets_ | std::views::values) {
      if (tablet.table_id() == old_id.value) tablet.set_table_id(new_id.value);
    }
    if (const auto count = catalog_.unfenced_counts_.extract(old_id))
      catalog_.unfenced_counts_[new_id] += count.mapped();
  }

  Result<void> alter_table(TableId table_id, pb::TableRecord& table,
                           const pb::TableChange& change) {
    const auto [schema, is_first_change] = schemas_.try_emplace(table_id);
    if (is_first_change) {
      ASSIGN_OR_RETURN(schema->second, decode_schema(table.definition().schema()));
    }
    if (!changes_ranges(change) || commit_timestamp_ != 0) {
      table.clear_before_range_drop();
    } else if (is_first_change && !catalog_.has_unfenced_tablets(table_id)) {
      // store_table removes this again unless a range is dropped.
      *table.mutable_before_range_drop()->mutable_definition() = table.definition();
      *table.mutable_before_range_drop()->mutable_ranges() = table.ranges();
    }
    return alter_table_record(table, schema->second, change, timestamp_, next_id_);
  }

  TableId find_table_id(const std::string& name) const {
    for (const auto* table_ids : {&changed_table_ids_, &std::as_const(catalog_.table_ids_)}) {
      if (const auto entry = table_ids->find(name); entry != table_ids->end()) return entry->second;
    }
    return {};
  }

  Result<void> check_name_is_free(const std::string& name) const {
    if (!find_table_id(name)) return {};
    return make_error(ErrorCode::kAlreadyExists, "table \"{}\" already exists", name);
  }

  /// Counts dropped tablets too, whose records remain until they are fenced.
  Result<void> check_tablet_count() const {
    const size_t tablet_count = catalog_.tablets_.size() + (next_id_ - catalog_.next_id_);
    if (tablet_count <= kMaxTabletsPerCluster) return {};
    return make_error(ErrorCode::kLimitExceeded,
                      "the cluster would have {} tablets; the limit is {}", tablet_count,
                      kMaxTabletsPerCluster);
  }

  Result<TableId> create_table(const pb::TableChange& change) {
    RETURN_IF_ERROR(check_name_is_free(change.table_name()));
    Result<pb::TableRecord> table =
        make_table_record(change.table_name(), change.create_table(), next_id_);
    if (!table) {
      return add_context(table.error(), fmt::format("create table \"{}\"", change.table_name()));
    }
    if (change.staged_table_id() != 0) {
      table->mutable_definition()->set_table_id(change.staged_table_id());
    }
    const TableId table_id{table->definition().table_id()};
    if (change.create_table().is_rewrite()) {
      const std::optional<pb::TableRecord> old_table = std::exchange(dropped_table_, std::nullopt);
      if (!old_table)
        return make_error(ErrorCode::kInvalidArgument, "is_rewrite requires an earlier drop_table");
      RETURN_IF_ERROR(check_rewritten_ranges(*old_table, *table));
      inherit_removed_producers(*old_table, *table);
      if (change.create_table().has_original_table()) {
        table->mutable_definition()->set_original_table_id(
            get_permanent_id(old_table->definition()).value);
        record_former_table(*old_table, *table);
      }
      rewrites_.emplace_back(TableId{old_table->definition().table_id()}, table_id);
    }
    changed_tables_[table_id] = *std::move(table);
    return table_id;
  }

  Result<TableId> copy_table(const pb::TableChange& change) {
    const TableId table_id =
        change.table_id() ? TableId{change.table_id()} : find_table_id(change.table_name());
    if (const auto stored = catalog_.tables_.find(table_id);
        stored != catalog_.tables_.end() && !stored->second.definition().is_staged()) {
      changed_tables_.try_emplace(table_id, stored->second);
    }
    if (changed_tables_[table_id]) return table_id;
    return make_table_not_found({change.table_id()}, change.table_name());
  }

  Catalog& catalog_;
  const uint64_t timestamp_;
  const uint64_t commit_timestamp_;
  uint64_t next_id_;
  /// An absent record is a dropped table.
  std::map<TableId, std::optional<pb::TableRecord>> changed_tables_;
  /// Those of the altered tables, decoded.
  std::map<TableId, Schema> schemas_;
  /// An ID of 0 is a name that was released.
  std::map<std::string, TableId> changed_table_ids_;
  /// From each staged table to the table that gets its tablets.
  std::map<TableId, TableId> attachments_;
  /// The last one, until a rewrite replaces it.
  std::optional<pb::TableRecord> dropped_table_;
  /// The old and the new table of each rewrite, in order.
  std::vector<std::pair<TableId, TableId>> rewrites_;
};

Catalog::Catalog(const pb::CatalogState& state)
    : cluster_id_{state.cluster_id()},
      next_id_(state.next_id()),
      is_bootstrapped_(state.is_bootstrapped()),
      is_balancing_paused_(state.is_balancing_paused()),
      recovery_position_(state.recovery_position()),
      recovery_count_(state.recovery_count()),
      timestamp_record_(state.timestamp_record()),
      gateways_(state.gateways()),
      undrained_tablet_ids_(std::from_range, state.undrained_tablet_ids()) {
  sql_objects_ = state.sql_objects();
  import_records_ = state.import_records();
  for (const pb::IdRange& range : state.skipped_ids())
    skipped_ids_.add_range(range.first(), range.end());
  raise_cluster_versions(state.cluster_versions());
  for (const pb::TableRecord& table : state.tables()) {
    const TableId table_id{table.definition().table_id()};
    compact_initial_tables(tables_[table_id] = table);
    list_implicit_tablets(tables_[table_id]);
    if (table.definition().is_staged()) {
      staged_table_ids_.insert(table_id);
    } else {
      table_ids_[table.definition().name()] = table_id;
    }
  }
  for (const pb::TabletRecord& tablet : state.tablets()) {
    tablets_[{tablet.tablet_id()}] = tablet;
    if (tablet.is_dropped()) dropped_tablet_ids_.insert({tablet.tablet_id()});
    if (!tablet.keeper_ids().empty()) kept_tablet_ids_.insert({tablet.tablet_id()});
    if (tablet.is_dropped() && !tablet.is_fenced()) ++unfenced_counts_[{tablet.table_id()}];
  }
  for (const pb::ServerRecord& server : state.servers()) {
    servers_[{server.claim().server_id()}] = server;
  }
  for (const pb::DdlEntry& stored_entry : state.ddl_log()) {
    pb::DdlEntry& entry = ddl_log_.emplace_back(stored_entry);
    // Up to version 0.3.0, every change has the whole definition.
    DefinitionTrimmer trimmer;
    for (auto& applied : *entry.mutable_changes()) trimmer.add_change(applied);
    index_ddl_entry(entry);
  }
  for (const auto& checkpoint : state.checkpoints()) checkpoints_.add_checkpoint(checkpoint);
  for (const pb::TransactionId& id : state.aborted_transactions()) {
    aborted_transactions_.insert(convert_from_message(id));
  }
  for (const pb::SequenceValue& sequence : state.sequences()) {
    sequence_values_[sequence.sequence_id()] = sequence;
  }
  for (const pb::SequenceLock& lock : state.sequence_locks()) {
    sequence_lock_positions_[lock.sequence_id()] = lock.position();
  }
}

pb::CatalogState Catalog::make_initial_state(ClusterId cluster_id, ClusterVersion version) {
  pb::CatalogState state;
  state.mutable_cluster_versions()->set_min_version(version);
  state.mutable_cluster_versions()->set_cluster_version(version);
  state.set_cluster_id(cluster_id.value);
  state.set_next_id(kFirstId);
  return state;
}

pb::CatalogState Catalog::make_state() const {
  pb::CatalogState state = make_initial_state(cluster_id_);
  *state.mutable_cluster_versions() = cluster_versions_;
  state.set_next_id(next_id_);
  for (const auto& [first, end] : skipped_ids_.get_ranges()) {
    pb::IdRange& range = *state.add_skipped_ids();
    range.set_first(first);
    range.set_end(end);
  }
  state.set_is_bootstrapped(is_bootstrapped_);
  state.set_is_balancing_paused(is_balancing_paused_);
  state.set_recovery_position(recovery_position_);
  state.set_recovery_count(recovery_count_);
  *state.mutable_timestamp_record() = timestamp_record_;
  *state.mutable_gateways() = gateways_;
  state.mutable_undrained_tablet_ids()->Add(undrained_tablet_ids_.begin(),
                                            undrained_tablet_ids_.end());
  *state.mutable_sql_objects() = sql_objects_;
  if (!import_records_.records().empty()) *state.mutable_import_records() = import_records_;
  for (const auto& [table_id, table] : tables_) *state.add_tables() = table;
  for (const auto& [tablet_id, tablet] : tablets_) *state.add_tablets() = tablet;
  for (const auto& [server_id, server] : servers_) *state.add_servers() = server;
  for (const pb::DdlEntry& entry : ddl_log_) *state.add_ddl_log() = entry;
  for (const auto& checkpoint : checkpoints_.get_checkpoints())
    *state.add_checkpoints() = checkpoint;
  for (const auto& [id, value] : sequence_values_) *state.add_sequences() = value;
  for (const auto& [id, position] : sequence_lock_positions_) {
    pb::SequenceLock& lock = *state.add_sequence_locks();
    lock.set_sequence_id(id);
    lock.set_position(position);
  }
  for (const TransactionId& id : aborted_transactions_) {
    *state.add_aborted_transactions() = convert_to_message(id);
  }
  return state;
}

Result<void> Catalog::apply_entry(const pb::CatalogEntry& entry) {
  switch (entry.entry_case()) {
    case pb::CatalogEntry::kChangeTables:
      return change_tables(entry.change_tables());
    case pb::CatalogEntry::kUpdateCluster:
      update_cluster(entry.update_cluster());
      return {};
    case pb::CatalogEntry::kRegisterServer:
      return register_server(entry.register_server());
    case pb::CatalogEntry::kSetServerMode:
      return set_server_mode(entry.set_server_mode());
    case pb::CatalogEntry::kAbandonServers:
      abandon_servers(entry.abandon_servers());
      return {};
    case pb::CatalogEntry::kUpdateFence:
      update_fence(entry.update_fence());
      return {};
    case pb::CatalogEntry::kSkipToVersion:
      skip_to_version(entry.skip_to_version());
      return {};
    case pb::CatalogEntry::kRaiseClusterVersions:
      raise_cluster_versions(entry.raise_cluster_versions());
      return {};
    case pb::CatalogEntry::kUpdateSequence:
      return update_sequence(entry.update_sequence());
    case pb::CatalogEntry::kAbortTransaction:
      abort_transaction(convert_from_message(entry.abort_transaction()));
      return {};
    case pb::CatalogEntry::kUpdateGateways:
      update_gateways(entry.update_gateways());
      return {};
    case pb::CatalogEntry::kSetProbeServers:
      return {};
    case pb::CatalogEntry::kSaveRemovedProducers: {
      const pb::SaveRemovedProducersRequest& request = entry.save_removed_producers();
      // After a rewrite, the tablet's record names the new table.
      const auto tablet = tablets_.find({request.tablet_id()});
      const auto table =
          tables_.find({tablet == tablets_.end() ? request.table_id() : tablet->second.table_id()});
      if (table != tables_.end()) save_closed_producers(table->second, request);
      return {};
    }
    case pb::CatalogEntry::kUpdateConsumer: {
      const TableId table_id{entry.update_consumer().table_id()};
      RETURN_IF_ERROR(find_table(table_id, {}));
      return update_consumer(*tables_.at(table_id).mutable_consumers(), entry.update_consumer(),
                             is_feature_enabled(kConsumerInvalidationFeature));
    }
    case pb::CatalogEntry::kUpdateImportRecord:
      return update_import_record(import_records_, entry.update_import_record());
    case pb::CatalogEntry::kMarkRedundantDdl:
      mark_redundant_entries(entry.mark_redundant_ddl(), ddl_log_);
      return {};
    case pb::CatalogEntry::kSaveCheckpoint:
      return save_checkpoint(entry.save_checkpoint());
    case pb::CatalogEntry::kStampDdl:
      stamp_ddl_entries(entry.stamp_ddl());
      return {};
    case pb::CatalogEntry::kRecordRecovery:
      record_recovery(entry.skipped_id_count());
      return {};
    case pb::CatalogEntry::kSetBalancingPaused:
      is_balancing_paused_ = entry.set_balancing_paused();
      return {};
    case pb::CatalogEntry::kSetMoveSource:
      if (const auto tablet = tablets_.find({entry.set_move_source().tablet_id()});
          tablet != tablets_.end()) {
        tablet->second.set_move_source_id(entry.set_move_source().move_source_id());
      }
      return {};
    case pb::CatalogEntry::kFinishBootstrap:
      is_bootstrapped_ = true;
      return {};
    default:
      return make_error(ErrorCode::kUnsupported, "unknown catalog entry");
  }
}

void Catalog::raise_cluster_versions(const pb::ClusterVersions& versions) {
  pb::ClusterVersions& stored = cluster_versions_;
  // The masters of earlier versions have deleted all unlisted tablets, so none awaits its adoption.
  if (!is_feature_enabled(kTabletAdoptionFeature) && !skipped_ids_.get_ranges().empty()) {
    for (pb::ServerRecord& server : servers_ | std::views::values)
      server.set_checked_next_id(next_id_);
  }
  stored.set_cluster_version(std::max<uint32_t>(
      {kFirstRollingVersion, stored.cluster_version(), versions.cluster_version()}));
  stored.set_min_version(
      std::max({stored.cluster_version(), stored.min_version(), versions.min_version()}));
}

Result<const pb::TableRecord*> Catalog::find_table(TableId table_id,
                                                   const std::string& name) const {
  const auto named = table_ids_.find(name);
  const auto table = tables_.find(table_id || named == table_ids_.end() ? table_id : named->second);
  if (table == tables_.end()) return make_table_not_found(table_id, name);
  return &table->second;
}

const pb::DdlEntry* Catalog::find_ddl_entry(uint64_t request_id) const {
  const auto index = ddl_indexes_by_request_.find(request_id);
  return index == ddl_indexes_by_request_.end() ? nullptr : &ddl_log_[index->second];
}

pb::SequenceValue Catalog::find_sequence(uint64_t sequence_id) const {
  pb::SequenceValue sequence;
  sequence.set_sequence_id(sequence_id);
  const auto stored = sequence_values_.find(sequence_id);
  if (stored != sequence_values_.end()) sequence = stored->second;
  return sequence;
}

uint64_t Catalog::find_sequence_lock(uint64_t sequence_id) const {
  const auto lock = sequence_lock_positions_.find(sequence_id);
  return lock == sequence_lock_positions_.end() ? 0 : lock->second;
}

Result<void> Catalog::update_sequence(const pb::UpdateSequenceRequest& request) {
  const pb::SequenceValue& expected = request.expected();
  const uint64_t lock_position = find_sequence_lock(expected.sequence_id());
  if (request.released_lock_position() != 0) {
    if (lock_position == request.released_lock_position() && lock_position != kEndOfDdlLog) {
      sequence_lock_positions_.erase(expected.sequence_id());
    }
    return {};
  }
  const pb::SequenceValue actual = find_sequence(expected.sequence_id());
  if (request.request_id() != 0 && request.request_id() == actual.request_id() &&
      lock_position == 0)
    return {};
  const bool is_expected =
      request.required_lock_position() != 0
          ? lock_position != 0 && lock_position <= request.required_lock_position()
          : lock_position == 0 && actual.has_value() == expected.has_value() &&
                actual.value() == expected.value() && actual.is_unused() == expected.is_unused();
  if (!is_expected) {
    return make_error(ErrorCode::kConflict, "sequence {} has changed", expected.sequence_id());
  }
  pb::SequenceValue& stored = sequence_values_[expected.sequence_id()] = actual;
  stored.set_value(request.new_value());
  stored.set_is_unused(request.is_new_value_unused());
  stored.set_request_id(request.request_id());
  return {};
}

void Catalog::update_gateways(const pb::UpdateGateways& update) {
  using Gateway = pb::GatewayRecords::Gateway;
  auto& gateways = *gateways_.mutable_gateways();
  const auto is_removed = [&](const Gateway& gateway) {
    return std::ranges::contains(update.removed_ids(), gateway.reader_id());
  };
  const auto removed = std::ranges::remove_if(gateways, is_removed);
  gateways.erase(removed.begin(), removed.end());
  if (update.registered_id() != 0 &&
      !std::ranges::contains(gateways, update.registered_id(), &Gateway::reader_id)) {
    Gateway& gateway = *gateways.Add();
    gateway.set_reader_id(update.registered_id());
    gateway.set_position(get_version());
  }
  gateways_.set_enforced_position(
      std::max(gateways_.enforced_position(), update.enforced_position()));
  gateways_.set_fenced_eviction_count(
      std::max(gateways_.fenced_eviction_count(), update.fenced_eviction_count()));
  // Recovered masters of version 0.4.0 have adopted the tablet servers' count in this way.
  gateways_.set_eviction_count(std::max(gateways_.eviction_count() + update.is_eviction(),
                                        gateways_.fenced_eviction_count()));
  if (update.gateway_fence() > get_fence().gateway_fence()) {
    pb::FenceRecord addition;
    addition.set_gateway_fence(update.gateway_fence());
    extend_fence(addition);
  }
  if (update.has_resource_groups()) *gateways_.mutable_resource_groups() = update.resource_groups();
  if (!update.has_primary()) return;
  pb::GatewayRecords::Primary& primary = *gateways_.mutable_primary();
  if (primary.primary_id() == update.primary().primary_id()) {
    primary.set_reader_id(update.primary().reader_id());
  } else if (!std::ranges::contains(gateways, primary.reader_id(), &Gateway::reader_id)) {
    primary = update.primary();
    primary.set_eviction_count(gateways_.eviction_count());
  }
}

Result<void> Catalog::change_tables(const pb::CatalogEntry::ChangeTables& entry) {
  const pb::ChangeCatalogRequest& request = entry.request();
  if (request.request_id() == 0) return make_error(ErrorCode::kInvalidArgument, "request_id is 0");
  if (find_ddl_entry(request.request_id()) != nullptr) return {};
  RETURN_IF_ERROR(check_preconditions(request));
  RETURN_IF_ERROR(check_native_table_names(request, sql_objects_));
  // The timestamps ascend, so that a gateway can tell from one whether it has applied the entry.
  const uint64_t commit_timestamp =
      request.has_transaction_id()
          ? std::max(request.min_timestamp(), last_commit_timestamp_.value + 1)
          : 0;
  Transaction transaction(*this, std::max(entry.timestamp(), request.min_timestamp()),
                          entry.starts_tables_at_commit() ? commit_timestamp : 0);
  pb::DdlEntry ddl_entry;
  std::optional<pb::SqlObjectNames> checked_objects;
  if (request.sql_payload().empty() && !is_staging_request(request)) checked_objects = sql_objects_;
  DefinitionTrimmer trimmer;
  for (const pb::TableChange& change : request.changes()) {
    pb::DdlEntry::AppliedChange& applied = *ddl_entry.add_changes();
    ASSIGN_OR_RETURN(applied, transaction.apply_change(change, checked_objects));
    trimmer.add_change(applied);
  }
  if (!request.staged_change_indexes().empty()) {
    RETURN_IF_ERROR(transaction.stage_tables(request, ddl_entry));
  }
  RETURN_IF_ERROR(transaction.attach_staged_tables());
  if (!request.restored_entries().empty() && request.min_timestamp() != 0) {
    transaction.raise_earliest_snapshots(request.min_timestamp());
  }
  for (const std::string& name : entry.reused_table_names()) {
    transaction.reject_earlier_snapshots(name);
  }
  transaction.commit_changes();
  if (checked_objects) sql_objects_ = *std::move(checked_objects);
  if (request.has_sql_objects()) sql_objects_ = request.sql_objects();
  for (const uint64_t table_id : request.abandoned_table_ids()) {
    if (staged_table_ids_.contains({table_id})) store_table({table_id}, nullptr);
  }
  for (const pb::SequenceLock& lock : request.sequence_locks()) {
    sequence_lock_positions_[lock.sequence_id()] = kEndOfDdlLog;
  }
  if (request.locked_sequence_id() != 0) {
    sequence_lock_positions_.try_emplace(request.locked_sequence_id(), get_version() + 1);
    ddl_entry.set_locked_sequence_id(request.locked_sequence_id());
    ddl_entry.set_locking_reader_id(request.reader_id());
  }
  if (request.has_relation_lock()) {
    *ddl_entry.mutable_relation_lock() = request.relation_lock();
    ddl_entry.set_locking_reader_id(request.reader_id());
  }
  *ddl_entry.mutable_released_lock_ids() = request.released_lock_ids();
  ddl_entry.set_request_id(request.request_id());
  ddl_entry.set_is_staging(is_staging_request(request));
  ddl_entry.set_sql_payload(request.sql_payload());
  *ddl_entry.mutable_restored_entries() = request.restored_entries();
  if (request.has_transaction_id()) {
    *ddl_entry.mutable_transaction_id() = request.transaction_id();
    ddl_entry.set_commit_timestamp(commit_timestamp);
  }
  const std::set<TableId> outdated_ids = append_ddl_entry(std::move(ddl_entry));
  if (!entry.rejects_writes_to_reused_names()) return {};
  for (const TableId table_id : outdated_ids) reject_stale_writes(table_id, entry.timestamp());
  return {};
}

void Catalog::reject_stale_writes(TableId table_id, uint64_t timestamp) {
  auto& changes = *ddl_log_.back().mutable_changes();
  const auto get_table_id = [](const auto& applied) { return applied.change().table_id(); };
  if (!std::ranges::contains(changes, table_id.value, get_table_id)) {
    // This change has no effect other than a new version.
    pb::TableChange change;
    change.set_table_id(table_id.value);
    change.set_set_history_window_ms(tables_.at(table_id).definition().history_window_ms());
    Transaction transaction(*this, timestamp, /*commit_timestamp=*/0);
    std::optional<pb::SqlObjectNames> no_objects;
    Result<pb::DdlEntry::AppliedChange> applied = transaction.apply_change(change, no_objects);
    // Clients cannot use an invalid definition either.
    if (!applied) return;
    applied->mutable_change()->clear_change();
    *changes.Add() = *std::move(applied);
    transaction.commit_changes();
  }
  std::ranges::find(changes | std::views::reverse, table_id.value, get_table_id)
      ->set_rejects_stale_writes(true);
  pb::TableDefinition& definition = *tables_.at(table_id).mutable_definition();
  definition.set_min_write_version(get_schema_version(definition));
}

std::set<TableId> Catalog::list_outdated_tables(const pb::ChangeCatalogRequest& request) const {
  pb::DdlEntry entry;
  entry.set_position(get_version() + 1);
  for (const pb::TableChange& change : request.changes())
    *entry.add_changes()->mutable_change() = change;
  std::set<TableId> table_ids = ReusedNames(reused_names_).add_entry(entry);
  std::erase_if(table_ids, [this](TableId table_id) { return !tables_.contains(table_id); });
  return table_ids;
}

// A change to the same rules raises min_write_version.
std::vector<pb::TableChange> Catalog::make_stale_write_rejections(
    const pb::ChangeCatalogRequest& request) const {
  // A staged table must get the schema version that the transaction's final request gives.
  if (request.sql_payload().empty() && request.staged_change_indexes().empty()) return {};
  // Only a request that fails after any other DDL cannot overwrite newer rules.
  if (!request.has_expected_position() || request.expected_position() > get_version() ||
      request.ignores_unrelated_entries()) {
    return {};
  }
  std::vector<pb::TableChange> rejections;
  for (const TableId table_id : list_outdated_tables(request)) {
    const pb::SqlRules* rules = &tables_.at(table_id).definition().sql_rules();
    for (const pb::TableChange& change : request.changes()) {
      if (change.table_id() == table_id.value && change.has_set_sql_rules())
        rules = &change.set_sql_rules();
    }
    pb::TableChange& rejection = rejections.emplace_back();
    rejection.set_table_id(table_id.value);
    *rejection.mutable_set_sql_rules() = *rules;
  }
  return rejections;
}

Result<void> Catalog::check_preconditions(const pb::ChangeCatalogRequest& request) const {
  if (is_staging_request(request) &&
      (request.has_transaction_id() || !request.sql_payload().empty() ||
       !request.restored_entries().empty() ||
       request.changes().empty() != request.staged_change_indexes().empty())) {
    return make_error(ErrorCode::kInvalidArgument, "a staging request can change nothing else");
  }
  if (request.has_expected_position() &&
      (request.expected_position() > get_version() || has_conflicting_entry(request))) {
    return make_error(ErrorCode::kConflict, "the DDL log has advanced: expected={} actual={}",
                      request.expected_position(), get_version());
  }
  for (const pb::SequenceLock& lock : request.sequence_locks()) {
    const uint64_t position = find_sequence_lock(lock.sequence_id());
    if (position != 0 && position <= lock.position()) continue;
    return make_error(ErrorCode::kConflict,
                      "another gateway has used a sequence after this transaction restarted it");
  }
  if (!holds_relation_locks(request)) {
    return make_error(
        ErrorCode::kConflict,
        "a writer of another gateway has ended a lock while this transaction was idle");
  }
  if (!request.has_transaction_id()) return {};
  const TransactionId id = convert_from_message(request.transaction_id());
  if (!request.has_expected_position() || request.min_timestamp() == 0 ||
      commit_timestamps_.contains(id)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a transaction needs expected_position, min_timestamp and an unused ID");
  }
  if (!aborted_transactions_.contains(id)) return {};
  return make_error(ErrorCode::kTransactionFenced,
                    "a tablet has aborted the transaction: coordinator_id={} sequence={}",
                    id.coordinator_id, id.sequence);
}

bool Catalog::holds_relation_locks(const pb::ChangeCatalogRequest& request) const {
  if (request.required_lock_ids().empty()) return true;
  const auto locks = list_relation_locks(*this);
  return std::ranges::all_of(request.required_lock_ids(),
                             [&](uint64_t lock_id) { return locks.contains(lock_id); });
}

bool Catalog::has_conflicting_entry(const pb::ChangeCatalogRequest& request) const {
  if (request.expected_position() >= last_change_position_) return false;
  // Any later entry may have replaced the stored abort of a transaction.
  if (!request.ignores_unrelated_entries() || request.has_transaction_id()) return true;
  const auto changes_requested_table = [&](const pb::DdlEntry::AppliedChange& applied) {
    return std::ranges::contains(request.changes(), applied.change().table_id(),
                                 &pb::TableChange::table_id);
  };
  return std::ranges::any_of(
      ddl_log_ | std::views::drop(request.expected_position()), [&](const pb::DdlEntry& entry) {
        return changes_definitions(entry) &&
               (entry.has_transaction_id() ||
                std::ranges::any_of(entry.changes(), changes_requested_table));
      });
}

std::set<TableId> Catalog::append_ddl_entry(pb::DdlEntry entry) {
  entry.set_position(get_version() + 1);
  if (!entry.is_staging()) {
    // The entry makes every request fail that could use these.
    aborted_transactions_.clear();
    while (!staged_table_ids_.empty()) store_table(*staged_table_ids_.begin(), nullptr);
  }
  std::set<TableId> outdated_ids = index_ddl_entry(ddl_log_.emplace_back(std::move(entry)));
  compact_ddl_log();
  return outdated_ids;
}

std::set<TableId> Catalog::index_ddl_entry(const pb::DdlEntry& entry) {
  if (entry.request_id() != 0) ddl_indexes_by_request_[entry.request_id()] = entry.position() - 1;
  if (!entry.is_staging()) last_change_position_ = entry.position();
  if (changes_definitions(entry)) definition_position_ = entry.position();
  if (entry.effective_timestamp() != 0) stamped_position_ = entry.position();
  if (entry.has_transaction_id()) {
    commit_timestamps_[convert_from_message(entry.transaction_id())] = {entry.commit_timestamp()};
    last_commit_timestamp_ = {entry.commit_timestamp()};
  }
  return reused_names_.add_entry(entry);
}

void Catalog::stamp_ddl_entries(const pb::DdlTimestamps& stamp) {
  const uint64_t timestamp =
      std::max(stamp.effective_timestamp(),
               stamped_position_ == 0 ? 0 : ddl_log_[stamped_position_ - 1].effective_timestamp());
  for (pb::DdlEntry& entry :
       ddl_log_ | std::views::take(stamp.position()) | std::views::drop(stamped_position_)) {
    if (!changes_definitions(entry)) continue;
    entry.set_effective_timestamp(timestamp);
    stamped_position_ = entry.position();
  }
}

Result<void> Catalog::save_checkpoint(const pb::CatalogCheckpoint& checkpoint) {
  if (checkpoint.position() > get_version() ||
      find_ddl_entry(checkpoint.applied_request_id()) == nullptr) {
    return make_error(ErrorCode::kStaleCatalog,
                      "the checkpoint has DDL that the masters lack: position={}",
                      checkpoint.position());
  }
  // A gateway that loads it must still read the locks, since which no definition has changed.
  pb::CatalogCheckpoint stored = checkpoint;
  for (const uint64_t position : list_relation_locks(*this) | std::views::values)
    stored.set_position(std::min(stored.position(), position - 1));
  checkpoints_.add_checkpoint(stored);
  return {};
}

void Catalog::describe_name_changes(const pb::TableDefinition& table,
                                    pb::GetTableResponse& response) const {
  const TableId table_id{table.table_id()};
  response.set_name_reuse_timestamp(
      get_entry_timestamp(reused_names_.find_reuse_position(table_id), table).value);
  response.set_enum_rename_timestamp(
      get_entry_timestamp(reused_names_.find_enum_rename_position(table_id), table).value);
  for (const auto& [name, position] : reused_names_.list_lost_names(table_id))
    (*response.mutable_lost_names())[name] = get_entry_timestamp(position, table).value;
  if (response.name_reuse_timestamp() == 0) return;
  for (const auto& [name, names] : reused_names_.list_former_column_names(table_id)) {
    (*response.mutable_former_column_names())[name].mutable_names()->Assign(names.begin(),
                                                                            names.end());
  }
}

Timestamp Catalog::get_entry_timestamp(uint64_t position, const pb::TableDefinition& table) const {
  if (position == 0) return {};
  const pb::DdlEntry& entry = ddl_log_[position - 1];
  if (entry.commit_timestamp() != 0) return {entry.commit_timestamp()};
  // An entry without a timestamp is still in progress.
  return {position <= stamped_position_ ? entry.effective_timestamp() : table.change_timestamp()};
}

Timestamp Catalog::find_commit_timestamp(const TransactionId& id) const {
  const auto commit = commit_timestamps_.find(id);
  return commit == commit_timestamps_.end() ? Timestamp{} : commit->second;
}

void Catalog::abort_transaction(const TransactionId& id) {
  if (commit_timestamps_.contains(id)) return;
  aborted_transactions_.insert(id);
  if (aborted_transactions_.size() > kMaxAbortedTransactionCount) append_ddl_entry({});
}

// The request ID remains, so that even a very late retry does not truncate a table twice.
void Catalog::compact_ddl_log() {
  const auto is_unfinished = [this](const pb::DdlEntry::AppliedChange& applied) {
    return has_unfenced_tablets({applied.table().table_id()});
  };
  for (; compacted_count_ + kUncompactedEntryCount < ddl_log_.size(); ++compacted_count_) {
    pb::DdlEntry& entry = ddl_log_[compacted_count_];
    if (changes_definitions(entry)) continue;
    if (std::ranges::any_of(entry.changes(), is_unfinished)) return;
    if (entry.position() < definition_position_) entry.clear_relation_lock();
    // Unlike Clear, this frees the elements.
    entry.mutable_changes()->DeleteSubrange(0, entry.changes_size());
  }
}

void Catalog::store_table(TableId table_id, pb::TableRecord* table,
                          bool are_dropped_tablets_closed) {
  std::set<TabletId> dropped_ids = collect_tablet_ids(tables_[table_id]);
  // A recorded membership may not show a removal that the former factor has caused.
  if (const uint32_t factor = tables_[table_id].definition().replication_factor();
      table != nullptr && table->definition().replication_factor() > factor) {
    for (const TabletId tablet_id : dropped_ids) {
      pb::TabletRecord& tablet = tablets_.at(tablet_id);
      if (count_voters(tablet.membership()) > factor)
        tablet.set_surplus_membership_index(tablet.membership().index());
    }
  }
  if (is_feature_enabled(kLostProducerRecordsFeature)) {
    const std::set<TabletId> remaining_ids =
        table != nullptr ? collect_tablet_ids(*table) : std::set<TabletId>();
    for (const pb::RangeRecord& range : tables_[table_id].ranges()) {
      for (const TabletId tablet_id : list_tablet_ids(range)) {
        if (!remaining_ids.contains(tablet_id))
          *tablets_.at(tablet_id).mutable_dropped_range() = range.bounds();
      }
    }
  }
  if (table == nullptr) {
    tables_.erase(table_id);
    staged_table_ids_.erase(table_id);
  } else {
    if (table->definition().is_staged()) staged_table_ids_.insert(table_id);
    for (const TabletId tablet_id : collect_tablet_ids(*table)) {
      if (dropped_ids.erase(tablet_id) > 0) continue;
      pb::TabletRecord& tablet = tablets_[tablet_id];
      tablet.set_tablet_id(tablet_id.value);
      tablet.set_table_id(table_id.value);
    }
    if (dropped_ids.empty() && !has_unfenced_tablets(table_id)) table->clear_before_range_drop();
    compact_initial_tables(tables_[table_id] = std::move(*table));
  }
  // The successors of a planned split may be serving already.
  for (const TabletId tablet_id : std::set(dropped_ids))
    dropped_ids.insert_range(list_successor_ids(tablets_.at(tablet_id)));
  for (const TabletId tablet_id : dropped_ids) {
    dropped_tablet_ids_.insert(tablet_id);
    tablets_.at(tablet_id).set_is_dropped(true);
    tablets_.at(tablet_id).set_is_closed_by_commit(are_dropped_tablets_closed);
    ++unfenced_counts_[table_id];
  }
}

bool Catalog::is_id_retired(TabletId tablet_id) const {
  return tablet_id.value < next_id_ && !tablets_.contains(tablet_id) &&
         tablet_id.value != get_timestamp_tablet().tablet_id() &&
         !skipped_ids_.contains_id(tablet_id.value);
}

bool Catalog::is_kept_by_others(TabletId tablet_id, ServerId server_id) const {
  return kept_tablet_ids_.contains(tablet_id) &&
         !std::ranges::contains(tablets_.at(tablet_id).keeper_ids(), server_id.value);
}

uint64_t Catalog::count_retired_ids(ServerId server_id) const {
  return next_id_ - kFirstId - tablets_.size() - (get_timestamp_tablet().tablet_id() != 0) -
         skipped_ids_.count_ids() + std::ranges::count_if(kept_tablet_ids_, [&](TabletId id) {
           return is_kept_by_others(id, server_id);
         });
}

std::vector<pb::IdRange> Catalog::list_retired_ids(ServerId server_id) const {
  std::vector<pb::IdRange> ranges;
  uint64_t first = kFirstId;
  const auto add_range = [&](uint64_t end) {
    if (first >= end) return;
    ranges.emplace_back().set_first(first);
    ranges.back().set_end(end);
  };
  auto skipped = skipped_ids_.get_ranges().begin();
  const auto end_range = [&](uint64_t end) {
    for (; skipped != skipped_ids_.get_ranges().end() && skipped->first < end; ++skipped) {
      add_range(skipped->first);
      first = skipped->second;
    }
    add_range(end);
    first = end + 1;
  };
  auto tablet_ids = tablets_ | std::views::keys | std::ranges::to<std::vector>();
  std::erase_if(tablet_ids, [&](TabletId id) { return is_kept_by_others(id, server_id); });
  if (const TabletId timestamp_id{get_timestamp_tablet().tablet_id()}) {
    tablet_ids.insert(std::ranges::lower_bound(tablet_ids, timestamp_id), timestamp_id);
  }
  for (const TabletId tablet_id : tablet_ids) end_range(tablet_id.value);
  end_range(next_id_);
  return ranges;
}

void Catalog::update_cluster(const pb::CatalogEntry::UpdateCluster& entry) {
  for (const pb::DiskStateReport& position : entry.positions()) {
    if (const auto server = servers_.find({position.server_id()}); server != servers_.end()) {
      pb::DiskStateReport& claim = *server->second.mutable_claim();
      claim.set_wal_position(std::max(claim.wal_position(), position.wal_position()));
    }
  }
  for (const pb::DiskStateReport& position : entry.witnessed_positions()) {
    if (const auto server = servers_.find({position.server_id()}); server != servers_.end()) {
      server->second.set_witnessed_wal_position(
          std::max(server->second.witnessed_wal_position(), position.wal_position()));
    }
  }
  for (const uint64_t server_id : entry.returned_server_ids()) {
    if (const auto server = servers_.find({server_id}); server != servers_.end()) {
      server->second.set_is_declared_lost(false);
    }
  }
  for (const pb::TabletRecord& update : entry.memberships()) record_membership(update);
  update_splits(entry);
  update_adoptions(entry);
  update_timestamp_tablet(entry);
  if (entry.has_listed_gateways()) *gateways_.mutable_listed() = entry.listed_gateways();
  for (const uint64_t table_id : entry.diverged_table_ids()) {
    if (const auto table = tables_.find({table_id}); table != tables_.end()) {
      record_lost_changes(table->second);
    }
  }
  undrained_tablet_ids_.insert_range(entry.undrained_tablet_ids());
  for (const uint64_t tablet_id : entry.lost_record_tablet_ids())
    record_lost_producers({tablet_id}, entry.timestamp());
  for (const pb::TabletRecord& kept : entry.kept_tablets()) {
    if (!fence_tablet({kept.tablet_id()}, entry.timestamp())) continue;
    *tablets_.at({kept.tablet_id()}).mutable_keeper_ids() = kept.keeper_ids();
    kept_tablet_ids_.insert({kept.tablet_id()});
  }
  for (const uint64_t tablet_id : entry.fenced_tablet_ids()) {
    if (fence_tablet({tablet_id}, entry.timestamp())) delete_tablet({tablet_id});
  }
  for (const uint64_t tablet_id : entry.closed_tablet_ids()) {
    fence_tablet({tablet_id}, entry.timestamp());
  }
  std::set<TableId> placed_table_ids;
  for (const auto& placement : entry.placements()) place_range(placement, placed_table_ids);
}

void Catalog::record_membership(const pb::TabletRecord& update) {
  const bool is_timestamp_tablet = update.tablet_id() == get_timestamp_tablet().tablet_id();
  if (!is_timestamp_tablet && !tablets_.contains({update.tablet_id()})) return;
  pb::TabletRecord& tablet =
      is_timestamp_tablet ? *timestamp_record_.mutable_tablet() : tablets_.at({update.tablet_id()});
  if (!is_membership_newer(update.membership(), update.recovery_epoch(), tablet)) return;
  // The next change waits for this epoch, with which the tablet logs the masters' positions. So a
  // majority of the voters that an image of a master names has seen a position beyond that image.
  if (is_timestamp_tablet &&
      count_voters(update.membership()) != count_voters(tablet.membership())) {
    extend_fence({});
  }
  // The consumers may have read writes that the restart from a survivor has discarded.
  if (const auto table = tables_.find({tablet.table_id()});
      table != tables_.end() && update.recovery_epoch() > tablet.recovery_epoch() &&
      is_feature_enabled(kConsumerInvalidationFeature)) {
    invalidate_consumers(table->second);
  }
  tablet.set_recovery_epoch(update.recovery_epoch());
  *tablet.mutable_membership() = update.membership();
  if (!find_member(tablet.membership(), {tablet.move_source_id()})) tablet.clear_move_source_id();
}

void Catalog::erase_tablet(TabletId tablet_id) {
  tablets_.erase(tablet_id);
  dropped_tablet_ids_.erase(tablet_id);
  kept_tablet_ids_.erase(tablet_id);
}

void Catalog::delete_tablet(TabletId tablet_id) {
  pb::TabletRecord tablet = std::move(tablets_.at(tablet_id));
  erase_tablet(tablet_id);
  const auto table = tables_.find({tablet.table_id()});
  if (table == tables_.end()) return;
  if (is_former_tablet(table->second, tablet_id)) table->second.clear_before_rewrite();
  if (!table->second.has_before_range_drop()) return;
  *table->second.mutable_before_range_drop()->add_deleted_tablets() = std::move(tablet);
}

void Catalog::place_range(const pb::CatalogEntry::PlaceRange& placement,
                          std::set<TableId>& placed_table_ids) {
  const TableId table_id{placement.table_id()};
  if (!tables_.contains(table_id) || has_unfenced_tablets(table_id)) return;
  pb::TableRecord& table = tables_.at(table_id);
  auto& ranges = *table.mutable_ranges();
  const auto range =
      std::ranges::find(ranges, placement.first_tablet_id(), &pb::RangeRecord::first_tablet_id);
  if (range == ranges.end() || range->has_initial_table_index()) return;
  if (placed_table_ids.insert(table_id).second) {
    pb::TableDefinition& initial_table = *table.add_initial_tables() = table.definition();
    if (table.truncated_table_id() != 0) initial_table.set_table_id(table.truncated_table_id());
  }
  range->set_initial_table_index(table.initial_tables_size() - 1);
  for (const auto& [tablet_id, membership] :
       std::views::zip(list_tablet_ids(*range), placement.memberships())) {
    *tablets_.at(tablet_id).mutable_membership() = membership;
  }
}

bool Catalog::fence_tablet(TabletId tablet_id, uint64_t timestamp) {
  const auto entry = tablets_.find(tablet_id);
  if (entry == tablets_.end() || !entry->second.is_dropped()) return false;
  pb::TabletRecord& tablet = entry->second;
  if (tablet.is_fenced()) return true;
  tablet.set_is_fenced(true);
  timestamp_record_.set_max_drop_timestamp(
      std::max(timestamp_record_.max_drop_timestamp(), timestamp));
  const TableId table_id{tablet.table_id()};
  if (--unfenced_counts_[table_id] == 0) unfenced_counts_.erase(table_id);
  const auto table = tables_.find(table_id);
  if (table == tables_.end()) return true;
  if (!has_unfenced_tablets(table_id)) table->second.clear_before_range_drop();
  if (!tablet.is_closed_by_commit()) {
    reject_snapshots_through(*table->second.mutable_definition(), timestamp);
  }
  return true;
}

void Catalog::record_lost_producers(TabletId tablet_id, uint64_t timestamp) {
  const auto entry = tablets_.find(tablet_id);
  // A tablet is fenced before its deletion only once its records are saved or inherited.
  if (entry == tablets_.end() || entry->second.is_fenced() || entry->second.parent_id() != 0 ||
      !is_feature_enabled(kLostProducerRecordsFeature)) {
    return;
  }
  const auto table = tables_.find({entry->second.table_id()});
  if (table == tables_.end()) return;
  add_lost_tablet(*table->second.mutable_removed_producers(), entry->second, {timestamp});
}

void Catalog::record_recovery(uint64_t skipped_id_count) {
  recovery_position_ = get_version();
  ++recovery_count_;
  skip_staged_replacements();
  skip_ids(skipped_id_count);
  // The lost changes may have used epochs too, and may have placed the timestamp tablet.
  pb::FenceRecord skipped_epochs;
  skipped_epochs.set_epoch(get_fence().epoch() + skipped_id_count);
  extend_fence(skipped_epochs);
  fence_lost_servers();
  fence_all_servers();
  if (get_timestamp_tablet().tablet_id() != 0 && !is_timestamp_tablet_placed()) {
    allocate_timestamp_tablet({});
  }
  for (auto& [table_id, table] : tables_) {
    reserve_lost_versions(table);
    // The lost changes may have opened batches, whose ends no later batch may skip.
    if (is_feature_enabled(kConsumerInvalidationFeature)) invalidate_consumers(table);
    for (pb::RangeRecord& range : *table.mutable_ranges()) {
      range.set_may_have_lost_placement(!range.has_initial_table_index());
    }
  }
  // A replica that has saved its records in the lost changes does not save them again.
  for (const TabletId tablet_id : dropped_tablet_ids_) {
    if (const auto table = tables_.find({tablets_.at(tablet_id).table_id()});
        table != tables_.end())
      record_lost_producers(tablet_id, table->second.definition().change_timestamp());
  }
}

void Catalog::skip_to_version(uint64_t version) {
  // One change allocates at most kMaxTabletsPerCluster IDs.
  while (get_version() < version) {
    skip_ids(kMaxTabletsPerCluster);
    append_ddl_entry({});
  }
}

void Catalog::skip_ids(uint64_t id_count) {
  skipped_ids_.add_range(next_id_, next_id_ + id_count);
  next_id_ += id_count;
}

bool is_membership_newer(const pb::Membership& membership, uint64_t recovery_epoch,
                         const pb::TabletRecord& tablet) {
  return std::pair(recovery_epoch, membership.index()) >
         std::pair(tablet.recovery_epoch(), tablet.membership().index());
}

size_t count_voters(const pb::Membership& membership) {
  return std::ranges::count(membership.members(), false, &pb::Member::is_learner);
}

const pb::Member* find_member(const pb::Membership& membership, ServerId server_id) {
  const auto member =
      std::ranges::find(membership.members(), server_id.value, &pb::Member::server_id);
  return member == membership.members().end() ? nullptr : &*member;
}

}  // namespace nyala
