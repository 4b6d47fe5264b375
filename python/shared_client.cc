#include "shared_client.h"

#include <arrow/api.h>

#include <atomic>
#include <deque>
#include <future>
#include <map>

#include "client/scan/sql_comparisons.h"
#include "client/write/write_rerouter.h"
#include "common/data/hidden_key.h"
#include "exec/expression_builder.h"
#include "interchange/import/file_converter.h"
#include "interchange/ordered_tasks.h"
#include "interchange/text/text_conversion.h"

namespace nyala {
namespace {

constexpr int64_t kRowsPerBatch = 16'384;
constexpr auto kInterruptInterval = std::chrono::milliseconds(20);

void append_result(WriteResult& total, WriteResult part) {
  total.outcomes.append_range(part.outcomes);
  total.max_commit_timestamp = std::max(total.max_commit_timestamp, part.max_commit_timestamp);
  if (!total.error) total.error = std::move(part.error);
}

Result<std::vector<Value>> convert_operands(const ScanFilter& filter, Type type,
                                            const std::optional<SqlType>& sql_type) {
  const auto operands =
      format_for_sql_type(filter.operands, sql_type).and_then([&](const auto& array) {
        return convert_without_rounding(array, type);
      });
  if (!operands) return std::unexpected(operands.error().error);
  std::vector<Value> values;
  for (size_t row = 0; row < operands->get_row_count(); ++row)
    values.push_back(copy_value(operands->get_value(row)));
  return values;
}

Result<Expression> make_condition(const Table& table, const ScanFilter& filter) {
  static const std::map<std::string, ExpressionKind> comparisons = {
      {"==", ExpressionKind::kEqual},  {"!=", ExpressionKind::kNotEqual},
      {"<", ExpressionKind::kLess},    {"<=", ExpressionKind::kLessOrEqual},
      {">", ExpressionKind::kGreater}, {">=", ExpressionKind::kGreaterOrEqual}};
  ASSIGN_OR_RETURN(const auto columns, find_columns(table.schema, {&filter.column, 1}));
  const ColumnSchema& column_schema = *table.schema.find_column(columns[0]);
  const std::optional<SqlType> sql_type = find_text_stored_type(table.sql_rules, column_schema);
  Expression column = make_column_reference(column_schema);
  auto operands = convert_operands(filter, column_schema.type, sql_type);
  if (!operands)
    return add_context(operands.error(), fmt::format("filter on \"{}\"", filter.column));
  std::vector<Value>& values = *operands;

  if (filter.operator_name == "in")
    return make_predicate(ExpressionKind::kIn, {std::move(column)}, std::move(values));
  const auto comparison = comparisons.find(filter.operator_name);
  if (comparison == comparisons.end() || values.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "unknown filter operator \"{}\"",
                      filter.operator_name);
  }
  if (!is_null(values[0]))
    return make_comparison(comparison->second, std::move(column), std::move(values[0]));
  Expression is_null_test = make_predicate(ExpressionKind::kIsNull, {std::move(column)});
  if (comparison->second == ExpressionKind::kEqual) return is_null_test;
  if (comparison->second == ExpressionKind::kNotEqual)
    return make_predicate(ExpressionKind::kNot, {std::move(is_null_test)});
  return make_error(ErrorCode::kInvalidArgument, "None can be compared only with == and !=");
}

/// Requires a table with a range column.
const Column& get_range_values(const Table& table, const WriteBatch& batch) {
  return batch.rows
      .columns[has_hidden_key(table.schema) ? 0 : *table.partition_schema.range_key_index];
}

/// Writes the batches from `index` on, and advances it. It stops before a batch that needs newer
/// routes than the first one, and so could overtake rows whose range was replaced.
WriteResult write_next_batches(BlockingClient& client, WriteSession& session,
                               const TableHandle& table, std::span<const WriteBatch> batches,
                               size_t& index) {
  client_internal::WriteRerouter rerouter(client, session, table);
  const size_t first_index = index;
  const bool has_ranges = table->partition_schema.range_key_index && batches.size() > 1;
  std::vector<KeyRange> ranges;
  if (has_ranges) ranges = list_ranges(*client.get_async_client().get_newest_table(table));
  std::deque<WriteResult> parts;
  std::optional<Error> submit_error;
  for (; index < batches.size(); ++index) {
    if (has_ranges && index > first_index) {
      // The routes can change while submit_write waits for capacity.
      if (!client.wait_until([&] { return client.get_async_client().has_write_capacity(); })) {
        submit_error = {ErrorCode::kCancelled, "write_rows: interrupted"};
        break;
      }
      if (rerouter.has_removed_range() ||
          find_row_outside_ranges(ranges, get_range_values(*table, batches[index]))) {
        break;
      }
    }
    const auto submitted = client.submit_write(
        session, table, {&batches[index], 1}, {},
        [&part = parts.emplace_back()](WriteResult result) { part = std::move(result); });
    if (submitted) continue;
    submit_error = describe_batch_error(client, table, batches, index, submitted.error());
    break;
  }
  client.flush_session(session);
  WriteResult total;
  for (WriteResult& part : parts) append_result(total, std::move(part));
  const size_t batch_count = index - first_index;
  if (!submit_error)
    rerouter.reroute_rows(batches.subspan(first_index, batch_count), batch_count, {}, total);
  if (!total.error) total.error = std::move(submit_error);
  return total;
}

}  // namespace

Result<std::vector<WriteBatch>> convert_rows(const Table& table, const arrow::Table& rows,
                                             const ArrowWriteOptions& options) {
  ASSIGN_OR_RETURN(const auto converter,
                   ArrowWriteConverter::create_converter(table.schema, *rows.schema(), options));
  arrow::TableBatchReader reader(rows);
  reader.set_chunksize(kRowsPerBatch);
  ASSIGN_OR_RETURN(const auto slices, convert_result(reader.ToRecordBatches()));
  std::vector<int64_t> first_rows = {0};
  for (const auto& slice : slices) first_rows.push_back(first_rows.back() + slice->num_rows());

  std::vector<Result<WriteBatch>> converted(slices.size());
  std::atomic<size_t> next_index = 0;
  const auto convert_slices = [&] {
    for (size_t index = next_index++; index < slices.size(); index = next_index++)
      converted[index] =
          converter.convert_batch(*slices[index], first_rows[index], table.sql_rules);
  };
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < std::min(slices.size(), get_default_task_count()))
    workers.push_back(std::async(std::launch::async, convert_slices));
  convert_slices();
  for (std::future<void>& worker : workers) worker.get();
  std::vector<WriteBatch> batches;
  for (Result<WriteBatch>& batch : converted) {
    ASSIGN_OR_RETURN(batches.emplace_back(), std::move(batch));
  }
  return batches;
}

Error describe_batch_error(BlockingClient& client, const TableHandle& table,
                           std::span<const WriteBatch> batches, size_t index, Error error) {
  if (index == 0 || error.code != ErrorCode::kNotFound || !table->partition_schema.range_key_index)
    return error;
  std::optional<size_t> row =
      find_row_outside_ranges(list_ranges(*client.get_async_client().get_current_routes(table)),
                              get_range_values(*table, batches[index]));
  if (!row) return error;
  for (const WriteBatch& batch : batches.first(index)) *row += batch.rows.row_count;
  return {error.code,
          fmt::format("no range partition of table {} covers row {}", table->name, *row)};
}

Result<std::unique_lock<std::recursive_timed_mutex>> PythonClient::lock_client() {
  if (is_inherited())
    return make_error(ErrorCode::kInvalidArgument,
                      "the client was created before fork(); call nyala.connect in this process");
  std::unique_lock lock(mutex_, std::defer_lock);
  while (!lock.try_lock_for(kInterruptInterval)) {
    if (client_->get_options().is_interrupted())
      return make_error(ErrorCode::kCancelled, "interrupted");
  }
  return lock;
}

Result<WriteResult> PythonClient::write_rows(WriteSession& session, const TableHandle& table,
                                             const arrow::Table& rows,
                                             const ArrowWriteOptions& options,
                                             std::optional<uint64_t> sequence) {
  ASSIGN_OR_RETURN(const std::vector<WriteBatch> batches, convert_rows(*table, rows, options));
  return use_client([&](BlockingClient& client) -> Result<WriteResult> {
    if (sequence) return client.write_rows(session, table, batches, {.sequence = sequence});
    WriteResult total;
    for (size_t index = 0; index < batches.size() && !total.error;)
      append_result(total, write_next_batches(client, session, table, batches, index));
    total.outcomes.resize(rows.num_rows(), RowOutcome::kNotApplied);
    return total;
  });
}

Result<std::vector<ColumnId>> find_columns(const Schema& schema,
                                           std::span<const std::string> names) {
  std::vector<ColumnId> ids;
  for (const std::string& name : names) {
    const ColumnSchema* column = schema.find_column(name);
    if (column == nullptr || is_hidden_column(column->id))
      return make_error(ErrorCode::kInvalidArgument, "the table has no column \"{}\"", name);
    ids.push_back(column->id);
  }
  return ids;
}

Result<ScanPlan> make_scan_plan(const Table& table, std::span<const std::string> column_names,
                                std::span<const ScanFilter> filters) {
  ASSIGN_OR_RETURN(const auto columns, find_columns(table.schema, column_names));
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(table.schema, columns));
  std::vector<Expression> conditions;
  for (const ScanFilter& filter : filters) {
    ASSIGN_OR_RETURN(conditions.emplace_back(), make_condition(table, filter));
  }
  if (!conditions.empty())
    plan.filter = make_predicate(ExpressionKind::kAnd, std::move(conditions));
  return rewrite_sql_comparisons(table.sql_rules, table.schema, std::move(plan));
}

}  // namespace nyala
