#include "gateway/write/statement_writes.h"

#include <algorithm>

#include "gateway/table_cache.h"
#include "gateway/transaction/column_rows.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/pending_rows.h"
#include "gateway/transaction/write_errors.h"

namespace nyala {
namespace {

constexpr size_t kMaxBatchRows = 32768;
constexpr size_t kMaxBatchBytes = 4 << 20;

std::vector<std::string> encode_keys(const ColumnBatch& rows, size_t key_column_count) {
  std::vector<std::string> keys(rows.row_count);
  for (size_t row = 0; row < rows.row_count; ++row) {
    append_row_key(keys[row], rows, key_column_count, row);
  }
  return keys;
}

void keep_rows(BatchBuilder& builder, std::span<const uint32_t> rows) {
  if (rows.size() == builder.row_numbers.size()) return;
  builder.batch.rows = select_rows(builder.batch.rows, rows);
  for (size_t index = 0; index < rows.size(); ++index) {
    builder.row_numbers[index] = builder.row_numbers[rows[index]];
  }
  builder.row_numbers.resize(rows.size());
}

std::vector<uint32_t> find_rows_in_ranges(const Table& table, const ColumnBatch& rows) {
  const std::span ranges(table.tablets.data(),
                         table.tablets.size() / table.partition_schema.bucket_count);
  const Column& column = rows.columns[*table.partition_schema.range_key_index];
  std::vector<uint32_t> found_rows;
  std::string value;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    value.clear();
    append_key_column(value, column.get_value(row));
    const auto next = std::ranges::upper_bound(
        ranges, value, {},
        [](const TabletRoute& tablet) -> auto& { return tablet.partition.range.lower; });
    if (next != ranges.begin() && next[-1].partition.range.contains_key(value))
      found_rows.push_back(row);
  }
  return found_rows;
}

}  // namespace

BatchBuilder::BatchBuilder(const Schema& schema, WriteSpec spec, ChunkOptions options)
    : batch{.spec = std::move(spec)}, options(options) {
  std::vector<Column>& columns = batch.rows.columns;
  columns.reserve(schema.key_columns.size() + batch.spec.assignments.size());
  for (const ColumnId id : schema.key_columns) columns.emplace_back(schema.find_column(id)->type);
  for (const Assignment& assignment : batch.spec.assignments) {
    columns.emplace_back(schema.find_column(assignment.column)->type);
  }
}

void BatchBuilder::append_row(std::span<const ValueView> values, RowNumber row_number) {
  Column* column = batch.rows.columns.data();
  for (const ValueView& value : values) {
    if (const auto* integer = std::get_if<int64_t>(&value)) {
      column->append_int64(*integer);
    } else if (const auto* bytes = std::get_if<std::string_view>(&value)) {
      column->append_bytes(*bytes);
      size_bytes += bytes->size();
    } else {
      column->append_value(value);
    }
    ++column;
  }
  size_bytes += values.size() * sizeof(int64_t);
  ++batch.rows.row_count;
  row_numbers.push_back(row_number);
}

bool BatchBuilder::is_full() const {
  return row_numbers.size() >= kMaxBatchRows || size_bytes >= kMaxBatchBytes;
}

StatementWrites::StatementWrites(Relation relation, bool is_immediate)
    : relation_(relation),
      local_table_(get_relation_table(relation)),
      table_(open_table_for_scan(relation)),
      is_immediate_(is_immediate),
      first_operation_(get_transaction().get_writes().get_operation_count()) {}

void StatementWrites::mark_row_applied(RowNumber row) {
  if (row >= applied_rows_.size()) applied_rows_.resize(row * 2 + 1);
  applied_count_ += !applied_rows_[row];
  applied_rows_[row] = true;
}

void StatementWrites::check_range_partitions(BatchBuilder& builder) {
  // The commit checks ranges that this transaction has added.
  if (table_ == nullptr || !table_->partition_schema.range_key_index ||
      get_transaction().get_ddl().get_definition(RelationGetRelid(relation_)).has_added_range) {
    return;
  }
  const ColumnBatch& rows = builder.batch.rows;
  if (find_rows_in_ranges(*table_, rows).size() == rows.row_count) return;
  table_ = get_or_throw(fetch_table(table_->id, get_commit_timeout()));
  const std::vector<uint32_t> found_rows = find_rows_in_ranges(*table_, rows);
  if (found_rows.size() < rows.row_count && builder.batch.spec.kind <= OperationKind::kUpsert) {
    throw make_missing_range_error(relation_);
  }
  keep_rows(builder, found_rows);
}

void StatementWrites::validate_rows(BatchBuilder& builder) {
  get_or_throw(validate_write_batch(get_schema(), builder.batch));
  check_range_partitions(builder);
}

bool StatementWrites::needs_prediction(const BatchBuilder& builder, bool is_last) {
  const WriteSpec& spec = builder.batch.spec;
  if (!builder.options.is_plain_insert) {
    const bool is_unconditional =
        spec.kind == OperationKind::kUpsert &&
        std::ranges::all_of(spec.assignments, [](const Assignment& assignment) {
          return assignment.guard == VersionGuard::kNone;
        });
    return !is_immediate_ && !is_unconditional;
  }
  // A duplicate key must be found before another row of the statement is applied.
  return !is_immediate_ || !is_last || has_buffered_rows_ || builder.row_numbers.size() > 1;
}

void StatementWrites::check_distinct_keys(const ColumnBatch& rows,
                                          std::span<const std::string> keys) {
  constexpr size_t kPrefetchDistance = 8;
  for (size_t row = 0; row < keys.size(); ++row) {
    if (row + kPrefetchDistance < keys.size())
      inserted_keys_.prefetch_key(keys[row + kPrefetchDistance]);
    if (inserted_keys_.insert_key(keys[row], 0)++ != 0) {
      throw make_row_error(relation_, RowOutcome::kDuplicateKey, rows, row);
    }
  }
}

void StatementWrites::predict_outcomes(BatchBuilder& builder) {
  const WriteBatch& batch = builder.batch;
  const bool is_insert = batch.spec.kind == OperationKind::kInsert;
  // The keys that a statement inserts are distinct, so its own operations do not matter.
  RowRequest request{.keys = encode_keys(batch.rows, get_schema().key_columns.size()),
                     .operation_limit = is_insert
                                            ? first_operation_
                                            : get_transaction().get_writes().get_operation_count(),
                     .expects_absence = is_insert};
  for (const Assignment& assignment : batch.spec.assignments) {
    if (assignment.guard != VersionGuard::kNone ||
        assignment.update_action == UpdateAction::kIncrement) {
      request.columns.push_back(assignment.column);
    }
  }
  if (builder.options.is_plain_insert) check_distinct_keys(batch.rows, request.keys);
  auto pending_rows = read_pending_rows(relation_, std::move(request));
  if (is_insert && pending_rows.empty()) return;

  std::vector<uint32_t> applied_rows;
  std::string key;
  for (uint32_t row = 0; row < batch.rows.row_count; ++row) {
    key.clear();
    append_row_key(key, batch.rows, get_schema().key_columns.size(), row);
    const RowOutcome outcome = apply_operation(get_schema(), batch, row, pending_rows[key].row);
    if (is_applied(outcome)) {
      applied_rows.push_back(row);
    } else if (builder.options.is_plain_insert || outcome == RowOutcome::kOverflow) {
      throw make_row_error(relation_, outcome, batch.rows, row);
    }
  }
  keep_rows(builder, applied_rows);
}

void StatementWrites::append_to_buffer(BatchBuilder& builder) {
  BatchBuilder full = std::exchange(builder, {get_schema(), builder.batch.spec, builder.options});
  if (full.row_numbers.empty()) return;
  if (is_immediate_) {
    operation_rows_.insert(operation_rows_.end(), full.row_numbers.begin(), full.row_numbers.end());
  } else {
    for (const RowNumber row : full.row_numbers) mark_row_applied(row);
  }
  has_buffered_rows_ = true;
  get_transaction().get_writes().append_chunk(RelationGetRelid(relation_), std::move(full.batch),
                                              full.options);
}

void StatementWrites::buffer_blind_rows(BatchBuilder& builder, bool is_last) {
  if (builder.row_numbers.empty()) return;
  validate_rows(builder);
  if (needs_prediction(builder, is_last)) predict_outcomes(builder);
  append_to_buffer(builder);
}

void StatementWrites::buffer_evaluated_rows(BatchBuilder& builder) {
  validate_rows(builder);
  append_to_buffer(builder);
}

std::vector<RowNumber> StatementWrites::send_rows() {
  WriteBuffer& buffer = get_transaction().get_writes();
  if (buffer.get_operation_count() != operation_rows_.size() ||
      get_transaction().get_ddl().has_changes()) {
    throw_unsupported("a function that is not VOLATILE cannot change Nyala tables during a write");
  }
  const std::vector<RowOutcome> outcomes = send_writes(buffer, ConflictPolicy::kReport, summary_);
  summary_.throw_if_failed();
  std::vector<RowNumber> conflicting_rows;
  for (size_t operation = 0; operation < outcomes.size(); ++operation) {
    if (is_applied(outcomes[operation])) mark_row_applied(operation_rows_[operation]);
    if (outcomes[operation] == RowOutcome::kConflict) {
      conflicting_rows.push_back(operation_rows_[operation]);
    }
  }
  operation_rows_.clear();
  std::ranges::sort(conflicting_rows);
  return conflicting_rows;
}

void StatementWrites::fail_rows(SqlError error, uint64_t row_count) {
  summary_.failure = std::move(error);
  summary_.rejected_count += row_count;
  summary_.throw_if_failed();
  std::unreachable();
}

}  // namespace nyala
