#include "gateway/transaction/write_errors.h"

#include <fmt/ranges.h>

#include "gateway/datum_conversion.h"
#include "gateway/relation_table.h"

namespace nyala {
namespace {

std::string describe_key(Relation relation, const ColumnBatch& rows, size_t row) {
  const std::shared_ptr<const RelationTable> local = get_relation_table(relation);
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const ColumnId id : local->schema.key_columns) {
    const Column& column = rows.columns[names.size()];
    names.push_back(local->schema.find_column(id)->name);
    values.emplace_back(
        pg_call([&] { return format_value(column.get_type(), column.get_value(row)); }));
  }
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

}  // namespace

SqlError make_missing_range_error(Relation relation) {
  return {.sqlstate = ERRCODE_CHECK_VIOLATION,
          .message = fmt::format("no partition of relation \"{}\" found for row",
                                 RelationGetRelationName(relation)),
          .hint = "Add one with nyala.add_range_partition."};
}

SqlError make_conflict_error() {
  return {.sqlstate = ERRCODE_T_R_SERIALIZATION_FAILURE,
          .message = "could not serialize access due to concurrent update"};
}

SqlError make_row_error(Relation relation, RowOutcome outcome, const ColumnBatch& rows,
                        size_t row) {
  const char* relation_name = RelationGetRelationName(relation);
  switch (outcome) {
    case RowOutcome::kDuplicateKey: {
      const char* constraint_name =
          pg_call([&] { return get_rel_name(RelationGetPrimaryKeyIndex(relation, false)); });
      return {.sqlstate = ERRCODE_UNIQUE_VIOLATION,
              .message = fmt::format("duplicate key value violates unique constraint \"{}\"",
                                     constraint_name),
              .detail = describe_key(relation, rows, row) + " already exists.",
              .table_name = relation_name,
              .constraint_name = constraint_name};
    }
    case RowOutcome::kNullViolation:
      return {.sqlstate = ERRCODE_NOT_NULL_VIOLATION,
              .message = fmt::format("null value in relation \"{}\" violates not-null constraint",
                                     relation_name),
              .table_name = relation_name};
    case RowOutcome::kOverflow:
      return {
          .sqlstate = ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
          .message = fmt::format("an increment in relation \"{}\" is out of range", relation_name),
          .table_name = relation_name};
    default:
      return make_conflict_error();
  }
}

}  // namespace nyala
