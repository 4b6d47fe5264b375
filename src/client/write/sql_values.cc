#include "client/write/sql_values.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "client/write/sql_type_text.h"
#include "common/data/row_program.h"
#include "exec/expression_builder.h"

namespace nyala {
namespace {

/// 4714-11-24 BC and 5874897-12-31, counted from 1970.
constexpr int64_t kMinDate = -2'440'588;
constexpr int64_t kMaxDate = 2'145'042'905;
constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;
/// 2000-01-01, away from which PostgreSQL rounds ties.
constexpr int64_t kPostgresEpoch = 10'957 * kMicrosecondsPerDay;
constexpr uint32_t kMaxTimestampPrecision = 6;
constexpr size_t kMaxNameBytes = 63;

using NormalizedColumn = std::expected<std::optional<Column>, SqlValueError>;

std::unexpected<SqlValueError> reject_row(size_t row, std::string message) {
  return std::unexpected(SqlValueError{row, {ErrorCode::kInvalidArgument, std::move(message)}});
}

/// Returns the first row that is neither in PostgreSQL's range nor infinite, or the row count.
size_t find_out_of_range_row(Type type, std::span<const int64_t> values) {
  const auto is_valid_date = [](int64_t value) {
    return (value >= kMinDate && value <= kMaxDate) || value == INT32_MIN || value == INT32_MAX;
  };
  const auto is_valid_timestamp = [](int64_t value) {
    return value >= kMinDate * kMicrosecondsPerDay || value == INT64_MIN;
  };
  return (type.kind == TypeKind::kDate ? std::ranges::find_if_not(values, is_valid_date)
                                       : std::ranges::find_if_not(values, is_valid_timestamp)) -
         values.begin();
}

NormalizedColumn round_timestamps(const Column& values, uint32_t precision, bool is_key) {
  const Int128 unit = get_power_of_ten(
      static_cast<int>(kMaxTimestampPrecision - std::min(precision, kMaxTimestampPrecision)));
  Column rounded(values.get_type());
  const std::span<int64_t> output = rounded.extend_int64(values.get_row_count());
  for (size_t row = 0; row < output.size(); ++row) {
    const int64_t value = output[row] = values.get_int64(row);
    if (values.is_null(row)) rounded.set_null(row);
    if (value == INT64_MIN || value == INT64_MAX || value % unit == 0) continue;
    if (is_key) return reject_row(row, fmt::format("a key holds {} fractional digits", precision));
    const Int128 offset = Int128{value} - kPostgresEpoch;
    const Int128 nearest =
        (offset + (offset < 0 ? -unit : unit) / 2) / unit * unit + kPostgresEpoch;
    if (nearest >= INT64_MAX) return reject_row(row, "out of range for timestamp");
    output[row] = static_cast<int64_t>(nearest);
  }
  return rounded;
}

NormalizedColumn normalize_text(const Column& values, const SqlType& type) {
  Column normalized(values.get_type());
  normalized.reserve_rows(values.get_row_count());
  for (size_t row = 0; row < values.get_row_count(); ++row) {
    if (values.is_null(row)) {
      normalized.append_null();
      continue;
    }
    const Result<std::string> text =
        validate_value({TypeKind::kText}, values.get_bytes(row)).and_then([&] {
          return make_canonical_text(type, values.get_bytes(row));
        });
    if (!text) return std::unexpected(SqlValueError{row, text.error()});
    normalized.append_bytes(*text);
  }
  return normalized;
}

/// Returns the column of `assignment` if its guard compares the order of values, or nullptr.
const ColumnSchema* find_ordered_guard(const Schema& schema, const Assignment& assignment) {
  const bool needs_order = assignment.guard == VersionGuard::kGreater ||
                           assignment.guard == VersionGuard::kGreaterOrEqual;
  return needs_order ? schema.find_column(assignment.column) : nullptr;
}

/// Returns the column in which `spec` stores its batch column `index`, or nullptr. A text key
/// counts even in a lookup, because only the stored form of a char(n) or an enum value finds a row.
/// So does a text that is only a guard.
const ColumnSchema* find_stored_column(const Schema& schema, const WriteSpec& spec, size_t index) {
  if (index < schema.key_columns.size()) {
    const ColumnSchema* column = schema.find_column(schema.key_columns[index]);
    return may_store_new_key(schema, spec) || column->type.kind == TypeKind::kText ? column
                                                                                   : nullptr;
  }
  index -= schema.key_columns.size();
  if (index >= spec.assignments.size()) return nullptr;
  const Assignment& assignment = spec.assignments[index];
  if (assignment.sets_on_insert || assignment.update_action != UpdateAction::kKeep)
    return schema.find_column(assignment.column);
  const ColumnSchema* guard = find_ordered_guard(schema, assignment);
  return guard != nullptr && guard->type.kind == TypeKind::kText ? guard : nullptr;
}

/// Returns the result of find_ordered_guard if that is a char(n), or nullptr.
const ColumnSchema* find_char_guard(const SqlRules& rules, const Schema& schema,
                                    const Assignment& assignment) {
  const ColumnSchema* column = find_ordered_guard(schema, assignment);
  const auto type = column == nullptr ? std::nullopt : find_text_stored_type(rules, *column);
  return type && type->name == "character" ? column : nullptr;
}

Result<void> validate_name_length(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "name {:?} has {} bytes; SQL allows 1 to {}", name,
                    name.size(), kMaxNameBytes);
}

}  // namespace

NormalizedColumn normalize_sql_column(const SqlRules& rules, const Schema& schema,
                                      const ColumnSchema& column, const Column& values) {
  const bool is_datetime =
      column.type.kind >= TypeKind::kDate && column.type.kind <= TypeKind::kTimestampTz;
  if (is_datetime) {
    const size_t row = find_out_of_range_row(column.type, values.get_int64_values());
    if (row < values.get_row_count())
      return reject_row(row, fmt::format("out of range for {}", column.type));
  }
  if (const auto type = find_text_stored_type(rules, column)) return normalize_text(values, *type);
  const auto rule = std::ranges::find(rules.column_types, column.id, &SqlRules::ColumnType::column);
  if (rule == rules.column_types.end()) return std::nullopt;
  const SqlType type = parse_sql_type(rule->type_name);
  if (!is_datetime || !type.modifier) return std::nullopt;
  return round_timestamps(values, *type.modifier, schema.is_key_column(column.id));
}

bool may_store_new_key(const Schema& schema, const WriteSpec& spec) {
  if (spec.kind != OperationKind::kDelete) return spec.kind != OperationKind::kUpdate;
  return std::ranges::any_of(spec.assignments, [&](const Assignment& assignment) {
    return assignment.column == schema.version_column &&
           assignment.update_action == UpdateAction::kSet;
  });
}

Result<void> check_guard_types(const SqlRules& rules, const Schema& schema, const WriteSpec& spec) {
  for (const Assignment& assignment : spec.assignments) {
    const ColumnSchema* column = find_ordered_guard(schema, assignment);
    const auto type = column == nullptr ? std::nullopt : find_text_stored_type(rules, *column);
    if (!type || type->has_text_order()) continue;
    return make_error(
        ErrorCode::kUnsupported,
        "column \"{}\" cannot be a guard, because its stored text does not have its order; use SQL",
        column->name);
  }
  return {};
}

Result<void> check_guard_values(const SqlRules& rules, const Schema& schema,
                                const WriteBatch& batch) {
  const auto is_control_character = [](char byte) { return static_cast<uint8_t>(byte) < ' '; };
  for (const auto& [assignment, values] :
       std::views::zip(batch.spec.assignments,
                       std::views::drop(batch.rows.columns, std::ssize(schema.key_columns)))) {
    const ColumnSchema* column = find_char_guard(rules, schema, assignment);
    if (column == nullptr || values.get_type().kind != TypeKind::kText) continue;
    for (size_t row = 0; row < values.get_row_count(); ++row) {
      if (values.is_null(row) || std::ranges::none_of(values.get_bytes(row), is_control_character))
        continue;
      return make_error(ErrorCode::kUnsupported,
                        "row {}, column \"{}\": a char(n) with a control character cannot be a "
                        "guard; use SQL",
                        row, column->name);
    }
  }
  return {};
}

std::string make_char_guard_program(const SqlRules& rules, const Schema& schema,
                                    const WriteSpec& spec) {
  if (rules.column_types.empty() || spec.kind == OperationKind::kInsert) return {};
  RowProgram program;
  for (size_t index = 0; index < spec.assignments.size(); ++index) {
    const ColumnSchema* column = find_char_guard(rules, schema, spec.assignments[index]);
    if (column == nullptr) continue;
    const Expression stored = make_stored_reference(column->id, column->type);
    const Expression padded = make_value_reference(index, column->type);
    const Expression unpadded =
        make_value_reference(spec.assignments.size() + program.conditions.size(), column->type);
    // A value without control characters exceeds the stored one if and only if its unpadded form
    // exceeds the stored bytes. The guard decides for equal values.
    const ExpressionKind comparison = spec.assignments[index].guard == VersionGuard::kGreater
                                          ? ExpressionKind::kGreater
                                          : ExpressionKind::kGreaterOrEqual;
    program.conditions.push_back(make_predicate(
        ExpressionKind::kOr, {make_predicate(comparison, {unpadded, stored}),
                              make_predicate(ExpressionKind::kEqual, {padded, stored})}));
  }
  return program.conditions.empty() ? std::string() : encode_row_program(program);
}

void add_char_guard_program(const SqlRules& rules, const Schema& schema, WriteBatch& batch) {
  batch.spec.program = make_char_guard_program(rules, schema, batch.spec);
  for (size_t index = 0; index < batch.spec.assignments.size(); ++index) {
    const ColumnSchema* column = find_char_guard(rules, schema, batch.spec.assignments[index]);
    if (column == nullptr) continue;
    const Column& values = batch.rows.columns[schema.key_columns.size() + index];
    Column unpadded_values(column->type);
    for (size_t row = 0; row < batch.rows.row_count; ++row) {
      const std::string_view text = values.is_null(row) ? "" : values.get_bytes(row);
      unpadded_values.append_bytes(text.substr(0, text.find_last_not_of(' ') + 1));
    }
    batch.spec.parameter_types.push_back(column->type);
    batch.rows.columns.push_back(std::move(unpadded_values));
  }
}

Result<std::vector<WriteBatch>> normalize_sql_values(const SqlRules& rules, const Schema& schema,
                                                     std::span<const WriteBatch> batches) {
  std::vector<WriteBatch> normalized;
  for (size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const WriteBatch& batch = batches[batch_index];
    RETURN_IF_ERROR(check_guard_types(rules, schema, batch.spec));
    RETURN_IF_ERROR(check_guard_values(rules, schema, batch));
    if (!batch.spec.program.empty() && !rules.column_types.empty()) {
      return make_error(ErrorCode::kUnsupported,
                        "only a SQL gateway can validate a row program for a table with type {}",
                        rules.column_types[0].type_name);
    }
    for (size_t index = 0; index < batch.rows.columns.size(); ++index) {
      const Column& values = batch.rows.columns[index];
      const ColumnSchema* column = find_stored_column(schema, batch.spec, index);
      if (column == nullptr ||
          get_physical_type(column->type) != get_physical_type(values.get_type())) {
        continue;
      }
      NormalizedColumn replacement = normalize_sql_column(rules, schema, *column, values);
      if (!replacement) {
        return add_context(
            replacement.error().error,
            fmt::format("row {}, column \"{}\"", replacement.error().row, column->name));
      }
      if (!*replacement) continue;
      if (normalized.empty()) normalized.assign_range(batches);
      normalized[batch_index].rows.columns[index] = **std::move(replacement);
    }
  }
  return normalized;
}

Result<void> validate_sql_names(std::string_view table_name, const Schema& schema) {
  if (const size_t dot_offset = table_name.find('.'); dot_offset != std::string_view::npos) {
    const std::string_view schema_name = table_name.substr(0, dot_offset);
    RETURN_IF_ERROR(validate_name_length(schema_name));
    if (schema_name.starts_with("pg_") || schema_name == "information_schema") {
      return make_error(ErrorCode::kInvalidArgument, "schema {:?} is reserved in SQL", schema_name);
    }
    table_name.remove_prefix(dot_offset + 1);
  }
  RETURN_IF_ERROR(validate_name_length(table_name));
  constexpr std::array<std::string_view, 6> kSystemColumns = {"tableoid", "xmin", "cmin",
                                                              "xmax",     "cmax", "ctid"};
  for (const ColumnSchema& column : schema.columns) {
    RETURN_IF_ERROR(validate_name_length(column.name));
    if (!std::ranges::contains(kSystemColumns, column.name)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "column {:?} has the name of a SQL system column; rename it", column.name);
  }
  return {};
}

}  // namespace nyala
