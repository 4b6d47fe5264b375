#include "client/master_call.h"

#include "gateway/ddl/ddl_transaction.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "gateway/backend_client.h"
#include "gateway/catalog/history/change_log.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/ddl/catalog_commit.h"
#include "gateway/ddl/ddl_priority.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/after_commit.h"
#include "gateway/sequence/sequence_changes.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/request_boundary.h"
#include "gateway/transaction/table_reads.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"

extern "C" {
#include <catalog/pg_am_d.h>
#include <commands/defrem.h>
#include <commands/seclabel.h>
#include <storage/lmgr.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr auto kMasterTimeout = 30s;
constexpr auto kTimestampTimeout = 5s;

/// The elements are in execution order, so a subtransaction's are a suffix.
template <class T>
struct TransactionalList {
  std::vector<T> elements;
  std::vector<SubTransactionId> subtransaction_ids;

  void append_element(T element) {
    elements.push_back(std::move(element));
    subtransaction_ids.push_back(GetCurrentSubTransactionId());
  }
  void discard_subtransaction(SubTransactionId id) {
    while (!elements.empty() && subtransaction_ids.back() >= id) {
      elements.pop_back();
      subtransaction_ids.pop_back();
    }
  }
};

}  // namespace

struct TransactionDdl {
  TransactionalList<LoggedStatement> statements;
  TransactionalList<PendingChange> changes;
  /// Tables, each with a time at which the transaction locked a view that writes it.
  TransactionalList<std::pair<Oid, Timestamp>> view_locks;
  /// From PendingDdl::prepare_commit until the transaction ends.
  std::optional<CatalogCommit> running_commit;
  /// Of the transaction's committed entry if that changes definitions, or 0.
  uint64_t definition_position = 0;
  bool has_started = false;
};

namespace {

TransactionDdl& get_ddl() { return get_transaction_context().ddl.get_state(); }

/// The access method is the object of the DDL lock, and its label is the applied position.
ObjectAddress get_catalog_address() {
  return {AccessMethodRelationId, get_table_am_oid(kAccessMethodName, false), 0};
}

uint64_t fetch_last_position() {
  pb::ReadDdlLogRequest request;
  request.set_after_position(kEndOfDdlLog);
  request.set_applied_request_id(get_registration().applied_request_id);
  return get_or_throw(call_master(get_backend_client(), kReadDdlLogMethod, request, kMasterTimeout))
      .last_position();
}

void wait_for_replay(uint64_t position, bool fails_if_blocking = false) {
  const auto deadline = std::chrono::steady_clock::now() + 2 * kMasterTimeout;
  while (get_shared_state().applied_position < position) {
    // The worker may have gone on to a later entry.
    if (std::chrono::steady_clock::now() > deadline ||
        (fails_if_blocking && pg_call(is_blocking_catalog_worker) &&
         get_shared_state().applied_position < position)) {
      throw SqlError{
          .sqlstate = ERRCODE_T_R_SERIALIZATION_FAILURE,
          .message = fmt::format("this gateway has not applied DDL log position {}", position),
          .hint = "Retry the transaction. If this persists, see gateway.log."};
    }
    pg_call([] {
      pg_usleep(1000);
      CHECK_FOR_INTERRUPTS();
    });
  }
}

/// After a failure, the masters assign a later timestamp, which rejects more historical reads.
void wait_for_timestamp(uint64_t position) {
  pb::WaitForDdlRequest request;
  request.set_position(position);
  request.set_reader_id(get_shared_state().reader_id);
  request.set_needs_timestamp(true);
  const auto response =
      call_master(get_backend_client(), kWaitForDdlMethod, request, kTimestampTimeout);
  if (response) advance_catalog_timestamp({response->effective_timestamp()});
}

/// Returns a timestamp between all acknowledged writes and those that begin later. It needs no
/// tablet of the table.
Timestamp fetch_lock_time(Oid relation_id) {
  const TableHandle table = open_stored_table(relation_id);
  // A removal must be able to free a full server.
  if (table == nullptr || has_full_server(table->id, kMasterTimeout)) return kMaxTimestamp;
  const ScanPlan plan{.keys = std::vector<std::string>()};
  const SnapshotTarget target{table, &plan};
  return get_or_throw(get_backend_client().get_latest_snapshot({&target, 1})).timestamp;
}

class RecordedDdl final : public PendingDdl {
 public:
  bool has_changes() const override { return has_pending_ddl(); }
  bool has_started() const override { return get_ddl().has_started; }
  PendingDefinition get_definition(Oid relation_id) const override {
    return get_pending_definition(relation_id);
  }
  std::vector<TableId> list_dropped_tables() const override {
    std::vector<TableId> ids;
    for (const PendingChange& pending : get_ddl().changes.elements) {
      if (pending.change.has_drop_table() && pending.change.table_id() != 0)
        ids.push_back({pending.change.table_id()});
    }
    return ids;
  }
  std::vector<KeyRange> list_ranges(Oid relation_id, const Table* table) const override {
    std::vector<KeyRange> ranges =
        table != nullptr ? list_table_ranges(*table) : std::vector<KeyRange>();
    for (const PendingChange& pending : get_ddl().changes.elements) {
      if (pending.relation_id != relation_id) continue;
      if (pending.change.has_create_table()) {
        ranges.clear();
        for (const pb::RangeBounds& bounds : pending.change.create_table().ranges()) {
          ranges.push_back(convert_from_message(bounds));
        }
      } else if (pending.change.has_drop_range()) {
        std::erase(ranges, convert_from_message(pending.change.drop_range()));
      } else if (pending.change.has_add_range()) {
        const KeyRange range = convert_from_message(pending.change.add_range());
        ranges.insert(std::ranges::upper_bound(ranges, range.lower, {}, &KeyRange::lower), range);
      }
    }
    return ranges;
  }
  void protect_locked_reads() override {
    for (const Oid relation_id : list_locked_reads()) {
      // Only a refresh writes a materialized view, and two of them conflict by their deletions.
      if (has_pending_ddl() || !has_locked_write_path(relation_id) ||
          pg_call([&] { return get_rel_relkind(relation_id); }) == RELKIND_MATVIEW) {
        continue;
      }
      begin_ddl();
      record_change_without_effect(relation_id);
    }
  }
  DdlCommit prepare_commit() override {
    std::vector<LoggedStatement>& statements = get_ddl().statements.elements;
    // After TRUNCATE and setval, the sequence's lock fails an open INSERT that has an old value.
    const bool changes_only_rules = std::ranges::all_of(
        get_ddl().changes.elements, &pb::TableChange::has_set_sql_rules, &PendingChange::change);
    for (LoggedStatement& statement : statements) {
      statement.is_nonblocking_restart &= changes_only_rules;
    }
    get_ddl().running_commit.emplace(get_ddl().changes.elements,
                                     statements.empty() ? "" : encode_statements(statements),
                                     read_applied_position());
    for (const pb::SequenceLock& lock : list_sequence_locks()) {
      get_ddl().running_commit->add_sequence_lock(lock);
      // After an unknown outcome, the local abort restores the block and releases its lock.
      ++get_shared_state().get_sequence_lock_count(lock.sequence_id());
    }
    return get_ddl().running_commit->prepare_commit();
  }
  // If the local transaction fails now, the catalog worker replays the entry.
  void finish_commit() override {
    const pb::DdlEntry& entry = get_ddl().running_commit->get_entry();
    clear_sequence_changes();
    get_registration().applied_request_id = entry.request_id();
    if (changes_definitions(entry)) {
      get_registration().record_definitions(entry.position());
      mark_entry_applied(entry, entry.position());
      record_entry_changes(entry.position());
      get_ddl().definition_position = entry.position();
    }
    record_own_catalog_commit({entry.commit_timestamp()});
    discard_ddl(TopSubTransactionId);
    get_ddl().running_commit->wait_until_in_force();
    // The statement may go on to send results, which must not block the replay without limit.
    get_ddl().running_commit.reset();
  }
  void discard_subtransaction(SubTransactionId id) override {
    discard_ddl(id);
    if (!has_pending_ddl()) get_ddl().running_commit.reset();
  }
};

}  // namespace

PendingDdl& get_pending_ddl() {
  static RecordedDdl ddl;
  return ddl;
}

void stamp_own_ddl() {
  if (get_ddl().definition_position != 0)
    call_after_commit<wait_for_timestamp>(get_ddl().definition_position);
}

uint64_t generate_request_id() {
  uint64_t request_id = 0;
  if (!pg_strong_random(&request_id, sizeof request_id)) {
    throw SqlError{.message = "could not generate a request ID"};
  }
  return request_id | 1;
}

bool has_pending_ddl() {
  return !get_ddl().statements.elements.empty() || !get_ddl().changes.elements.empty();
}

void acquire_ddl_lock() {
  pg_call([] {
    const ObjectAddress address = get_catalog_address();
    LockDatabaseObject(address.classId, address.objectId, 0, ExclusiveLock);
  });
}

void release_idle_ddl_lock() {
  if (has_pending_ddl()) return;
  pg_call([] {
    const ObjectAddress address = get_catalog_address();
    UnlockDatabaseObject(address.classId, address.objectId, 0, ExclusiveLock);
  });
}

void begin_ddl() {
  get_ddl().has_started = true;
  if (has_pending_ddl()) return;
  while (true) {
    wait_with_priority(acquire_ddl_lock);
    const uint64_t applied_position = read_applied_position();
    const uint64_t last_position = fetch_last_position();
    if (last_position <= applied_position) return;
    release_idle_ddl_lock();
    wait_for_replay(last_position);
  }
}

void record_statement(LoggedStatement statement) {
  get_ddl().statements.append_element(std::move(statement));
}

void record_view_lock(Oid relation_id) {
  if (is_catalog_worker() || commits_with_request()) return;
  const Oid table_id = find_written_table(relation_id);
  if (pg_call([&] { return is_nyala_relation(table_id); }))
    get_ddl().view_locks.append_element({table_id, fetch_lock_time(table_id)});
}

void mark_setval_statement() {
  // A replayed statement that calls setval records nothing.
  if (!get_ddl().statements.elements.empty())
    get_ddl().statements.elements.back().is_nonblocking_restart = true;
}

void record_table_change(Oid relation_id, const std::string& table_name, pb::TableChange change) {
  record_privileged_ddl();
  change.set_table_id(get_table_id(relation_id).value);
  change.set_table_name(table_name);
  const bool is_removal = removes_tablets(change) || change.has_drop_table();
  const bool is_removal_or_rename = is_removal || change.has_rename_table();
  if (!change.has_add_range()) record_table_lock(relation_id, is_removal_or_rename);
  if (is_removal) record_row_removal(relation_id);
  Timestamp lock_time = kMaxTimestamp;
  if (is_removal_or_rename && !is_catalog_worker() && !commits_with_request())
    lock_time = fetch_lock_time(relation_id);
  for (const auto& [table_id, view_lock_time] : get_ddl().view_locks.elements) {
    if (table_id == relation_id) lock_time = std::min(lock_time, view_lock_time);
  }
  get_ddl().changes.append_element({relation_id, std::move(change), lock_time});
}

void record_change_without_effect(Oid relation_id) {
  if (has_pending_ddl()) return;
  // Other gateways need no lock to replay this kind of change.
  pb::TableChange change;
  auto& column_ids = *change.mutable_set_indexed_columns()->mutable_column_ids();
  const TableHandle table = get_or_throw(fetch_table(get_table_id(relation_id), kMasterTimeout));
  for (const ColumnSchema& column : table->schema.columns) {
    if (column.is_indexed) column_ids.Add(column.id.value);
  }
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
}

PendingDefinition get_pending_definition(Oid relation_id) {
  PendingDefinition definition;
  for (const PendingChange& pending : get_ddl().changes.elements) {
    if (pending.relation_id != relation_id) continue;
    if (pending.change.has_create_table()) {
      const pb::CreateTable& creation = pending.change.create_table();
      const PartitionSchema partition_schema = convert_from_message(creation.partition_schema());
      definition = {.is_created = true,
                    .range_key_index = partition_schema.range_key_index,
                    .tablet_count = partition_schema.bucket_count,
                    .replication_factor = creation.replication_factor()};
    }
    if (pending.change.has_set_tablet_count())
      definition.tablet_count = pending.change.set_tablet_count();
    if (pending.change.has_set_replication_factor()) {
      definition.replication_factor = pending.change.set_replication_factor();
    }
    definition.is_changed = true;
    definition.is_truncated |= pending.change.has_truncate_table();
    definition.has_added_column |= pending.change.has_add_column();
    definition.needs_new_tablet_schema |= pending.change.has_add_column() ||
                                          pending.change.has_drop_column() ||
                                          pending.change.has_make_column_nullable();
    definition.has_added_range |= pending.change.has_add_range();
    definition.has_dropped_range |= pending.change.has_drop_range();
  }
  return definition;
}

void mark_entry_applied(const pb::DdlEntry& entry, uint64_t position) {
  auto applied = entry.changes().begin();
  for (const PendingChange& pending : get_ddl().changes.elements) {
    if (!pending.change.has_create_table()) continue;
    applied = std::find_if(applied, entry.changes().end(), [&](const auto& candidate) {
      return candidate.change().has_create_table() &&
             candidate.change().table_name() == pending.change.table_name();
    });
    if (applied == entry.changes().end()) {
      throw SqlError{.message = fmt::format("DDL log position {} does not create table \"{}\"",
                                            entry.position(), pending.change.table_name())};
    }
    if (pg_call([&] { return is_nyala_relation(pending.relation_id); })) {
      set_table_id(pending.relation_id, {applied->table().table_id()});
    }
    ++applied;
  }
  discard_ddl(TopSubTransactionId);
  const std::string label = std::to_string(position);
  pg_call([&] {
    const ObjectAddress address = get_catalog_address();
    SetSecurityLabel(&address, kAccessMethodName, label.c_str());
    CommandCounterIncrement();
  });
}

void discard_ddl(SubTransactionId subtransaction_id) {
  get_ddl().statements.discard_subtransaction(subtransaction_id);
  get_ddl().changes.discard_subtransaction(subtransaction_id);
  get_ddl().view_locks.discard_subtransaction(subtransaction_id);
  roll_back_sequence_changes(subtransaction_id);
}

uint64_t read_applied_position() {
  const char* label = pg_call([] {
    const ObjectAddress address = get_catalog_address();
    return GetSecurityLabel(&address, kAccessMethodName);
  });
  // The worker passes entries that change no definition without a transaction.
  return std::max<uint64_t>(label == nullptr ? 0 : std::strtoull(label, nullptr, 10),
                            get_shared_state().applied_position);
}

void wait_for_committed_ddl() {
  wait_for_replay(fetch_last_position(), /*fails_if_blocking=*/true);
}

Result<void> wait_for_applied_ddl(std::span<const std::string> table_names) {
  pb::WaitForDdlRequest request;
  request.set_position(read_applied_position());
  request.set_reader_id(get_shared_state().reader_id);
  request.mutable_table_names()->Assign(table_names.begin(), table_names.end());
  return call_master(get_backend_client(), kWaitForDdlMethod, request, kMasterTimeout)
      .transform([](const auto&) {});
}

}  // namespace nyala
