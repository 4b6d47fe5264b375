#include "ingest/row_builder.h"

#include "client/write/sql_values.h"
#include "common/data/hidden_key.h"
#include "common/data/row_size_limit.h"
#include "common/data/type_categories.h"
#include "interchange/import/file_converter.h"

namespace nyala {

RowBuilder::RowBuilder(TableHandle table, bool ignores_sql_rules, const TextFormat& format,
                       bool trusts_sql_values)
    : table_(std::move(table)),
      schema_(remove_hidden_key(table_->schema)),
      ignores_sql_rules_(ignores_sql_rules),
      ranges_(list_ranges(*table_)),
      shape_(schema_.columns.size() + 4, 0) {
  for (const ColumnSchema& column : schema_.columns) {
    const bool is_key = schema_.is_key_column(column.id);
    TextFormat column_format = format;
    column_format.rounds_timestamps = !is_key;
    cells_.push_back({.parser = {column.type, column_format},
                      .sql_type = find_text_stored_type(table_->sql_rules, column),
                      .is_key = is_key});
    Cell& cell = cells_.back();
    // The stored text of an enum value differs from its label after a RENAME VALUE. A source with
    // the encoding SQL_ASCII pads char(n) to n bytes.
    cell.needs_canonical_text =
        cell.sql_type &&
        (!trusts_sql_values || cell.sql_type->name == "enum" || cell.sql_type->name == "character");
    if (has_infinities(column.type) && !trusts_sql_values) cell.datetime.emplace(column.type);
  }
  for (const ColumnId id : schema_.key_columns)
    key_indexes_.push_back(schema_.find_column(id) - schema_.columns.data());
}

void RowBuilder::start_row(OperationKind kind) {
  std::ranges::fill(shape_, 0);
  shape_.back() = static_cast<char>(kind);
  counted_bytes_ = 0;
}

void RowBuilder::require_existing_row() {
  shape_[cells_.size()] = 1;
  shape_.back() = static_cast<char>(OperationKind::kUpdate);
}

Result<void> RowBuilder::set_text(size_t index, std::string_view text) {
  if (!is_used(index)) return {};
  Cell& cell = cells_[index];
  const Result<void> stored =
      cell.parser.parse_value(text, cell.storage).and_then([&](const ValueView& value) {
        return store_value(index, value);
      });
  if (stored) return {};
  // The parsers end some messages with a clause on a flag of `nyala import`.
  std::string_view cause = stored.error().message;
  if (const size_t flag_offset = cause.find(" --"); flag_offset != std::string_view::npos)
    cause = cause.substr(0, cause.rfind(';', flag_offset));
  return make_error(stored.error().code, "column {:?}, value {}: {}", schema_.columns[index].name,
                    quote_excerpt(text), cause);
}

Result<void> RowBuilder::set_value(size_t index, ValueView value) {
  if (!is_used(index)) return {};
  const ColumnSchema& column = schema_.columns[index];
  const Result<void> stored =
      validate_value(column.type, value).and_then([&] { return store_value(index, value); });
  return stored ? stored : add_context(stored.error(), fmt::format("column {:?}", column.name));
}

Result<void> RowBuilder::store_value(size_t index, ValueView value) {
  Cell& cell = cells_[index];
  const ColumnSchema& column = schema_.columns[index];
  if (has_value(index)) return make_error(ErrorCode::kInvalidArgument, "the column occurs twice");
  if (is_null(value)) {
    if (!column.is_nullable)
      return make_error(ErrorCode::kInvalidArgument, "the value must not be NULL");
  } else if (cell.needs_canonical_text) {
    RETURN_IF_ERROR(check_numeric_scale(*cell.sql_type, std::get<std::string_view>(value)));
    ASSIGN_OR_RETURN(cell.storage,
                     make_canonical_text(*cell.sql_type, std::get<std::string_view>(value)));
    value = std::string_view(cell.storage);
    RETURN_IF_ERROR(validate_value(column.type, value));
  } else if (cell.datetime) {
    cell.datetime->clear_rows();
    cell.datetime->append_value(value);
    const auto rounded = normalize_sql_column(table_->sql_rules, schema_, column, *cell.datetime);
    if (!rounded) return std::unexpected(rounded.error().error);
    if (*rounded) value = (*rounded)->get_int64(0);
  }
  set_stored_value(index, value);
  return {};
}

void RowBuilder::set_stored_value(size_t index, ValueView value) {
  if (!cells_[index].is_key) counted_bytes_ += get_counted_bytes(value);
  cells_[index].value = value;
  shape_[index] = 1;
}

Result<WriteSpec> RowBuilder::make_spec() const {
  WriteSpec spec{.kind = get_kind(),
                 .replaces_equal_tombstone = shape_[cells_.size() + 1] != 0,
                 .uses_provisional_tombstones = shape_[cells_.size() + 2] != 0};
  RETURN_IF_ERROR(check_keyless_operation(table_->schema, spec.kind));
  for (size_t index = 0; index < cells_.size(); ++index) {
    if (has_value(index) && !cells_[index].is_key)
      spec.assignments.push_back({schema_.columns[index].id});
  }
  if (ignores_sql_rules_) return spec;
  const Result<void> allowed = reject_affected_writes(table_->sql_rules, schema_, {&spec, 1});
  if (allowed) return spec;
  return make_error(allowed.error().code, "{}; --ignore-sql-rules skips it",
                    allowed.error().message);
}

Result<std::string_view> RowBuilder::finish_row() {
  encoded_key_.clear();
  for (const size_t index : key_indexes_) {
    if (!has_value(index)) {
      return make_error(ErrorCode::kInvalidArgument, "key column {:?} is missing",
                        schema_.columns[index].name);
    }
    append_key_column(encoded_key_, cells_[index].value);
  }
  const size_t hidden_count = table_->schema.key_columns.size() - key_indexes_.size();
  const size_t key_bytes = encoded_key_.size() + hidden_count * sizeof(int64_t);
  if (key_bytes > kMaxKeyBytes || counted_bytes_ > kMaxRowBytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the key has {} bytes and the values have {}; the limits are {} and {}",
                      key_bytes, counted_bytes_, kMaxKeyBytes, kMaxRowBytes);
  }
  if (const auto range_key_index = table_->partition_schema.range_key_index) {
    const size_t index = key_indexes_[*range_key_index - hidden_count];
    if (!is_in_ranges(ranges_, cells_[index].value)) {
      return make_error(ErrorCode::kNotFound, "column {:?}: no range partition holds the value",
                        schema_.columns[index].name);
    }
  }
  return encoded_key_;
}

}  // namespace nyala
