#include "ingest/postgres/row_filter_check.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace nyala {
namespace {

constexpr size_t kMaxQueryBytes = 256 << 10;

constexpr std::string_view kFiltersQuery = R"sql(
  SELECT prrelid, pg_get_expr(prqual, prrelid), used.numbers, used.select_list
  FROM pg_publication publication
    JOIN pg_publication_rel entry ON prpubid = publication.oid
    JOIN pg_class class ON class.oid = prrelid,
    LATERAL (
      SELECT string_agg(attnum::text, ' ') AS numbers,
        string_agg(format('c%s::%s %s AS %I', attnum, format_type(atttypid, atttypmod),
          'COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ') AS select_list
      FROM pg_attribute
      WHERE attrelid = prrelid AND attnum IN (
        SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_publication_rel'::regclass
          AND objid = entry.oid AND refclassid = 'pg_class'::regclass AND refobjid = prrelid)) used
  WHERE pubname = {} AND prqual IS NOT NULL AND NOT EXISTS (
    SELECT FROM pg_publication_namespace
    WHERE pnpubid = publication.oid AND pnnspid = relnamespace))sql";

}  // namespace

Result<RowFilters> read_row_filters(PostgresConnection& connection,
                                    const std::string& publication_name) {
  ASSIGN_OR_RETURN(const TextRows rows, connection.execute_sql(fmt::format(
                                            kFiltersQuery, quote_literal(publication_name))));
  RowFilters filters;
  for (const auto& row : rows) {
    // The table has just been dropped.
    if (row[1].empty()) continue;
    RowFilter& filter = filters[static_cast<uint32_t>(std::stoull(row[0]))];
    filter = {.select_list = row[3], .condition = row[1]};
    for (const std::string_view number : absl::StrSplit(row[2], ' ', absl::SkipEmpty()))
      filter.column_numbers.push_back(std::stoi(std::string(number)));
  }
  return filters;
}

std::optional<RowFilterCheck> RowFilterCheck::create_check(PostgresConnection& connection,
                                                           const RowFilter& filter,
                                                           const SourceTable& table) {
  RowFilterCheck check(connection, filter);
  for (const int32_t number : filter.column_numbers) {
    const SourceColumn* column = table.find_column(number);
    if (column == nullptr) return std::nullopt;
    check.value_indexes_.push_back(column - table.columns.data());
  }
  return check;
}

bool RowFilterCheck::add_row(const Tuple& tuple) {
  // A filter may have no column, but a VALUES list needs one.
  std::string row = "(0";
  for (const size_t index : value_indexes_) {
    const TupleValue& value = tuple[index];
    // The message that wrote the value has been checked.
    if (value.kind == TupleValue::Kind::kUnchanged) return false;
    row += ',' + (value.kind == TupleValue::Kind::kNull ? "NULL" : quote_literal(value.text));
  }
  if (const auto [entry, is_new] = rows_.insert(row + ')'); is_new) size_bytes_ += entry->size();
  return size_bytes_ >= kMaxQueryBytes;
}

Result<bool> RowFilterCheck::check_rows() {
  if (rows_.empty()) return true;
  std::string names = "c0";
  for (const int32_t number : filter_->column_numbers) names += fmt::format(", c{}", number);
  const std::string query = fmt::format(
      "SELECT 1 FROM (SELECT {} FROM (VALUES {}) sent ({})) typed WHERE ({}) IS NOT TRUE LIMIT 1",
      filter_->select_list, fmt::join(rows_, ","), names, filter_->condition);
  rows_.clear();
  size_bytes_ = 0;
  const Result<TextRows> excluded = connection_->execute_sql(query);
  // The source would have stopped at a row for which it had evaluated a failing filter.
  if (!excluded && excluded.error().code == ErrorCode::kInvalidArgument) return false;
  return excluded.transform(&TextRows::empty);
}

}  // namespace nyala
