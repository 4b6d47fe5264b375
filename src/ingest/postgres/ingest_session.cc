#include "ingest/postgres/ingest_session.h"

#include <fmt/ranges.h>

#include <ranges>

#include "ingest/postgres/change_applier.h"
#include "ingest/postgres/commit_release.h"
#include "ingest/postgres/schema_changes.h"
#include "ingest/postgres/slotless_snapshot.h"
#include "ingest/postgres/standby_snapshot.h"
#include "ingest/postgres/table_copy.h"
#include "ingest/postgres/target_catalog.h"
#include "ingest/postgres/truncation.h"

namespace nyala {
namespace {

constexpr auto kBatchTimeout = std::chrono::milliseconds(100);
constexpr Duration kMinCatalogInterval = std::chrono::seconds(1);
/// With many tables, the interval is this multiple of the query's duration.
constexpr int kCatalogIntervalFactor = 20;
/// The same for the query that a commit waits for.
constexpr int kCommitCatalogIntervalFactor = 3;

class IngestSession {
 public:
  IngestSession(const IngestSessionContext& context, PostgresConnection source, StateStore& store)
      : context_(context),
        source_(std::move(source)),
        store_(store),
        catalog_(context.sink, context.gateway, context.names) {}

  Result<void> replicate_tables() {
    RETURN_IF_ERROR(recover_state());
    Result<void> result = advance_tables();
    if (!stale_oids_.empty()) RETURN_IF_ERROR(mark_stale(stale_oids_));
    // The error may stem from a table that a user has just dropped or renamed.
    if (!result && !needs_new_session(result.error()) &&
        result.error().code != ErrorCode::kCancelled)
      RETURN_IF_ERROR(catalog_.poll_table_names(tables_));
    return result;
  }

  Result<void> remove_stream() {
    RETURN_IF_ERROR(recover_state());
    const std::string slot_name = store_.get_state().slot_name;
    RETURN_IF_ERROR(reset_state());
    RETURN_IF_ERROR(drop_unused_slots(source_, context_.names, store_.get_state()));
    context_.ingest.report_notice(slot_name.empty() ? "the stream has no replication slot"
                                                    : "dropped replication slot " + slot_name);
    return {};
  }

 private:
  /// Makes the next check_catalog demand a reload of the tables.
  Result<void> mark_stale(const auto& oids) {
    context_.sink.discard_staged_changes();
    IngestState state = store_.get_state();
    for (const uint32_t oid : oids) state.tables[oid].source.publication_version.clear();
    return store_.commit_position(store_.get_position(), std::move(state));
  }

  /// The source looks up a publication's name as of each change, so the slot is then of no use.
  bool has_other_publication() const {
    return store_.get_state().publication_name != context_.options.publication_name;
  }

  Result<void> advance_tables() {
    if (store_.get_state().publication_name.empty()) {
      IngestState state = store_.get_state();
      state.publication_name = context_.options.publication_name;
      RETURN_IF_ERROR(store_.commit_position(store_.get_position(), std::move(state)));
    }
    if (has_other_publication()) {
      // A misspelled name must not cause a reload.
      RETURN_IF_ERROR(read_schema_changes(source_));
      RETURN_IF_ERROR(mark_stale(tables_ | std::views::keys));
    }
    ASSIGN_OR_RETURN(bool has_changes, check_catalog());
    if (!has_changes && tables_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "publication {} has no table",
                        quote_identifier(context_.options.publication_name));
    }
    if (has_stream()) RETURN_IF_ERROR(load_row_filters());
    if (!has_changes) RETURN_IF_ERROR(follow_stream(std::nullopt));
    if (!deferred_error_) return copy_snapshot();
    RETURN_IF_ERROR(follow_stream(log_end_));
    return std::unexpected(*deferred_error_);
  }

  /// Requires that no stream is open. A later change of a filter makes its table stale.
  Result<void> load_row_filters() {
    std::jthread releaser;
    // The holder of a lock may be waiting for the stream.
    if (visibility_.may_await_stream) releaser = start_releasing_commits(context_.source);
    ASSIGN_OR_RETURN(row_filters_, read_row_filters(source_, context_.options.publication_name));
    return {};
  }

  Result<void> reset_state() {
    return store_.commit_position({}, IngestState{.generation = store_.get_state().generation});
  }

  /// Finishes or undoes what the previous generation has left, and opens tables_.
  Result<void> recover_state() {
    ASSIGN_OR_RETURN(source_id_, identify_source(source_));
    // A restored position table has an earlier generation than the slots.
    ASSIGN_OR_RETURN(const auto slots, list_slots(source_, context_.names));
    for (const uint64_t generation : slots | std::views::values) {
      if (generation < store_.get_state().generation) continue;
      IngestState state = store_.get_state();
      state.generation = generation + 1;
      RETURN_IF_ERROR(store_.commit_position(store_.get_position(), std::move(state)));
    }
    // A restored backup has the slot and the table IDs of another cluster.
    if (!store_.get_state().tables.empty() &&
        !context_.names.parse_generation(store_.get_state().slot_name)) {
      RETURN_IF_ERROR(reset_state());
    }
    IngestState state = store_.get_state();
    ASSIGN_OR_RETURN(tables_, catalog_.recover_tables(state));
    if (!tables_.empty() && state.source_id != source_id_) {
      return make_gap_error(fmt::format(
          "the stream follows the source with the system identifier and database OID {}, but "
          "--source has {}. Another source needs its own --name",
          state.source_id, source_id_));
    }
    if (std::erase_if(state.tables,
                      [&](const auto& entry) { return !tables_.contains(entry.first); }) > 0) {
      RETURN_IF_ERROR(tables_.empty()
                          ? reset_state()
                          : store_.commit_position(store_.get_position(), std::move(state)));
    }
    return drop_unused_slots(source_, context_.names, store_.get_state());
  }

  Result<SchemaChanges> read_schema_changes(PostgresConnection& connection) const {
    ASSIGN_OR_RETURN(const auto tables,
                     read_published_tables(connection, context_.options.publication_name));
    return find_schema_changes(store_.get_state().tables, tables);
  }

  std::set<uint32_t> list_enum_value_oids() const {
    std::set<uint32_t> oids;
    for (const ReplicatedTable& table : store_.get_state().tables | std::views::values) {
      for (const SourceColumn& column : table.source.columns)
        oids.insert_range(column.enum_values | std::views::transform(&SourceEnumValue::oid));
    }
    return oids;
  }

  /// Returns true if the source's current catalog requires a copy, or has set deferred_error_.
  Result<bool> check_catalog() {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(log_end_, read_log_end(source_));
    ASSIGN_OR_RETURN(visibility_, read_visibility(source_));
    ddl_transaction_ids_.clear();
    if (visibility_.may_await_stream) {
      ASSIGN_OR_RETURN(ddl_transaction_ids_,
                       list_ddl_transactions(source_, context_.options.publication_name,
                                             {std::from_range, tables_ | std::views::keys}));
      // A commit that is invisible after that has held all its locks.
      ASSIGN_OR_RETURN(const TransactionVisibility later_visibility, read_visibility(source_));
      if (later_visibility.may_await_stream) visibility_ = later_visibility;
    }
    if (!visibility_.is_standby) {
      ASSIGN_OR_RETURN(may_have_invisible_ddl_,
                       may_have_invisible_ddl(source_, context_.options.publication_name,
                                              list_enum_value_oids()));
    }
    ASSIGN_OR_RETURN(const SchemaChanges changes, read_schema_changes(source_));
    const Duration duration = std::chrono::steady_clock::now() - start_time;
    min_catalog_duration_ = std::min(min_catalog_duration_, duration);
    earliest_catalog_time_ = start_time + kCommitCatalogIntervalFactor * min_catalog_duration_;
    next_catalog_time_ =
        start_time + duration +
        std::max(kMinCatalogInterval, kCatalogIntervalFactor * min_catalog_duration_);
    report_lag();
    deferred_error_ = changes.deferred_error;
    has_stale_tables_ = !changes.stale_tables.empty();
    if (deferred_error_ || has_stale_tables_) return true;
    // A snapshot would wait for the open transactions, so the stream continues until they end.
    if (!changes.list_copied_tables().empty())
      return tables_.empty() ? true : have_transactions_ended(source_, awaited_transaction_limit_);
    if (changes.compatible_tables.empty()) return false;
    IngestState state = store_.get_state();
    for (const SourceTable& table : changes.compatible_tables)
      state.tables[table.oid].source = table;
    RETURN_IF_ERROR(store_.commit_position(store_.get_position(), std::move(state)));
    return false;
  }

  /// True if the last check_catalog saw the DDL of each transaction of `batch`, and all DDL that
  /// they saw. No message announces a rewrite or a renamed enum value.
  bool is_checked(const TransactionBatch& batch) const {
    return std::ranges::all_of(batch.transactions, [&](const SourceTransaction& transaction) {
      return visibility_.is_standby ? transaction.commit.end_lsn <= log_end_
                                    : visibility_.is_visible(transaction.id);
    });
  }

  /// True if the transaction may have DDL that no catalog read sees before the stream confirms it.
  bool has_hidden_ddl(const SourceTransaction& transaction) const {
    return std::ranges::contains(ddl_transaction_ids_, transaction.id) &&
           !visibility_.is_visible(transaction.id);
  }

  /// Requires that no stream is open.
  Result<void> release_until_visible(const SourceTransaction& transaction) {
    while (!context_.ingest.is_stop_requested()) {
      RETURN_IF_ERROR(release_commits(context_.source, transaction.commit.end_lsn));
      ASSIGN_OR_RETURN(const TransactionVisibility visibility, read_visibility(source_));
      if (visibility.is_visible(transaction.id)) return {};
      std::this_thread::sleep_for(kBatchTimeout);
    }
    return make_error(ErrorCode::kCancelled, "interrupted by a signal");
  }

  /// Repeats check_catalog until it returns true or clears may_have_invisible_ddl_. Requires that
  /// no stream is open.
  Result<bool> wait_for_invisible_ddl() {
    context_.ingest.report_notice(
        "waiting for a transaction of the source that changes the publication or an enum value");
    while (!context_.ingest.is_stop_requested()) {
      if (visibility_.may_await_stream) RETURN_IF_ERROR(release_commits(context_.source, log_end_));
      std::this_thread::sleep_until(
          std::max(earliest_catalog_time_, std::chrono::steady_clock::now() + kBatchTimeout));
      ASSIGN_OR_RETURN(const bool has_changes, check_catalog());
      if (has_changes || !may_have_invisible_ddl_) return has_changes;
    }
    return make_error(ErrorCode::kCancelled, "interrupted by a signal");
  }

  /// Repeats check_catalog until it returns true or covers `batch`.
  Result<bool> check_catalog_after(const TransactionBatch& batch) {
    while (true) {
      std::this_thread::sleep_until(earliest_catalog_time_);
      if (context_.ingest.is_stop_requested())
        return make_error(ErrorCode::kCancelled, "interrupted by a signal");
      ASSIGN_OR_RETURN(const bool has_changes, check_catalog());
      if (has_changes || is_checked(batch) || visibility_.may_await_stream) return has_changes;
    }
  }

  /// Fails if the source's log has other transactions before the position than the tables, as after
  /// a restore. A restored slot precedes the first difference, so the last transaction shows it.
  Result<void> check_history() {
    const std::string& slot_name = store_.get_state().slot_name;
    const Lsn position = store_.get_position();
    const std::optional<CommitMessage> applied_commit = store_.get_last_commit();
    ASSIGN_OR_RETURN(Lsn slot_position, check_slot(source_, slot_name, position));
    if (!applied_commit || slot_position == position) return {};
    ASSIGN_OR_RETURN(const auto stream,
                     ReplicationStream::open_stream(
                         context_.source,
                         {slot_name, context_.options.publication_name, slot_position, position}));
    // The previous stream can advance the slot until this one is open.
    ASSIGN_OR_RETURN(slot_position, check_slot(source_, slot_name, position));
    CommitMessage source_commit;
    for (TransactionBatch batch; batch.end_lsn < position;) {
      ASSIGN_OR_RETURN(batch, stream->take_batch(kBatchTimeout));
      if (!batch.transactions.empty()) source_commit = batch.transactions.back().commit;
    }
    if (source_commit ==
        (applied_commit->end_lsn > slot_position ? *applied_commit : CommitMessage{}))
      return {};
    return make_gap_error(fmt::format(
        "the source has other transactions before LSN {} than the tables, as after a restore or a "
        "failover: source_commit_lsn={} applied_commit_lsn={}",
        format_lsn(position), format_lsn(source_commit.end_lsn),
        format_lsn(applied_commit->end_lsn)));
  }

  void report_lag() const {
    const Lsn position = store_.get_position();
    if (position)
      context_.ingest.statistics.set_lag("log", std::max(log_end_, position) - position);
  }

  Result<std::unique_ptr<ReplicationStream>> open_stream(std::optional<Lsn> end_lsn,
                                                         bool merges_transactions) {
    RETURN_IF_ERROR(check_history());
    const std::string& slot_name = store_.get_state().slot_name;
    auto stream = ReplicationStream::open_stream(
        context_.source, {slot_name, context_.options.publication_name, store_.get_position(),
                          end_lsn, merges_transactions});
    // The source silently starts at the slot's position if that is later. Nothing else can advance
    // the slot of an open stream.
    RETURN_IF_ERROR(check_slot(source_, slot_name, store_.get_position()));
    return stream;
  }

  Result<TargetTable> bind_columns(const SourceTable& source, TableHandle table) const {
    return TargetTable::bind_columns(source, std::move(table),
                                     context_.ingest.connection.client.ignores_sql_rules,
                                     get_prefix());
  }

  Result<ChangeApplier> create_applier(std::span<const SourceTable> skipped_tables = {}) {
    std::vector<TargetTable> targets;
    for (const auto& [oid, table] : store_.get_state().tables) {
      if (std::ranges::contains(skipped_tables, oid, &SourceTable::oid)) continue;
      ASSIGN_OR_RETURN(TargetTable target, bind_columns(table.source, tables_.at(oid)));
      targets.push_back(std::move(target));
    }
    return ChangeApplier(context_.sink, std::move(targets), source_, row_filters_, stale_oids_);
  }

  /// Commits the transactions up to `end_lsn`, or without one until check_catalog returns true.
  Result<void> follow_stream(std::optional<Lsn> end_lsn) {
    if (end_lsn == store_.get_position()) return {};
    ASSIGN_OR_RETURN(ChangeApplier applier, create_applier());
    ASSIGN_OR_RETURN(auto stream, open_stream(end_lsn, /*merges_transactions=*/false));
    if (!end_lsn) {
      context_.ingest.report_notice(
          fmt::format("following {} tables from LSN {} of replication slot {}", tables_.size(),
                      format_lsn(store_.get_position()), store_.get_state().slot_name));
    }
    while (true) {
      ASSIGN_OR_RETURN(const TransactionBatch batch, stream->take_batch(kBatchTimeout));
      const bool checks_catalog =
          !end_lsn &&
          (!is_checked(batch) || std::chrono::steady_clock::now() >= next_catalog_time_);
      if (checks_catalog) {
        // The source may answer slowly.
        context_.sink.get_client().deliver_commits();
        ASSIGN_OR_RETURN(const bool has_changes, check_catalog_after(batch));
        if (has_changes) return {};
        if (batch.transactions.empty()) RETURN_IF_ERROR(catalog_.poll_table_names(tables_));
      }
      if (!end_lsn && may_have_invisible_ddl_ && !batch.transactions.empty()) {
        stream.reset();
        ASSIGN_OR_RETURN(const bool has_changes, wait_for_invisible_ddl());
        if (has_changes) return {};
        ASSIGN_OR_RETURN(stream, open_stream(end_lsn, /*merges_transactions=*/false));
        continue;
      }
      const auto hidden_ddl = std::ranges::find_if(
          batch.transactions, [&](const auto& entry) { return !end_lsn && has_hidden_ddl(entry); });
      if (hidden_ddl != batch.transactions.begin()) {
        context_.sink.set_has_backlog(hidden_ddl == batch.transactions.end() &&
                                      stream->has_transactions());
        const Result<void> committed =
            commit_transactions(applier, {batch.transactions.begin(), hidden_ddl});
        context_.sink.set_has_backlog(false);
        RETURN_IF_ERROR(committed);
      }
      if (hidden_ddl != batch.transactions.end()) {
        stream.reset();
        RETURN_IF_ERROR(release_until_visible(*hidden_ddl));
        ASSIGN_OR_RETURN(stream, open_stream(end_lsn, /*merges_transactions=*/false));
        continue;
      }
      // The source keeps its log from the position on, even if no published table changes.
      if (batch.end_lsn > store_.get_position() && (checks_catalog || batch.end_lsn == end_lsn))
        RETURN_IF_ERROR(store_.commit_position(batch.end_lsn));
      stream->confirm_position(store_.get_position());
      report_lag();
      if (batch.end_lsn == end_lsn) return {};
    }
  }

  /// After a permanent error, the transactions that precede the failing one are committed.
  Result<void> commit_transactions(ChangeApplier& applier,
                                   std::span<const SourceTransaction> transactions) {
    if (transactions.size() == 1 || std::ranges::none_of(transactions, is_truncation)) {
      const Result<uint64_t> change_count = attempt_commit(applier, transactions);
      if (change_count) {
        context_.ingest.statistics.record_commit(*change_count, 0,
                                                 transactions.front().commit.commit_time);
        return {};
      }
      const Error& error = change_count.error();
      if (needs_new_session(error) || error.code == ErrorCode::kCancelled)
        return std::unexpected(error);
      context_.sink.discard_staged_changes();
      if (transactions.size() == 1) {
        return add_context(error, "the transaction that ends at LSN " +
                                      format_lsn(transactions[0].commit.end_lsn));
      }
    }
    RETURN_IF_ERROR(commit_transactions(applier, transactions.first(transactions.size() / 2)));
    return commit_transactions(applier, transactions.subspan(transactions.size() / 2));
  }

  /// Returns the number of changes.
  Result<uint64_t> attempt_commit(ChangeApplier& applier,
                                  std::span<const SourceTransaction> transactions) {
    const Lsn end_lsn = transactions.back().commit.end_lsn;
    std::vector<const TargetTable*> truncated_tables;
    bool uses_gateway = false;
    if (transactions.size() == 1 && is_truncation(transactions[0])) {
      ASSIGN_OR_RETURN(truncated_tables, applier.list_truncated_tables(transactions));
      ASSIGN_OR_RETURN(uses_gateway, has_many_rows(context_.sink, truncated_tables));
    }
    ASSIGN_OR_RETURN(const uint64_t change_count,
                     applier.stage_transactions(transactions, uses_gateway));
    RETURN_IF_ERROR(std::ranges::any_of(transactions, has_truncation)
                        ? catalog_.check_table_names(tables_)
                        : catalog_.poll_table_names(tables_, applier.list_written_tables()));
    store_.stage_last_commit(transactions.back().commit);
    RETURN_IF_ERROR(uses_gateway ? commit_truncation(context_.gateway, context_.sink, store_,
                                                     truncated_tables, end_lsn)
                                 : store_.commit_position(end_lsn));
    applier.finish_commit();
    return change_count;
  }

  /// A snapshot in which the tables to copy are locked.
  struct PreparedCopy {
    SourceSnapshot snapshot;
    SchemaChanges changes;
  };

  /// Moves the tables to the position of a new snapshot, and copies from it what they lack.
  Result<void> copy_snapshot() {
    context_.ingest.report_notice(
        "taking a snapshot, which waits for the source's open write transactions");
    ASSIGN_OR_RETURN(const auto earlier_tables,
                     read_published_tables(source_, context_.options.publication_name));
    Result<std::optional<PreparedCopy>> copy;
    if (has_stream() && visibility_.is_standby) copy = prepare_standby_reload();
    if (copy && !*copy) {
      copy = create_slot_snapshot().and_then([&](SourceSnapshot&& snapshot) {
        return prepare_copy(std::move(snapshot), earlier_tables);
      });
    }
    if (!copy && copy.error().code == ErrorCode::kUnavailable && has_stream() &&
        !visibility_.is_standby) {
      context_.ingest.report_notice("taking a snapshot without a slot: " + copy.error().message);
      copy = prepare_slotless_copy();
    }
    if (!copy) return std::unexpected(copy.error());
    if (!*copy) return {};
    auto& [snapshot, changes] = **copy;
    RETURN_IF_ERROR(catalog_.check_table_names(tables_));
    IngestState state = store_.get_state();
    state.copy_generation = state.generation;
    if (!changes.stale_tables.empty()) {
      ASSIGN_OR_RETURN(const bool has_replaced_slot,
                       stage_changes_and_reloads(snapshot, changes, earlier_tables, state));
      RETURN_IF_ERROR(commit_copy(snapshot, state));
      if (has_replaced_slot || (changes.new_tables.empty() && changes.extended_tables.empty()))
        return {};
    }
    RETURN_IF_ERROR(copy_additions(snapshot, changes, state));
    return commit_copy(snapshot, state);
  }

  bool has_stream() const { return !tables_.empty() && !has_other_publication(); }

  /// The slot must not wait for commits that wait for the stream.
  Result<SourceSnapshot> create_slot_snapshot() {
    std::jthread releaser;
    if (visibility_.may_await_stream && !has_stream())
      releaser = start_releasing_commits(context_.source);
    return SourceSnapshot::create_snapshot(context_.source, get_prefix() + "snapshot",
                                           context_.options.copy_connection_count,
                                           visibility_.may_await_stream && has_stream());
  }

  /// True if the table's messages may depend on DDL that does not wait for its writers.
  bool is_republished(const SourceTable& table) const {
    const auto known = store_.get_state().tables.find(table.oid);
    return known == store_.get_state().tables.end() ||
           !is_published_identically({&known->second.source, 1}, table);
  }

  /// Returns nothing if the copy needs a slot. A standby does not show the writers of a table.
  Result<std::optional<PreparedCopy>> prepare_standby_reload() {
    ASSIGN_OR_RETURN(SchemaChanges changes, read_schema_changes(source_));
    changes.new_tables.clear();
    const std::vector<SourceTable> tables = changes.list_copied_tables();
    if (changes.stale_tables.empty() ||
        std::ranges::any_of(tables, std::bind_front(&IngestSession::is_republished, this))) {
      return std::nullopt;
    }
    ASSIGN_OR_RETURN(std::optional<SourceSnapshot> snapshot,
                     take_standby_snapshot(context_.source, source_, tables));
    if (!snapshot) return std::nullopt;
    return prepare_copy(*std::move(snapshot), tables);
  }

  /// Returns nothing if a later session must copy the tables.
  Result<std::optional<PreparedCopy>> prepare_copy(SourceSnapshot snapshot,
                                                   std::span<const SourceTable> earlier_tables) {
    ASSIGN_OR_RETURN(SchemaChanges changes,
                     read_schema_changes(snapshot.get_connections().front()));
    // A transaction that commits after the snapshot may have written at any time since
    // earlier_tables. A later session copies the new tables that are left out here.
    const auto has_concurrent_ddl = [&](const SourceTable& table) {
      return !is_published_identically(earlier_tables, table);
    };
    std::erase_if(changes.new_tables, has_concurrent_ddl);
    const std::vector<SourceTable> tables = changes.list_copied_tables();
    if (changes.deferred_error || tables.empty() || std::ranges::any_of(tables, has_concurrent_ddl))
      return std::nullopt;
    RETURN_IF_ERROR(
        snapshot.lock_tables(context_.source, context_.options.publication_name, tables));
    return PreparedCopy{std::move(snapshot), std::move(changes)};
  }

  Result<std::optional<PreparedCopy>> prepare_slotless_copy() {
    ASSIGN_OR_RETURN(const SchemaChanges changes, read_schema_changes(source_));
    if (changes.deferred_error) return std::nullopt;
    const bool is_reload = !changes.stale_tables.empty();
    SlotlessSnapshotSource::Options options{
        .publication_name = context_.options.publication_name,
        .tables = changes.list_copied_tables(),
        // The other connections would wait behind DDL that waits for the first.
        .connection_count = is_reload ? 1 : context_.options.copy_connection_count,
        .has_lock_timeout = !is_reload || visibility_.may_await_stream};
    const std::vector<SourceTable> tables = options.tables;
    for (const SourceTable& table : tables) {
      if (is_republished(table)) options.republished_oids.insert(table.oid);
    }
    SlotlessSnapshotSource snapshots(context_.source, source_, std::move(options));
    while (true) {
      ASSIGN_OR_RETURN(auto stream, open_stream(std::nullopt, /*merges_transactions=*/false));
      ASSIGN_OR_RETURN(std::optional<SourceSnapshot> snapshot,
                       snapshots.take_snapshot(*stream, store_.get_position()));
      stream.reset();
      // It has a position only for `tables`, so prepare_copy must accept no other.
      if (snapshot) return prepare_copy(*std::move(snapshot), tables);
      ASSIGN_OR_RETURN(const bool has_changes, check_catalog());
      if (!has_changes || deferred_error_ || !visibility_.may_await_stream) return std::nullopt;
      if (!snapshots.may_block_commits()) continue;
      const bool may_precede_reload = has_stale_tables_ || !ddl_transaction_ids_.empty();
      RETURN_IF_ERROR(may_precede_reload ? release_commits(context_.source, log_end_)
                                         : follow_stream(log_end_));
    }
  }

  Result<void> commit_copy(SourceSnapshot& snapshot, IngestState& state) {
    if (state.slot_name.empty()) {
      state.source_id = source_id_;
      state.publication_name = context_.options.publication_name;
      state.slot_name = get_prefix() + "stream";
      RETURN_IF_ERROR(snapshot.persist_slot(state.slot_name));
      store_.stage_last_commit({});
    }
    RETURN_IF_ERROR(catalog_.check_table_names(tables_));
    return store_.commit_position(snapshot.get_position(), state);
  }

  /// Copies the new tables and columns under their staging names, and adds them to `state`.
  Result<void> copy_additions(SourceSnapshot& snapshot, const SchemaChanges& changes,
                              IngestState& state) {
    if (!tables_.empty()) RETURN_IF_ERROR(follow_stream(snapshot.get_position()));
    std::vector<CopyTask> tasks;
    for (const SourceTable& source : changes.new_tables) {
      ASSIGN_OR_RETURN(const TableHandle table,
                       catalog_.create_staging_table(source, state.generation));
      tasks.push_back({source, table, snapshot.get_row_filter(source)});
      state.tables[source.oid] = {source, table->id.value};
    }
    for (const SourceTable& source : changes.extended_tables) {
      ReplicatedTable& replicated = state.tables[source.oid];
      ASSIGN_OR_RETURN(const TableHandle table,
                       catalog_.add_staging_columns(replicated, source, state.generation));
      tasks.push_back(
          select_new_values(replicated.source, {source, table, snapshot.get_row_filter(source)}));
      replicated.source = source;
    }
    report_copy("copying", changes.new_tables);
    report_copy("copying the new columns of", changes.extended_tables);
    return copy_tables(context_.ingest, snapshot.get_connections(), tasks, get_prefix());
  }

  /// If the source cannot decode its log up to the snapshot, this reloads all tables, clears the
  /// slot of `state`, and returns true.
  Result<bool> stage_changes_and_reloads(SourceSnapshot& snapshot, const SchemaChanges& changes,
                                         std::span<const SourceTable> earlier_tables,
                                         IngestState& state) {
    if (!has_other_publication()) {
      ASSIGN_OR_RETURN(const auto stream,
                       open_stream(snapshot.get_position(), /*merges_transactions=*/true));
      Result<TransactionBatch> batch;
      while (batch && batch->end_lsn < snapshot.get_position())
        batch = stream->take_batch(kBatchTimeout);
      if (batch) {
        RETURN_IF_ERROR(stage_reloads(snapshot, changes.stale_tables, &*batch, state));
        return false;
      }
      if (batch.error().code != ErrorCode::kInvalidArgument || !snapshot.has_slot())
        return std::unexpected(batch.error());
      context_.ingest.report_notice("replacing the replication slot: " + batch.error().message);
    }
    const std::string& publication_name = context_.options.publication_name;
    ASSIGN_OR_RETURN(std::vector<SourceTable> tables,
                     read_published_tables(snapshot.get_connections().front(), publication_name));
    std::erase_if(tables, [&](const SourceTable& table) { return !tables_.contains(table.oid); });
    for (const SourceTable& table : tables) {
      if (is_published_identically(earlier_tables, table)) continue;
      return make_error(ErrorCode::kUnavailable, "source table {} has changed during the snapshot",
                        table.get_sql_name());
    }
    RETURN_IF_ERROR(snapshot.lock_tables(context_.source, publication_name, tables));
    RETURN_IF_ERROR(stage_reloads(snapshot, tables, nullptr, state));
    state.slot_name.clear();
    return true;
  }

  /// Stages `batch`, which ends at the snapshot, and then the snapshot's version of the stale rows.
  /// Without `batch`, all rows are stale.
  Result<void> stage_reloads(SourceSnapshot& snapshot, std::span<const SourceTable> stale_tables,
                             const TransactionBatch* batch, IngestState& state) {
    std::vector<SourceTable> replaced_tables;
    std::vector<std::pair<TargetTable, std::string>> targets_with_conditions;
    for (SourceTable source : stale_tables) {
      ReplicatedTable& replicated = state.tables[source.oid];
      const std::optional<std::string> condition =
          batch == nullptr ? std::nullopt : find_stale_condition(replicated.source, source);
      report_copy(condition ? "copying the rows with new enum values of" : "reloading",
                  {&source, 1});
      if (condition) {
        // The next session adds the new columns, which need all rows.
        std::erase_if(source.columns, [&](const SourceColumn& column) {
          return replicated.source.find_column(column.number) == nullptr;
        });
      } else {
        replaced_tables.push_back(source);
      }
      ASSIGN_OR_RETURN(const TableHandle table,
                       catalog_.add_staging_columns(replicated, source, state.generation));
      ASSIGN_OR_RETURN(TargetTable target, bind_columns(source, table));
      targets_with_conditions.emplace_back(
          std::move(target), fmt::format("({}) AND ({})", snapshot.get_row_filter(source),
                                         condition.value_or("true")));
    }
    if (batch != nullptr && !batch->transactions.empty()) {
      ASSIGN_OR_RETURN(ChangeApplier applier, create_applier(replaced_tables));
      RETURN_IF_ERROR(applier.stage_transactions(batch->transactions));
      store_.stage_last_commit(batch->transactions.back().commit);
    }
    for (auto& [target, condition] : targets_with_conditions) {
      const SourceTable& source = target.get_source();
      if (std::ranges::contains(replaced_tables, source))
        RETURN_IF_ERROR(stage_deletion_of_all_rows(context_.sink, target.get_table()));
      RETURN_IF_ERROR(
          stage_source_rows(context_.sink, snapshot.get_connections().front(), target, condition));
      state.tables[source.oid].source = source;
    }
    return {};
  }

  void report_copy(std::string_view action, std::span<const SourceTable> tables) const {
    if (tables.empty()) return;
    context_.ingest.report_notice(
        fmt::format("{} {}", action,
                    fmt::join(std::views::transform(tables, &SourceTable::get_sql_name), ", ")));
  }

  std::string get_prefix() const {
    return context_.names.make_prefix(store_.get_state().generation);
  }

  const IngestSessionContext& context_;
  PostgresConnection source_;
  StateStore& store_;
  TargetCatalog catalog_;
  std::string source_id_;
  /// The target of each table of the state.
  std::map<uint32_t, TableHandle> tables_;
  /// See ChangeApplier.
  std::set<uint32_t> stale_oids_;
  RowFilters row_filters_;
  /// These six are of the last check_catalog. The first is empty unless commits await the stream.
  std::vector<uint32_t> ddl_transaction_ids_;
  bool may_have_invisible_ddl_ = false;
  bool has_stale_tables_ = false;
  TransactionVisibility visibility_;
  Lsn log_end_;
  std::optional<Error> deferred_error_;
  std::optional<uint64_t> awaited_transaction_limit_;
  Duration min_catalog_duration_ = Duration::max();
  MonotonicTime earliest_catalog_time_;
  MonotonicTime next_catalog_time_;
};

Result<void> run_action(const IngestSessionContext& context,
                        Result<void> (IngestSession::*action)()) {
  ASSIGN_OR_RETURN(PostgresConnection source, PostgresConnection::open_connection(context.source));
  ASSIGN_OR_RETURN(StateStore store, StateStore::claim_state(context.sink));
  Result<void> result = (IngestSession(context, std::move(source), store).*action)();
  if (result || needs_new_session(result.error()) || context.ingest.is_stop_requested())
    return result;
  // A successor moves the slot and changes the tables. So the error counts only without one.
  context.sink.discard_staged_changes();
  RETURN_IF_ERROR(store.commit_position(store.get_position()));
  return result;
}

}  // namespace

Result<void> run_session(const IngestSessionContext& context) {
  return run_action(context, &IngestSession::replicate_tables);
}

Result<void> remove_stream(const IngestSessionContext& context) {
  return run_action(context, &IngestSession::remove_stream);
}

bool needs_new_session(const Error& error) {
  return is_transient_error(error) || error.code == ErrorCode::kSchemaMismatch;
}

}  // namespace nyala
