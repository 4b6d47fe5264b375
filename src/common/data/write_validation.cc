// validate_write_batch and validate_operations of row_operation.h.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/data/key_encoding.h"
#include "common/data/row_operation.h"
#include "common/data/row_program.h"
#include "common/data/row_size_limit.h"
#include "common/data/value_validator.h"
#include "common/limits.h"

namespace nyala {
namespace {

/// A column of the table, or a parameter.
struct ValueColumn {
  std::string_view name;
  Type type;
  /// Of an assignment to a key column: its index in the key.
  std::optional<uint8_t> key_index;
};

using ColumnList = absl::InlinedVector<ValueColumn, 64>;

bool is_incrementable(Type type) {
  return type.kind >= TypeKind::kInt16 && type.kind <= TypeKind::kDecimal;
}

bool is_sign_assignment(const Assignment& assignment, Type type) {
  return get_physical_type(type) == PhysicalType::kDouble &&
         assignment == Assignment{.column = assignment.column, .sets_on_insert = false};
}

/// Returns the key columns, then one for each assignment and parameter.
Result<ColumnList> resolve_columns(const Schema& schema, const WriteSpec& spec) {
  if (spec.kind < OperationKind::kInsert || spec.kind > OperationKind::kDelete ||
      spec.assignments.size() > kMaxAssignmentCount) {
    return make_error(ErrorCode::kInvalidArgument, "invalid write: kind={} assignment_count={}",
                      std::to_underlying(spec.kind), spec.assignments.size());
  }
  if (spec.checks_locks && (spec.kind != OperationKind::kUpdate || !spec.assignments.empty() ||
                            !spec.program.empty() || spec.is_rewrite || spec.locks_skipped_row)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid write: checks_locks requires an update that changes nothing");
  }
  ColumnList columns;
  for (const ColumnId id : schema.key_columns) {
    const ColumnSchema& column = *schema.find_column(id);
    columns.push_back({column.name, column.type});
  }
  absl::InlinedVector<uint8_t, 64> uses(schema.columns.size());
  for (const Assignment& assignment : spec.assignments) {
    const ColumnSchema* column = schema.find_column(assignment.column);
    if (column == nullptr) {
      return make_error(ErrorCode::kSchemaMismatch, "column ID {} is not in schema version {}",
                        assignment.column, schema.version);
    }
    const auto reject = [&](std::string_view reason) {
      return make_error(ErrorCode::kInvalidArgument, "column \"{}\" {}", column->name, reason);
    };
    std::optional<uint8_t> key_index;
    if (schema.is_key_column(column->id)) {
      if (!is_sign_assignment(assignment, column->type))
        return reject("is a key column and cannot be assigned");
      key_index = std::ranges::find(schema.key_columns, column->id) - schema.key_columns.begin();
    }
    if (assignment.update_action > UpdateAction::kIncrement ||
        assignment.guard > VersionGuard::kUnchanged) {
      return reject("has an invalid update action or guard");
    }
    if (assignment.update_action == UpdateAction::kIncrement && !is_incrementable(column->type)) {
      return reject("is not numeric and cannot be incremented");
    }
    const int use =
        int{assignment.sets_on_insert} | int{assignment.update_action != UpdateAction::kKeep} << 1;
    uint8_t& earlier_uses = uses[column - schema.columns.data()];
    if ((earlier_uses & use) != 0) return reject("is assigned twice");
    earlier_uses |= use;
    columns.push_back({column->name, column->type, key_index});
  }
  if (spec.program.empty() && spec.parameter_types.empty()) return columns;
  RETURN_IF_ERROR(validate_row_program(schema, spec));
  for (const Type type : spec.parameter_types) columns.push_back({"(parameter)", type});
  return columns;
}

Result<void> validate_cell(const ValueColumn& column, const ValueView& value, size_t row) {
  auto valid = validate_value(column.type, value);
  if (valid) return {};
  return add_context(valid.error(), fmt::format("row {}, column \"{}\"", row, column.name));
}

Result<void> validate_assigned_key(const ValueColumn& column, const ValueView& value,
                                   const ValueView& key_value, size_t row) {
  std::string encoded_value;
  std::string encoded_key;
  if (!is_null(value)) append_key_column(encoded_value, value);
  append_key_column(encoded_key, key_value);
  if (encoded_value == encoded_key) return {};
  return make_error(ErrorCode::kInvalidArgument, "row {}, column \"{}\": a key value cannot change",
                    row, column.name);
}

Result<void> validate_sizes(size_t key_bytes, size_t row_bytes, size_t row) {
  if (key_bytes <= kMaxKeyBytes && row_bytes <= kMaxRowBytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "row {} has a key of {} bytes and values of {} bytes; the limits are {} and {}",
                    row, key_bytes, row_bytes, kMaxKeyBytes, kMaxRowBytes);
}

Result<void> validate_column(const ValueColumn& schema, const Column& column, size_t row_count,
                             bool is_key) {
  const Type type = column.get_type();
  if (column.get_row_count() != row_count || type.scale != schema.type.scale ||
      get_physical_type(type) != get_physical_type(schema.type)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "column \"{}\": expected {} rows of {}, got {} of {}", schema.name, row_count,
                      schema.type, column.get_row_count(), type);
  }
  for (size_t row = 0; is_key && column.has_nulls() && row < row_count; ++row) {
    if (column.is_null(row)) {
      return make_error(ErrorCode::kInvalidArgument, "row {}, column \"{}\": key value is NULL",
                        row, schema.name);
    }
  }
  const size_t row = ValueValidator(schema.type).find_invalid_row(column);
  return row < row_count ? validate_cell(schema, column.get_value(row), row) : Result<void>{};
}

Result<void> validate_row_sizes(const ColumnBatch& rows, size_t key_column_count) {
  const auto key_columns = std::span(rows.columns).first(key_column_count);
  const bool has_variable_key = std::ranges::any_of(
      key_columns, [](const Column& column) { return !column.get_byte_data().empty(); });
  const bool may_have_large_row = get_size_bytes(rows) > kMaxRowBytes;
  std::string key;
  for (size_t row = 0; (has_variable_key || may_have_large_row) && row < rows.row_count; ++row) {
    key.clear();
    append_row_key(key, rows, key_column_count, row);
    size_t row_bytes = 0;
    for (size_t index = key_column_count; may_have_large_row && index < rows.columns.size();
         ++index) {
      const Column& column = rows.columns[index];
      if (!column.get_byte_data().empty())
        row_bytes += get_counted_bytes(column.get_bytes(row).size());
    }
    RETURN_IF_ERROR(validate_sizes(key.size(), row_bytes, row));
  }
  return {};
}

/// `columns` and `validators` cover the key columns, then the assignments.
Result<void> validate_row(const OperationReader& reader, const ColumnList& columns,
                          std::span<const ValueValidator> validators, size_t row) {
  const std::span<const ValueView> values = reader.get_values();
  const size_t key_column_count = columns.size() - values.size();
  std::string_view key = reader.get_key();
  std::string scratch;
  std::array<double, kMaxKeyColumnCount> key_numbers;
  bool is_canonical = true;
  for (size_t index = 0; index < key_column_count && is_canonical; ++index) {
    const PhysicalType type = get_physical_type(columns[index].type);
    const std::string_view encoded = split_key_column(key, type);
    is_canonical = !encoded.empty();
    if (!is_canonical) break;
    const ValueView value = decode_key_column(encoded, type, scratch);
    if (!validators[index].is_valid_value(value)) return validate_cell(columns[index], value, row);
    if (type == PhysicalType::kDouble) {
      std::string canonical;
      append_key_column(canonical, value);
      is_canonical = canonical == encoded;
      key_numbers[index] = std::get<double>(value);
    }
  }
  if (!is_canonical || !key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "row {} has a malformed key", row);
  }
  size_t row_bytes = 0;
  for (size_t index = key_column_count; const ValueView& value : values) {
    if (!validators[index].is_valid_value(value)) return validate_cell(columns[index], value, row);
    if (const auto key_index = columns[index].key_index) [[unlikely]] {
      RETURN_IF_ERROR(validate_assigned_key(columns[index], value, key_numbers[*key_index], row));
    }
    row_bytes += get_counted_bytes(value);
    ++index;
  }
  return validate_sizes(reader.get_key().size(), row_bytes, row);
}

}  // namespace

Result<void> validate_write_batch(const Schema& schema, const WriteBatch& batch) {
  ASSIGN_OR_RETURN(const ColumnList columns, resolve_columns(schema, batch.spec));
  if (batch.rows.columns.size() != columns.size()) {
    return make_error(
        ErrorCode::kInvalidArgument, "write has {} columns; expected {} key columns and {} values",
        batch.rows.columns.size(), schema.key_columns.size(), batch.spec.get_value_count());
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    RETURN_IF_ERROR(validate_column(columns[index], batch.rows.columns[index], batch.rows.row_count,
                                    index < schema.key_columns.size()));
    const std::optional<uint8_t> key_index = columns[index].key_index;
    for (size_t row = 0; key_index && row < batch.rows.row_count; ++row) {
      RETURN_IF_ERROR(validate_assigned_key(columns[index],
                                            batch.rows.columns[index].get_value(row),
                                            batch.rows.columns[*key_index].get_value(row), row));
    }
  }
  return validate_row_sizes(batch.rows, schema.key_columns.size());
}

Result<size_t> validate_operations(
    const Schema& schema, std::string_view encoded,
    const std::function<Result<void>(std::string_view)>& validate_key) {
  // Most entries of a table with many tablets hold one row, so allocation would dominate.
  thread_local OperationReader reader;
  thread_local std::vector<ValueValidator> validators;
  reader.reset_input(encoded);
  size_t row_count = 0;
  while (reader.advance_run()) {
    ASSIGN_OR_RETURN(const ColumnList columns, resolve_columns(schema, reader.get_spec()));
    validators.clear();
    for (const ValueColumn& column : columns) validators.emplace_back(column.type);
    while (reader.advance_row()) {
      RETURN_IF_ERROR(validate_row(reader, columns, validators, row_count++));
      if (validate_key) RETURN_IF_ERROR(validate_key(reader.get_key()));
    }
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::kInvalidArgument, "malformed operations after row {}", row_count);
  }
  return row_count;
}

}  // namespace nyala
