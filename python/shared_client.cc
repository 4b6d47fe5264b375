#include "shared_client.h"

#include <arrow/api.h>
#include <arrow/util/parallel.h>

#include <map>

#include "exec/expression_builder.h"
#include "interchange/text_conversion.h"

namespace nyala {
namespace {

constexpr int64_t kRowsPerBatch = 16'384;

void append_result(WriteResult& total, WriteResult part) {
  total.outcomes.append_range(part.outcomes);
  total.max_commit_timestamp = std::max(total.max_commit_timestamp, part.max_commit_timestamp);
  if (!total.error) total.error = std::move(part.error);
}

Result<Expression> make_condition(const Schema& schema, const ScanFilter& filter) {
  static const std::map<std::string, ExpressionKind> comparisons = {
      {"==", ExpressionKind::kEqual},  {"!=", ExpressionKind::kNotEqual},
      {"<", ExpressionKind::kLess},    {"<=", ExpressionKind::kLessOrEqual},
      {">", ExpressionKind::kGreater}, {">=", ExpressionKind::kGreaterOrEqual}};
  ASSIGN_OR_RETURN(const auto columns, find_columns(schema, {&filter.column, 1}));
  Expression column = make_column_reference(*schema.find_column(columns[0]));
  const auto operands = convert_without_rounding(filter.operands, column.type);
  if (!operands)
    return add_context(operands.error().error, fmt::format("filter on \"{}\"", filter.column));
  std::vector<Value> values;
  for (size_t row = 0; row < operands->get_row_count(); ++row)
    values.push_back(copy_value(operands->get_value(row)));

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
  RETURN_IF_ERROR(convert_result(
      arrow::internal::OptionalParallelFor(slices.size() > 1, slices.size(), [&](int index) {
        converted[index] =
            converter.convert_batch(*slices[index], first_rows[index], table.sql_rules);
        return arrow::Status::OK();
      })));
  std::vector<WriteBatch> batches;
  for (Result<WriteBatch>& batch : converted) {
    ASSIGN_OR_RETURN(batches.emplace_back(), std::move(batch));
  }
  return batches;
}

Result<WriteResult> SharedClient::write_rows(WriteSession& session, const TableHandle& table,
                                             const arrow::Table& rows,
                                             const ArrowWriteOptions& options,
                                             std::optional<uint64_t> sequence) {
  ASSIGN_OR_RETURN(const std::vector<WriteBatch> batches, convert_rows(*table, rows, options));
  return use_client([&](BlockingClient& client) -> Result<WriteResult> {
    if (sequence) return client.write_rows(session, table, batches, {.sequence = sequence});
    std::vector<WriteResult> parts(batches.size());
    std::optional<Error> submit_error;
    for (size_t index = 0; index < batches.size(); ++index) {
      if (!submit_error) {
        const auto submitted = client.submit_write(
            session, table, {&batches[index], 1}, {},
            [&part = parts[index]](WriteResult result) { part = std::move(result); });
        if (!submitted) submit_error = submitted.error();
      }
      if (submit_error) {
        parts[index] = {
            .outcomes = std::vector(batches[index].rows.row_count, RowOutcome::kNotApplied),
            .error = submit_error};
      }
    }
    client.flush_session(session);
    WriteResult total;
    for (WriteResult& part : parts) append_result(total, std::move(part));
    return total;
  });
}

Result<std::vector<ColumnId>> find_columns(const Schema& schema,
                                           std::span<const std::string> names) {
  std::vector<ColumnId> ids;
  for (const std::string& name : names) {
    const ColumnSchema* column = schema.find_column(name);
    if (column == nullptr)
      return make_error(ErrorCode::kInvalidArgument, "the table has no column \"{}\"", name);
    ids.push_back(column->id);
  }
  return ids;
}

Result<ScanPlan> make_scan_plan(const Schema& schema, std::span<const std::string> column_names,
                                std::span<const ScanFilter> filters) {
  ASSIGN_OR_RETURN(const auto columns, find_columns(schema, column_names));
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(schema, columns));
  std::vector<Expression> conditions;
  for (const ScanFilter& filter : filters) {
    ASSIGN_OR_RETURN(conditions.emplace_back(), make_condition(schema, filter));
  }
  if (!conditions.empty())
    plan.filter = make_predicate(ExpressionKind::kAnd, std::move(conditions));
  return plan;
}

}  // namespace nyala
