#include "gateway/transaction/write_errors.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/postgres/column_types.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <utils/acl.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

/// Applies the rule of PostgreSQL's BuildIndexValueDescription.
bool can_read_key(Relation relation, Oid user_id) {
  const Oid relation_id = RelationGetRelid(relation);
  const std::shared_ptr<const RelationTable> local = get_relation_table(relation);
  if (has_hidden_key(local->schema)) return false;
  return pg_call([&] {
    if (check_enable_rls(relation_id, user_id, true) == RLS_ENABLED) return false;
    return pg_class_aclcheck(relation_id, user_id, ACL_SELECT) == ACLCHECK_OK ||
           std::ranges::all_of(local->schema.key_columns, [&](ColumnId id) {
             return pg_attribute_aclcheck(relation_id, get_attribute_number(id), user_id,
                                          ACL_SELECT) == ACLCHECK_OK;
           });
  });
}

std::string describe_key(Relation relation, std::string_view key) {
  const std::shared_ptr<const RelationTable> local = get_relation_table(relation);
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const Value& value : decode_row_key(local->schema, key)) {
    const ColumnSchema& column =
        *local->schema.find_column(local->schema.key_columns[names.size()]);
    names.push_back(column.name);
    const FormData_pg_attribute attribute =
        *TupleDescAttr(RelationGetDescr(relation), get_attribute_number(column.id) - 1);
    values.emplace_back(pg_call([&] {
      return format_datum(attribute.atttypid, make_column_datum(attribute, view_value(value)));
    }));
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

SqlError make_nested_write_error() {
  return {.sqlstate = ERRCODE_FEATURE_NOT_SUPPORTED,
          .message = "a function that is not VOLATILE cannot change Nyala tables during a write"};
}

void throw_submission_error(Oid relation_id, const Table& table, const Error& error,
                            bool is_commit) {
  if (error.code != ErrorCode::kNotFound) throw_error(error);
  // Unless the whole table is gone, a range was dropped after the statement had checked it.
  refetch_written_table(table.id);
  // An earlier statement of the block has reported the row as written.
  if (is_commit && IsTransactionBlock())
    throw_concurrent_ddl("The partition of a written row has been dropped.");
  if (get_transaction().get_single_write() != nullptr) check_unapplied_ddl();
  throw make_missing_range_error(OpenRelation(relation_id, NoLock).get_relation());
}

TableHandle refetch_written_table(TableId id, std::chrono::milliseconds ready_timeout) {
  Result<TableHandle> table = fetch_table(id, get_commit_timeout(), ready_timeout);
  // A rewrite gives the relation another table. After a drop, the next plan raises the error.
  if (!table && table.error().code == ErrorCode::kNotFound &&
      get_transaction().get_single_write() != nullptr) {
    mark_plan_stale();
  }
  return get_or_throw(std::move(table));
}

SqlError make_row_error(Relation relation, RowOutcome outcome, std::string_view key,
                        const std::optional<Error>& cause, Oid user_id) {
  // PostgreSQL describes a row only if it violates a constraint. The caller of a SECURITY DEFINER
  // function learns no more here.
  const bool is_violation =
      outcome == RowOutcome::kDuplicateKey || outcome == RowOutcome::kCheckViolation;
  const auto make_detail = [&](const char* suffix) {
    if (!is_violation && !can_read_key(relation, GetOuterUserId())) return std::string();
    return can_read_key(relation, user_id) ? describe_key(relation, key) + suffix : std::string();
  };
  const char* relation_name = RelationGetRelationName(relation);
  switch (outcome) {
    case RowOutcome::kDuplicateKey: {
      const char* constraint_name =
          pg_call([&] { return get_rel_name(RelationGetPrimaryKeyIndex(relation, false)); });
      if (constraint_name == nullptr) return make_conflict_error();
      return {.sqlstate = ERRCODE_UNIQUE_VIOLATION,
              .message = fmt::format("duplicate key value violates unique constraint \"{}\"",
                                     constraint_name),
              .detail = make_detail(" already exists."),
              .table_name = relation_name,
              .constraint_name = constraint_name};
    }
    case RowOutcome::kNullViolation:
      return {.sqlstate = ERRCODE_NOT_NULL_VIOLATION,
              .message = fmt::format("null value in relation \"{}\" violates not-null constraint",
                                     relation_name),
              .table_name = relation_name};
    case RowOutcome::kOverflow:
    case RowOutcome::kDatetimeOverflow:
      return {.sqlstate = outcome == RowOutcome::kOverflow ? ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE
                                                           : ERRCODE_DATETIME_VALUE_OUT_OF_RANGE,
              .message = cause ? cause->message
                               : fmt::format("a new value in relation \"{}\" is out of range",
                                             relation_name),
              .detail = make_detail("."),
              .table_name = relation_name};
    case RowOutcome::kDivisionByZero:
      return {.sqlstate = ERRCODE_DIVISION_BY_ZERO,
              .message = "division by zero",
              .detail = make_detail(".")};
    case RowOutcome::kCheckViolation:
      return {.sqlstate = ERRCODE_CHECK_VIOLATION,
              .message = fmt::format("new row for relation \"{}\" violates {}", relation_name,
                                     cause ? fmt::format("check constraint \"{}\"", cause->message)
                                           : "a check constraint"),
              .detail = make_detail("."),
              .table_name = relation_name,
              .constraint_name = cause ? cause->message : ""};
    case RowOutcome::kRowTooLarge:
      return {.sqlstate = ERRCODE_PROGRAM_LIMIT_EXCEEDED,
              .message = fmt::format("a row of relation \"{}\" would exceed {} MiB", relation_name,
                                     kMaxRowBytes >> 20),
              .detail = make_detail("."),
              .table_name = relation_name};
    default:
      return make_conflict_error();
  }
}

}  // namespace nyala
