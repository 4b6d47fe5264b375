#include "client/master_call.h"

#include "gateway/ddl/ddl_transaction.h"

#include <absl/cleanup/cleanup.h>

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
#include "gateway/ddl/ddl_claim.h"
#include "gateway/ddl/ddl_priority.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/after_commit.h"
#include "gateway/sequence/sequence_changes.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/table_reads.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"

extern "C" {
#include <catalog/pg_am_d.h>
#include <commands/defrem.h>
#include <commands/seclabel.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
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
  WriterLocks writer_locks;
  /// From PendingDdl::prepare_commit until the transaction ends.
  std::optional<CatalogCommit> running_commit;
  /// Of the transaction's committed entry if that changes definitions, or 0.
  uint64_t definition_position = 0;
  /// The one that took the DDL lock and the claim.
  SubTransactionId claim_subtransaction_id = InvalidSubTransactionId;
  bool has_started = false;
};

namespace {

TransactionDdl& get_ddl() { return get_transaction_context().ddl.get_state(); }

/// The access method is the object of the DDL lock, and its label is the applied position.
ObjectAddress get_catalog_address() {
  return {AccessMethodRelationId, get_table_am_oid(kAccessMethodName, false), 0};
}

/// Returns false if an enclosing statement still holds the DDL lock.
bool unlock_catalog() {
  return pg_call([] {
    const ObjectAddress address = get_catalog_address();
    UnlockDatabaseObject(address.classId, address.objectId, 0, ExclusiveLock);
    LOCKTAG tag;
    SET_LOCKTAG_OBJECT(tag, MyDatabaseId, address.classId, address.objectId, 0);
    return !LockHeldByMe(&tag, ExclusiveLock, false);
  });
}

/// Pauses a transaction that has waited for another gateway's DDL since `start_time`.
void wait_in_ddl_queue(std::chrono::steady_clock::time_point start_time) {
  const auto wait_duration = std::chrono::steady_clock::now() - start_time;
  if (LockTimeout > 0 && wait_duration > std::chrono::milliseconds(LockTimeout)) {
    throw SqlError{.sqlstate = ERRCODE_LOCK_NOT_AVAILABLE,
                   .message = "canceling statement due to lock timeout",
                   .detail = "A transaction with DDL is running on another gateway."};
  }
  const auto delay = std::clamp<Duration>(wait_duration / 8, 2ms, 100ms);
  pg_call([&] {
    pg_usleep(delay / 1us);
    CHECK_FOR_INTERRUPTS();
  });
}

uint64_t fetch_last_position() {
  pb::ReadDdlLogRequest request;
  request.set_after_position(kEndOfDdlLog);
  request.set_applied_request_id(get_registration().applied_request_id);
  return get_or_throw(call_master(get_backend_client(), kReadDdlLogMethod, request, kMasterTimeout))
      .last_position();
}

/// What a session does if the replay that it waits for needs one of its locks.
enum class BlockedReplay : uint8_t { kWait, kFail, kRetryStatement };

void wait_for_replay(uint64_t position, BlockedReplay action) {
  const auto deadline = std::chrono::steady_clock::now() + 2 * kMasterTimeout;
  while (get_shared_state().applied_position < position) {
    // The worker may have gone on to a later entry.
    const bool is_blocking = action != BlockedReplay::kWait &&
                             pg_call(is_blocking_catalog_worker) &&
                             get_shared_state().applied_position < position;
    if (is_blocking && action == BlockedReplay::kRetryStatement) {
      get_transaction().require_retry();
      // An error of class 40 would end the attempts.
      throw SqlError{.sqlstate = ERRCODE_LOCK_NOT_AVAILABLE,
                     .message = "the statement holds a lock that DDL of another gateway needs"};
    }
    if (is_blocking || std::chrono::steady_clock::now() > deadline) {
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

class RecordedDdl final : public PendingDdl {
 public:
  bool has_changes() const override { return has_pending_ddl(); }
  bool has_started() const override { return get_ddl().has_started; }
  PendingDefinition get_definition(Oid relation_id) const override {
    return get_pending_definition(relation_id);
  }
  bool has_locked_view(Oid table_id) const override {
    return get_writer_locks().has_locked_view(table_id);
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
  void reserve_deferred_locks() override { get_writer_locks().reserve_deferred_locks(); }
  void record_later_read(Timestamp snapshot) override {
    get_writer_locks().record_later_read(snapshot);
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
    // After TRUNCATE or a locked read, and setval, the sequence's lock fails an open INSERT that
    // has an old value.
    const bool has_locked_read = !list_locked_reads().empty();
    const bool changes_only_rules = std::ranges::all_of(
        get_ddl().changes.elements, &pb::TableChange::has_set_sql_rules, &PendingChange::change);
    for (LoggedStatement& statement : statements) {
      statement.is_nonblocking_restart &= changes_only_rules && !has_locked_read;
    }
    const uint64_t request_id = generate_request_id();
    claim_ddl_commit(request_id);
    get_ddl().running_commit.emplace(request_id, get_ddl().changes.elements,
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
    release_ddl_claim();
    clear_sequence_changes();
    get_registration().applied_request_id = entry.request_id();
    if (changes_definitions(entry)) {
      get_writer_locks().get_remote_locks().forget_locks();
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
    if (get_ddl().claim_subtransaction_id >= id) release_ddl_claim();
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
  // The claim keeps the remote locks from counting as idle.
  if (has_pending_ddl() || !get_writer_locks().get_remote_locks().list_lock_ids().empty()) return;
  if (unlock_catalog()) release_ddl_claim();
}

void begin_ddl(bool changes_only_tablets) {
  get_ddl().has_started = true;
  if (!changes_only_tablets) widen_ddl_claim();
  if (has_pending_ddl()) return;
  const uint64_t claim_id = generate_request_id();
  bool is_queued = false;
  const absl::Cleanup leave_queue = [&] {
    if (is_queued) withdraw_ddl_claim(claim_id);
  };
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    wait_with_priority(acquire_ddl_lock);
    if (!has_ddl_claim()) {
      is_queued = !try_claim_ddl(claim_id, changes_only_tablets);
      if (is_queued) {
        unlock_catalog();
        wait_in_ddl_queue(start_time);
        continue;
      }
      get_ddl().claim_subtransaction_id = GetCurrentSubTransactionId();
    }
    const uint64_t applied_position = read_applied_position();
    const uint64_t last_position = fetch_last_position();
    if (last_position <= applied_position) return;
    // The claim stays, or the next DDL of another gateway could pass this one.
    unlock_catalog();
    wait_for_replay(last_position, get_transaction().is_retriable() &&
                                           get_transaction().get_single_write() == nullptr
                                       ? BlockedReplay::kRetryStatement
                                       : BlockedReplay::kWait);
  }
}

void record_statement(LoggedStatement statement) {
  get_ddl().statements.append_element(std::move(statement));
}

WriterLocks& get_writer_locks() { return get_ddl().writer_locks; }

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
  const TableTablets tablets = get_changed_tablets(relation_id, change);
  if (!change.has_add_range()) record_table_lock(tablets, is_removal_or_rename);
  if (is_removal) record_row_removal(tablets);
  if (is_removal_or_rename) get_writer_locks().add_table_lock(tablets);
  if (change.has_drop_column())
    get_writer_locks().add_column_lock(tablets, change.drop_column(), "");
  if (change.has_rename_column()) {
    get_writer_locks().add_column_lock(tablets, change.rename_column().name(),
                                       change.rename_column().new_name());
  }
  get_ddl().changes.append_element({relation_id, std::move(change)});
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
  get_writer_locks().discard_subtransaction(subtransaction_id);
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

void wait_for_committed_ddl() { wait_for_replay(fetch_last_position(), BlockedReplay::kFail); }

Result<void> wait_for_applied_ddl(std::span<const std::string> table_names) {
  pb::WaitForDdlRequest request;
  request.set_position(read_applied_position());
  request.set_reader_id(get_shared_state().reader_id);
  request.mutable_table_names()->Assign(table_names.begin(), table_names.end());
  return call_master(get_backend_client(), kWaitForDdlMethod, request, kMasterTimeout)
      .transform([](const auto&) {});
}

}  // namespace nyala
