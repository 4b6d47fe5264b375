#include "client/master_call.h"

#include "gateway/ddl/catalog_commit.h"

#include <algorithm>
#include <set>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/statement/sql_objects.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/table_reads.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"

extern "C" {
#include <storage/proc.h>
#include <utils/timeout.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

using Clock = std::chrono::steady_clock;

/// New tablets get this multiple of the commit's timeout to start.
constexpr int kTabletCreationFactor = 2;
constexpr auto kAbandonmentTimeout = 2s;

std::chrono::milliseconds get_remaining_time(Clock::time_point deadline) {
  return std::max(0ms, std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()));
}

pb::ChangeCatalogRequest make_request(uint64_t request_id) {
  pb::ChangeCatalogRequest request;
  request.set_request_id(request_id);
  request.set_reader_id(get_shared_state().reader_id);
  request.set_applied_request_id(get_registration().applied_request_id);
  return request;
}

Error explain_rejection(Error error) {
  // The missing object is a range, or a table that is gone for good. No retry would find it.
  if (error.code == ErrorCode::kNotFound) return {ErrorCode::kInvalidArgument, error.message};
  if (error.code != ErrorCode::kConflict) return error;
  return {error.code, "could not serialize DDL because of concurrent DDL: " + error.message};
}

/// Keeps the catalog worker from ending this transaction for the sake of its own entry.
void mark_backend_committing() { get_shared_state().committing_pid = MyProcPid; }

pb::DdlEntry append_entry(const pb::ChangeCatalogRequest& request) {
  mark_backend_committing();
  const Result<pb::ChangeCatalogResponse> response =
      call_master(get_backend_client(), kChangeCatalogMethod, request,
                  get_commit_timeout() + estimate_replay_time(request));
  if (response) return response->entry();
  const ErrorCode code = response.error().code;
  if (code != ErrorCode::kCancelled && code != ErrorCode::kTimedOut) {
    throw_error(explain_rejection(response.error()));
  }
  QueryCancelPending = false;
  throw SqlError{.sqlstate = ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN,
                 .message = "outcome unknown: the DDL may or may not have been committed",
                 .detail = format_as(response.error())};
}

bool changes_only_tablets(const pb::ChangeCatalogRequest& request) {
  return request.sql_payload().empty() &&
         std::ranges::all_of(request.changes(), [](const pb::TableChange& change) {
           return removes_tablets(change) || change.has_add_range();
         });
}

/// True if `change` drops or renames an existing table whose name the request gives to a new table.
/// The new table must reject every snapshot at which the old one had that name.
bool releases_reused_name(const pb::ChangeCatalogRequest& request, const pb::TableChange& change) {
  if (change.table_id() == 0 || !(change.has_drop_table() || change.has_rename_table()))
    return false;
  const std::string& name =
      std::ranges::find(request.changes(), change.table_id(), &pb::TableChange::table_id)
          ->table_name();
  return std::ranges::any_of(request.changes(), [&](const pb::TableChange& other) {
    return other.table_id() == 0 &&
           (other.has_create_table() ? other.table_name() : other.rename_table()) == name;
  });
}

/// True if a write that has waited for the lock of the removal `change` can succeed after the
/// commit under the same name, so that PostgreSQL would keep its rows.
bool is_replacing_removal(const pb::ChangeCatalogRequest& request, const pb::TableChange& change,
                          Oid relation_id) {
  if (change.has_truncate_table()) return true;
  if (change.has_drop_table()) return is_committed_name_in_use(relation_id);
  return std::ranges::any_of(request.changes(), [&](const pb::TableChange& other) {
    const KeyRange added = convert_from_message(other.add_range());
    const KeyRange dropped = convert_from_message(change.drop_range());
    return other.table_id() == change.table_id() && other.has_add_range() &&
           (added.contains_key(dropped.lower) || dropped.contains_key(added.lower));
  });
}

/// True if only rewrites remove tablets of the relation. `relation_ids` has that of each change.
bool keeps_rows(const pb::ChangeCatalogRequest& request, std::span<const Oid> relation_ids,
                Oid relation_id) {
  bool is_dropped = false;
  for (const auto& [change, changed_id] : std::views::zip(request.changes(), relation_ids)) {
    if (changed_id != relation_id) continue;
    if (removes_tablets(change)) return false;
    is_dropped = change.has_drop_table() || (is_dropped && !change.create_table().is_rewrite());
  }
  return !is_dropped;
}

/// Returns the tables that the transaction has locked and used or redirected, and whose tablets it
/// keeps. `relation_ids` has the relation of each change.
std::vector<Oid> list_checked_relations(const pb::ChangeCatalogRequest& request,
                                        std::span<const Oid> relation_ids,
                                        const std::map<Oid, Timestamp>& redirection_times) {
  std::set<Oid> used_ids(std::from_range, list_locked_reads());
  for (const auto& [change, relation_id] : std::views::zip(request.changes(), relation_ids)) {
    if (releases_reused_name(request, change)) used_ids.insert(relation_id);
  }
  for (const WriteChunk& chunk : get_transaction().get_writes().get_chunks()) {
    used_ids.insert(chunk.relation_id);
  }
  std::erase_if(used_ids, std::not_fn(has_locked_write_path));
  used_ids.insert_range(redirection_times | std::views::keys);
  const auto keeps_tablets = [](Oid relation_id) {
    return get_table_id(relation_id) && !get_pending_definition(relation_id).is_truncated;
  };
  return {std::from_range, used_ids | std::views::filter(keeps_tablets)};
}

/// A later change of the tablets makes the commit fail, by its expected_position.
TableHandle fetch_participant(TableId id, Clock::time_point ready_deadline) {
  return get_or_throw(fetch_table(id, get_commit_timeout(), get_remaining_time(ready_deadline)));
}

/// A commit with DDL is sent only once, so it cannot follow stale routes to new tablets.
void refresh_written_tables() {
  std::set<Oid> relation_ids;
  for (const WriteChunk& chunk : get_transaction().get_writes().get_chunks()) {
    if (!relation_ids.insert(chunk.relation_id).second) continue;
    if (const TableId id = get_table_id(chunk.relation_id))
      refresh_cached_table(id, get_commit_timeout());
  }
}

}  // namespace

TableTablets get_changed_tablets(Oid relation_id, const pb::TableChange& change) {
  TableTablets tablets{relation_id, {change.table_id()}};
  if (change.has_drop_range()) tablets.range = convert_from_message(change.drop_range());
  return tablets;
}

CatalogCommit::CatalogCommit(uint64_t request_id, std::span<const PendingChange> changes,
                             std::string sql_payload, uint64_t expected_position) {
  pb::ChangeCatalogRequest& request = state_->request = make_request(request_id);
  request.set_expected_position(expected_position);
  if (!sql_payload.empty()) *request.mutable_sql_objects() = read_sql_object_names();
  request.set_sql_payload(std::move(sql_payload));
  for (const uint64_t lock_id : get_writer_locks().get_remote_locks().list_lock_ids())
    request.add_required_lock_ids(lock_id);
  for (const PendingChange& pending : changes) {
    relation_ids_.push_back(pending.relation_id);
    *request.add_changes() = pending.change;
  }
  // PostgreSQL stops its timer before a commit. Each wait below ends at a cancellation.
  has_statement_timer_ = has_statement_limit();
  if (has_statement_timer_) enable_timeout_after(STATEMENT_TIMEOUT, StatementTimeout);
}

// If a decision is still in flight, the masters order the two requests, and the later has no
// effect.
CatalogCommit::~CatalogCommit() {
  if (has_statement_timer_) {
    disable_timeout(STATEMENT_TIMEOUT, /*keep_indicator=*/true);
    if (get_timeout_indicator(STATEMENT_TIMEOUT, true)) QueryCancelPending = false;
  }
  int own_pid = MyProcPid;
  get_shared_state().committing_pid.compare_exchange_strong(own_pid, 0);
  if (staged_table_ids_.empty() || state_->entry.position() != 0) return;
  pb::ChangeCatalogRequest request = make_request(~state_->request.request_id() | 1);
  for (const TableId id : staged_table_ids_) request.add_abandoned_table_ids(id.value);
  // After a failure, the next DDL drops them.
  std::ignore =
      call_master(get_backend_client(), kChangeCatalogMethod, request, kAbandonmentTimeout);
}

DdlCommit CatalogCommit::prepare_commit() {
  redirection_times_ = get_writer_locks().list_redirected_tables();
  const std::vector<Oid> locked_relation_ids =
      list_checked_relations(state_->request, relation_ids_, redirection_times_);
  if (locked_relation_ids.empty() && !needs_votes()) {
    // A waiting writer of another gateway would block the replay that the masters wait for.
    get_transaction().release_tables();
    // These leave the local catalog as it is, so it need not be the latest.
    state_->request.set_ignores_unrelated_entries(changes_only_tablets(state_->request));
    state_->entry = append_entry(state_->request);
    return {};
  }
  refresh_written_tables();
  std::set<uint64_t> changed_ids;
  for (const pb::TableChange& change : state_->request.changes()) {
    if (change.has_drop_table()) {
      changed_ids.erase(change.table_id());
    } else if (change.table_id() != 0 && !change.has_create_table()) {
      changed_ids.insert(change.table_id());
    }
  }
  // The masters would make the decision wait for a range drop, while the tablets are prepared.
  for (const uint64_t id : changed_ids) get_or_throw(fetch_table({id}, get_commit_timeout()));
  DdlCommit commit{.write_targets = stage_tables(), .decide_in_catalog = make_decider()};
  for (const TableHandle& staged_table : commit.write_targets | std::views::values) {
    commit.locked_tables.emplace_back(staged_table, kMaxTimestamp);
  }
  const auto ready_deadline = Clock::now() + get_commit_timeout();
  for (const Oid relation_id : locked_relation_ids) {
    const TableHandle table = fetch_participant(get_table_id(relation_id), ready_deadline);
    const TableReadTimes times = get_table_read_times(relation_id);
    commit.locked_tables.emplace_back(
        table, std::min(times.locked_time, get_redirection_time(relation_id)));
    commit.row_size_check_times[table->id] = times.row_size_check_time;
    const auto rejects_stale_writes = [&](const pb::TableChange& change) {
      return change.table_id() == table->id.value &&
             (change.has_set_sql_rules() || change.has_drop_column() ||
              change.has_rename_column() || change.has_rename_table() ||
              (change.has_add_column() && times.row_size_check_time != kMaxTimestamp));
    };
    if (std::ranges::any_of(state_->request.changes(), rejects_stale_writes)) {
      commit.min_write_versions[table->id] = table->schema.version + 1;
    }
  }
  add_removed_tablets(commit, ready_deadline);
  for (const auto& [table, unchanged_since] : commit.locked_tables) {
    if (unchanged_since >= table->earliest_snapshot) continue;
    throw_error(explain_rejection(
        {ErrorCode::kConflict,
         fmt::format(
             "table \"{}\" was truncated or lost a range after this transaction had read it",
             table->name)}));
  }
  return commit;
}

bool CatalogCommit::needs_votes() const {
  const pb::ChangeCatalogRequest& request = state_->request;
  // Gateways apply definitions before the masters have closed the removed tablets. So only a single
  // removal is atomic by itself. A drop alone must work without the tablets.
  const int max_removal_count = changes_only_tablets(request) ? 1 : 0;
  return !get_transaction().get_writes().is_empty() ||
         std::ranges::count_if(request.changes(), removes_tablets) > max_removal_count ||
         std::ranges::any_of(std::views::iota(0, request.changes_size()),
                             [this](int index) { return needs_table_vote(index); });
}

bool CatalogCommit::needs_table_vote(int change_index) const {
  return get_removal_read_time(change_index) != kMaxTimestamp ||
         releases_reused_name(state_->request, state_->request.changes(change_index));
}

Timestamp CatalogCommit::get_removal_read_time(int change_index) const {
  const pb::TableChange& change = state_->request.changes(change_index);
  if (!removes_tablets(change) && !change.has_drop_table()) return kMaxTimestamp;
  const Oid relation_id = relation_ids_[change_index];
  const TableReadTimes times = get_table_read_times(relation_id);
  const Timestamp read_time =
      std::min({times.locked_time, times.removal_time, get_redirection_time(relation_id)});
  if (keeps_rows(state_->request, relation_ids_, relation_id)) return read_time;
  const TableTablets tablets = get_changed_tablets(relation_id, change);
  Timestamp lock_time = get_writer_locks().get_lock_time(relation_id, tablets.range);
  // Tablets that do not answer must be removable, and a remote lock has excluded SQL writers.
  if (!is_replacing_removal(state_->request, change, relation_id) &&
      !get_transaction().get_reservation().has_reserved(tablets) &&
      (tablets.range || get_writer_locks().get_remote_locks().has_relation(relation_id))) {
    lock_time = kMaxTimestamp;
  }
  // A copy counts even before the lock, because LOCK TABLE cannot precede it.
  return std::min({read_time, times.copy_time, lock_time});
}

Timestamp CatalogCommit::get_redirection_time(Oid relation_id) const {
  const auto entry = redirection_times_.find(relation_id);
  return entry == redirection_times_.end() ? kMaxTimestamp : entry->second;
}

std::map<Oid, TableHandle> CatalogCommit::stage_tables() {
  pb::ChangeCatalogRequest staging = make_request(generate_request_id());
  // By relation, the creation of its last table, or else its first truncation.
  std::map<Oid, int> change_indexes;
  for (int index = 0; index < state_->request.changes_size(); ++index) {
    const pb::TableChange& change = state_->request.changes(index);
    if (change.has_create_table()) change_indexes[relation_ids_[index]] = index;
    if (change.has_truncate_table()) change_indexes.try_emplace(relation_ids_[index], index);
  }
  for (const auto& [relation_id, index] : change_indexes) {
    if (get_transaction().get_writes().has_writes(relation_id))
      staging.add_staged_change_indexes(index);
  }
  if (staging.staged_change_indexes().empty()) return {};
  staging.set_expected_position(state_->request.expected_position());
  *staging.mutable_changes() = state_->request.changes();
  const pb::ChangeCatalogResponse response = get_or_throw(
      call_master(get_backend_client(), kChangeCatalogMethod, staging, get_commit_timeout())
          .transform_error(explain_rejection));
  for (const pb::DdlEntry::AppliedChange& staged : response.entry().changes()) {
    staged_table_ids_.push_back({staged.table().table_id()});
  }
  std::map<Oid, TableHandle> targets;
  const auto ready_deadline = Clock::now() + kTabletCreationFactor * get_commit_timeout();
  for (const auto& [index, id] :
       std::views::zip(staging.staged_change_indexes(), staged_table_ids_)) {
    state_->request.mutable_changes(static_cast<int>(index))->set_staged_table_id(id.value);
    targets[relation_ids_[index]] = get_or_throw(
        fetch_uncached_table(id, get_commit_timeout(), get_remaining_time(ready_deadline)));
  }
  return targets;
}

void CatalogCommit::add_removed_tablets(DdlCommit& commit, Clock::time_point ready_deadline) const {
  const bool has_writes = !get_transaction().get_writes().is_empty();
  const auto& changes = state_->request.changes();
  std::map<TableId, std::vector<int>> removal_indexes;
  for (int index = 0; index < changes.size(); ++index) {
    const pb::TableChange& change = changes[index];
    if (change.table_id() != 0 &&
        (removes_tablets(change) || (has_writes && change.has_drop_table()) ||
         (!change.has_rename_table() && needs_table_vote(index)))) {
      removal_indexes[{change.table_id()}].push_back(index);
    }
  }
  for (const auto& [id, indexes] : removal_indexes) {
    const TableHandle table = fetch_participant(id, ready_deadline);
    for (const int index : indexes) {
      const TableHandle removed =
          select_tablets(table, get_changed_tablets(relation_ids_[index], changes[index]).range);
      commit.participants.emplace_back(removed);
      commit.locked_tables.emplace_back(removed, get_removal_read_time(index));
    }
  }
}

CatalogDecider CatalogCommit::make_decider() const {
  return [state = state_](TransactionId id, Timestamp min_timestamp, Callback<Timestamp> on_done) {
    mark_backend_committing();
    // An attempt that has failed for certain leaves no trace of the request ID.
    pb::ChangeCatalogRequest request = state->request;
    *request.mutable_transaction_id() = convert_to_message(id);
    request.set_min_timestamp(std::max<uint64_t>(min_timestamp.value, 1));
    get_backend_client().get_async_client().get_master_client().send_call(
        kChangeCatalogMethod, request, get_commit_timeout(),
        [state, on_done = std::move(on_done)](Result<pb::ChangeCatalogResponse> response) mutable {
          if (response) {
            state->entry = response->entry();
            return on_done(Timestamp{state->entry.commit_timestamp()});
          }
          Error error = explain_rejection(std::move(response).error());
          if (error.code == ErrorCode::kTimedOut) error.code = ErrorCode::kOutcomeUnknown;
          on_done(std::unexpected(std::move(error)));
        });
  };
}

void CatalogCommit::wait_until_in_force() const {
  Result<void> result;
  if (get_entry().has_transaction_id()) {
    result = call_master(get_backend_client(), kChangeCatalogMethod,
                         make_request(get_entry().request_id()),
                         get_commit_timeout() + estimate_replay_time(state_->request))
                 .transform([](const auto&) {});
  }
  std::set<TableId> changed_tables;
  for (const pb::DdlEntry::AppliedChange& applied : get_entry().changes()) {
    const TableId id{applied.table().table_id()};
    changed_tables.insert(id);
    if (applied.change().has_drop_table()) changed_tables.erase(id);
  }
  const auto ready_deadline = Clock::now() + kTabletCreationFactor * get_commit_timeout();
  for (const TableId id : changed_tables) {
    if (!result) break;
    const Result<TableHandle> table =
        fetch_table(id, get_commit_timeout(), get_remaining_time(ready_deadline));
    if (!table && table.error().code != ErrorCode::kNotFound)
      result = std::unexpected(table.error());
    const auto removes_own_tablets = [&](const pb::DdlEntry::AppliedChange& applied) {
      return applied.table().table_id() == id.value && removes_tablets(applied.change());
    };
    // Without a transaction, only the table has the time of the removal.
    if (table && std::ranges::any_of(get_entry().changes(), removes_own_tablets))
      record_commit_timestamp((*table)->earliest_snapshot);
  }
  if (result) return;
  QueryCancelPending = false;
  throw SqlError{.sqlstate = ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN,
                 .message = "the transaction was committed, but is not yet in force everywhere",
                 .detail = format_as(result.error())};
}

}  // namespace nyala
