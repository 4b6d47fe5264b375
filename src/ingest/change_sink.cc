#include "ingest/change_sink.h"

#include <algorithm>
#include <random>
#include <ranges>
#include <thread>

#include "common/version_gate.h"
#include "interchange/key_description.h"
#include "interchange/sql_quoting.h"
#include "interchange/table_names.h"
#include "io/backoff.h"
#include "protocol/master_client.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Backoff<std::chrono::milliseconds> kRetryBackoff{50ms, 1s};
constexpr auto kRenewalInterval = 60s;
constexpr OutcomeSet kExistingRowOutcomes{RowOutcome::kUpdated, RowOutcome::kSkipped};
constexpr Type kText{TypeKind::kText};
constexpr Type kInt64{TypeKind::kInt64};
constexpr ColumnId kStreamColumn{1};
constexpr ColumnId kPartitionColumn{2};
constexpr ColumnId kOffsetColumn{3};
constexpr ColumnId kStateColumn{4};
constexpr ColumnId kTokenColumn{5};

CreateTable make_position_table_request() {
  return {.name = kPositionTableName,
          .schema = {.columns = {{kStreamColumn, "stream", kText, false},
                                 {kPartitionColumn, "source_partition", kText, false},
                                 {kOffsetColumn, "source_offset", kInt64},
                                 {kStateColumn, "source_state", kText},
                                 {kTokenColumn, "fencing_token", kInt64, false}},
                     .key_columns = {kStreamColumn, kPartitionColumn}}};
}

/// A table that was restored or created through SQL may number its columns differently.
ColumnId get_stored_id(const Table& table, ColumnId requested_id) {
  return table.schema.columns[requested_id.value - 1].id;
}

bool has_same_definition(const Schema& left, const Schema& right) {
  const auto get_definition = [](const ColumnSchema& column) {
    return std::tie(column.name, column.type, column.is_nullable);
  };
  return std::ranges::equal(left.columns, right.columns, {}, get_definition, get_definition) &&
         std::ranges::equal(
             left.key_columns, right.key_columns, [&](ColumnId left_id, ColumnId right_id) {
               return left.find_column(left_id)->name == right.find_column(right_id)->name;
             });
}

int64_t draw_token() {
  std::random_device random;
  return std::uniform_int_distribution<int64_t>(1)(random);
}

bool has_token(const auto& stored_positions, int64_t token) {
  return std::ranges::all_of(stored_positions,
                             [&](const auto& entry) { return entry.second.token == token; });
}

}  // namespace

bool is_transient_error(const Error& error) {
  using enum ErrorCode;
  return std::ranges::contains(
      std::array{kResourceExhausted, kDiskFull, kUnavailable, kConnectionLost, kTimedOut,
                 kOutcomeUnknown, kNotLeader, kReplicaLagging, kSnapshotTooOld, kConflict,
                 kTransactionFenced},
      error.code);
}

bool is_table_change(ErrorCode code) {
  return code == ErrorCode::kSchemaMismatch || code == ErrorCode::kNotFound;
}

ChangeSink::ChangeSink(const IngestContext& context, std::string stream_name,
                       std::unique_ptr<BlockingClient> client)
    : context_(context),
      stream_name_(std::move(stream_name)),
      client_(std::move(client)),
      transaction_(client_->create_transaction()) {}

Result<std::unique_ptr<ChangeSink>> ChangeSink::create_sink(const IngestContext& context,
                                                            std::string stream_name) {
  ConnectOptions options = context.connection;
  // RowBuilder has normalized the values, and an enum's stored text is not a label.
  options.client.trusts_sql_values = true;
  ASSIGN_OR_RETURN(auto client, BlockingClient::create_client(std::move(options)));
  std::unique_ptr<ChangeSink> sink(
      new ChangeSink(context, std::move(stream_name), std::move(client)));
  ASSIGN_OR_RETURN(sink->position_table_,
                   sink->open_or_create_table(make_position_table_request()));
  return sink;
}

bool ChangeSink::is_feature_enabled(Feature feature) {
  return client_->get_async_client().get_master_client().get_version_gate().is_feature_enabled(
      feature);
}

Result<void> ChangeSink::wait_for_retry(const Error& error, size_t attempt_count) {
  if (!is_transient_error(error)) return std::unexpected(error);
  if (context_.is_stop_requested()) return make_error(ErrorCode::kCancelled, "{}", error);
  context_.report_notice(fmt::format("retrying after attempt {}: {}", attempt_count, error));
  std::this_thread::sleep_for(kRetryBackoff.get_delay(attempt_count));
  return {};
}

Result<TableHandle> ChangeSink::open_table(const std::string& name) {
  return retry_operation([&] {
    return fetch_table_name(*client_, name).and_then([&](const std::string& stored_name) {
      return client_->open_table(stored_name);
    });
  });
}

Result<TableHandle> ChangeSink::open_or_create_table(const CreateTable& request) {
  ASSIGN_OR_RETURN(TableHandle table, retry_operation([&] {
                     Result<TableHandle> result = client_->open_table(request.name);
                     if (!result && result.error().code == ErrorCode::kNotFound)
                       result = client_->create_table(request);
                     if (!result && result.error().code == ErrorCode::kAlreadyExists)
                       result = client_->open_table(request.name);
                     return result;
                   }));
  if (has_same_definition(table->schema, request.schema)) return table;
  return make_error(ErrorCode::kAlreadyExists,
                    "table {:?} exists with other columns or another key", request.name);
}

Result<ChangeSink::StoredPositions> ChangeSink::read_positions(
    std::string_view stream_name, std::span<const std::string> partitions) {
  StoredPositions positions;
  ColumnBatch keys{partitions.size(), {Column(kText), Column(kText)}};
  for (const std::string& partition : partitions) {
    keys.columns[0].append_bytes(stream_name);
    keys.columns[1].append_bytes(partition);
    positions[partition] = {};
  }
  std::array columns{kPartitionColumn, kTokenColumn, kOffsetColumn, kStateColumn};
  for (ColumnId& id : columns) id = get_stored_id(*position_table_, id);
  ASSIGN_OR_RETURN(const ScanResult result, retry_operation([&] {
                     return client_->get_rows(position_table_, keys, columns);
                   }));
  for (const auto& [row_count, values] : result.batches) {
    for (size_t row = 0; row < row_count; ++row) {
      StoredPosition& stored = positions[std::string(values[0].get_bytes(row))];
      stored.token = values[1].get_int64(row);
      if (!values[2].is_null(row))
        stored.position = {values[2].get_int64(row), std::string(values[3].get_bytes(row))};
    }
  }
  return positions;
}

Result<void> ChangeSink::add_position_write(const std::string& partition, bool is_guarded,
                                            Token token, const SourcePosition* position) {
  WriteBatch batch{{.kind = is_guarded ? OperationKind::kUpdate : OperationKind::kUpsert}, {1}};
  batch.rows.columns.emplace_back(kText).append_bytes(stream_name_);
  batch.rows.columns.emplace_back(kText).append_bytes(partition);
  const auto add_assignment = [&](Assignment assignment, Type type, const ValueView& value) {
    assignment.column = get_stored_id(*position_table_, assignment.column);
    batch.spec.assignments.push_back(assignment);
    batch.rows.columns.emplace_back(type).append_value(value);
  };
  if (is_guarded) {
    add_assignment({kTokenColumn, UpdateAction::kKeep, false, VersionGuard::kUnchanged}, kInt64,
                   claims_.at(partition));
  }
  add_assignment({kTokenColumn}, kInt64, token);
  if (position != nullptr) {
    add_assignment({kOffsetColumn}, kInt64, position->offset);
    add_assignment({kStateColumn}, kText, std::string_view(position->state));
  }
  return client_->add_writes(*transaction_, position_table_, batch, kAppliedOutcomes);
}

Result<void> ChangeSink::replace_tokens(std::span<const std::string> partitions, bool is_guarded,
                                        Token token) {
  discard_staged_changes();
  for (const std::string& partition : partitions)
    RETURN_IF_ERROR(add_position_write(partition, is_guarded, token, nullptr));
  // After a rejection too, one of the tokens has changed.
  RETURN_IF_ERROR(client_->commit_writes(*transaction_));
  return {};
}

Result<SourcePositions> ChangeSink::claim_partitions(std::span<const std::string> partitions) {
  SourcePositions positions;
  if (partitions.empty()) return positions;
  StoredPositions stored_positions;
  RETURN_IF_ERROR(retry_operation([&] -> Result<void> {
    // Each attempt has its own token, so that a delayed one cannot restore an earlier token.
    const Token token = draw_token();
    RETURN_IF_ERROR(replace_tokens(partitions, /*is_guarded=*/false, token));
    ASSIGN_OR_RETURN(stored_positions, read_positions(stream_name_, partitions));
    if (has_token(stored_positions, token)) return {};
    return make_error(ErrorCode::kConflict, "another consumer claims stream {:?}", stream_name_);
  }));
  for (const auto& [partition, stored] : stored_positions) {
    claims_[partition] = *stored.token;
    if (stored.position) positions[partition] = *stored.position;
  }
  return positions;
}

Result<bool> ChangeSink::verify_claims(std::span<const std::string> partitions) {
  if (partitions.empty()) return true;
  ASSIGN_OR_RETURN(const StoredPositions stored_positions,
                   read_positions(stream_name_, partitions));
  return std::ranges::all_of(stored_positions, [&](const auto& entry) {
    return entry.second.token == claims_.at(entry.first);
  });
}

Result<SourcePositions> ChangeSink::fetch_positions(std::string_view stream_name,
                                                    std::span<const std::string> partitions) {
  ASSIGN_OR_RETURN(const StoredPositions stored_positions, read_positions(stream_name, partitions));
  SourcePositions positions;
  for (const auto& [partition, stored] : stored_positions) {
    if (stored.position) positions[partition] = *stored.position;
  }
  return positions;
}

Result<void> ChangeSink::add_batch(const TableHandle& table, const WriteBatch& batch,
                                   bool requires_existing_rows) {
  tables_[table->id] = table;
  const Result<void> added =
      client_->add_writes(*transaction_, table, batch,
                          requires_existing_rows ? kExistingRowOutcomes : kSuccessfulOutcomes);
  if (added || added.error().code == ErrorCode::kCancelled ||
      client_->get_async_client().get_newest_table(table)->schema.version ==
          table->schema.version) {
    return added;
  }
  return make_error(ErrorCode::kSchemaMismatch, "{}", added.error().message);
}

Result<void> ChangeSink::record_staging_result(Result<void> result) {
  if (result || !(is_transient_error(result.error()) || is_table_change(result.error().code)))
    return result;
  staging_error_ = result.error();
  return {};
}

Result<void> ChangeSink::stage_batch(const TableHandle& table, const WriteBatch& batch,
                                     bool requires_existing_rows) {
  if (!std::exchange(has_staged_changes_, true))
    next_renewal_time_ = std::chrono::steady_clock::now() + kRenewalInterval;
  if (staging_error_) return {};
  return record_staging_result(add_batch(table, batch, requires_existing_rows));
}

Result<void> ChangeSink::stage_changes(const ChangeBuffer& changes) {
  for (const ChangeGroup& group : changes.get_groups())
    RETURN_IF_ERROR(stage_batch(group.table, group.batch, group.requires_existing_rows));
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (!has_staged_changes_ || staging_error_ || now < next_renewal_time_) return {};
  next_renewal_time_ = now + kRenewalInterval;
  return record_staging_result(client_->stage_writes(*transaction_));
}

void ChangeSink::discard_staged_changes() {
  transaction_->clear_writes();
  tables_.clear();
  has_staged_changes_ = false;
  staging_error_.reset();
}

Result<SinkResult> ChangeSink::attempt_commit(const ChangeBuffer& changes,
                                              const SourcePositions& positions,
                                              const TableHandle& unverified_table) {
  if (staging_error_) return std::unexpected(*staging_error_);
  for (const ChangeGroup& group : changes.get_groups())
    RETURN_IF_ERROR(add_batch(group.table, group.batch, group.requires_existing_rows));
  if (unverified_table) {
    // A commit would resend the rows under the newest definition.
    RETURN_IF_ERROR(client_->stage_writes(*transaction_));
    if (client_->get_async_client().get_newest_table(unverified_table)->schema.version !=
        unverified_table->schema.version) {
      return make_error(ErrorCode::kSchemaMismatch, "table {:?} was altered",
                        unverified_table->name);
    }
  }
  const Token token = draw_token();
  for (const auto& [partition, position] : positions)
    RETURN_IF_ERROR(add_position_write(partition, /*is_guarded=*/true, token, &position));
  const Result<CommitResult> result = client_->commit_writes(
      *transaction_,
      {.outcome_detail = has_backlog_ ? OutcomeDetail::kNone : OutcomeDetail::kExact});
  if (!result && result.error().code == ErrorCode::kOutcomeUnknown)
    return resolve_attempt(positions, token, result.error());
  RETURN_IF_ERROR(result);
  const std::optional<RejectedRow>& row = result->rejected_row;
  if (!row) {
    update_claims(positions, token);
    return SinkResult{};
  }
  if (row->table_id == position_table_->id) return release_claims(positions);
  const Table& table = *tables_.at(row->table_id);
  return SinkResult{SinkOutcome::kRejected, row,
                    fmt::format("table {:?} rejected the row {}: {}", table.name,
                                describe_key(table.schema, row->key), row->outcome)};
}

Result<SinkResult> ChangeSink::resolve_attempt(const SourcePositions& positions, Token token,
                                               const Error& cause) {
  context_.report_notice(fmt::format("resolving the outcome of a commit: {}", cause));
  const std::vector<std::string> partitions(std::from_range, positions | std::views::keys);
  // The attempt may still be in flight, so a read alone cannot show that it has failed.
  const Token abort_token = draw_token();
  RETURN_IF_ERROR(retry_operation(
      [&] { return replace_tokens(partitions, /*is_guarded=*/true, abort_token); }));
  ASSIGN_OR_RETURN(const StoredPositions stored_positions,
                   read_positions(stream_name_, partitions));
  const bool has_committed = has_token(stored_positions, token);
  if (!has_committed && !has_token(stored_positions, abort_token)) return release_claims(positions);
  update_claims(positions, has_committed ? token : abort_token);
  if (has_committed) return SinkResult{};
  return make_error(ErrorCode::kUnavailable, "the commit had no effect");
}

void ChangeSink::update_claims(const SourcePositions& positions, Token token) {
  for (const std::string& partition : positions | std::views::keys) claims_[partition] = token;
}

SinkResult ChangeSink::release_claims(const SourcePositions& positions) {
  for (const std::string& partition : positions | std::views::keys) claims_.erase(partition);
  return {.outcome = SinkOutcome::kFenced,
          .reason = fmt::format("fenced by another consumer of stream {:?}", stream_name_)};
}

Result<SinkResult> ChangeSink::commit_changes(const ChangeBuffer& changes,
                                              const SourcePositions& positions,
                                              const TableHandle& unverified_table) {
  const bool can_repeat = !has_staged_changes_;
  return retry_operation([&] -> Result<SinkResult> {
    Result<SinkResult> result = attempt_commit(changes, positions, unverified_table);
    discard_staged_changes();
    if (result) return result;
    const ErrorCode code = result.error().code;
    if (!is_table_change(code) && (can_repeat || !is_transient_error(result.error())))
      return result;
    const Result<TableHandle> table =
        retry_operation([&] { return client_->open_table(position_table_->id); });
    if (!table) return add_context(table.error(), kPositionTableName);
    position_table_ = *table;
    return SinkResult{.outcome = SinkOutcome::kAborted, .reason = format_as(result.error())};
  });
}

Result<void> ChangeSink::commit_in_sql(const std::string& partition, const SourcePosition& position,
                                       const SqlCommitter& commit_update) {
  const Token token = draw_token();
  RETURN_IF_ERROR(commit_update(
      fmt::format("UPDATE public.{} SET source_offset = {}, source_state = {}, fencing_token = {} "
                  "WHERE stream = {} AND source_partition = {} AND fencing_token = {} RETURNING 1",
                  kPositionTableName, position.offset, quote_literal(position.state), token,
                  quote_literal(stream_name_), quote_literal(partition), claims_.at(partition))));
  claims_[partition] = token;
  return {};
}

}  // namespace nyala
