#include "gateway/write/retry/conflict_errors.h"

#include <algorithm>
#include <array>
#include <utility>

#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/write_errors.h"

namespace nyala {
namespace {

/// The classes of SQLSTATE for failures, cancellations and conflicts that are reported as such.
constexpr auto kSystemClasses =
    std::to_array<std::string_view>({"08", "40", "53", "57", "58", "XX"});
/// Those for mistakes in a statement, which take a false result to provoke.
constexpr auto kStatementClasses =
    std::to_array<std::string_view>({"0A", "25", "2D", "3F", "42", "55"});

/// Requires an error that is being handled.
bool needs_conflict_prediction(uint64_t previous_read_count) {
  const GatewayTransaction& transaction = get_transaction();
  if (transaction.is_retriable() || !transaction.has_changes() || transaction.is_committed() ||
      !IsTransactionState()) {
    return false;
  }
  // A prediction reads all written rows. So a statement that has read no values causes none, and
  // neither does a transaction that is too large.
  return transaction.must_retry() || (transaction.get_value_read_count() != previous_read_count &&
                                      geterrcode() != ERRCODE_PROGRAM_LIMIT_EXCEEDED);
}

void run_predicting_conflict(absl::FunctionRef<void()> run_statement) {
  const MemoryContext caller_memory = CurrentMemoryContext;
  const uint64_t read_count = get_transaction().get_value_read_count();
  PG_TRY();
  {
    run_statement();
  }
  PG_CATCH();
  {
    if (!needs_conflict_prediction(read_count)) PG_RE_THROW();
    ErrorData* error = catch_data_dependent_error(caller_memory);
    cpp_call([&] {
      if (get_transaction().predict_conflict()) throw_conflict_for_error(*error);
    });
    ReThrowError(error);
  }
  PG_END_TRY();
}

}  // namespace

void throw_conflict_for_error(const ErrorData& error) {
  record_conflict();
  SqlError conflict = make_conflict_error();
  conflict.detail = fmt::format("The conflict may have caused this error: {} (SQLSTATE {})",
                                error.message != nullptr ? error.message : "",
                                unpack_sql_state(error.sqlerrcode));
  throw SqlError(std::move(conflict));
}

void convert_conflict_error(absl::FunctionRef<void()> run_statement) {
  if (get_statement_context().converts_conflict_errors) return run_statement();
  run_in_nested_context([&] {
    get_mutable_statement_context().converts_conflict_errors = true;
    run_predicting_conflict(run_statement);
  });
}

ErrorData* catch_data_dependent_error(MemoryContext memory) {
  MemoryContextSwitchTo(memory);
  ErrorData* error = CopyErrorData();
  const std::string_view error_class(unpack_sql_state(error->sqlerrcode), 2);
  // PL/pgSQL's RAISE can use any SQLSTATE.
  const bool is_user_error =
      error->funcname != nullptr && std::string_view(error->funcname) == "exec_stmt_raise";
  const bool is_independent =
      std::ranges::contains(kSystemClasses, error_class) ||
      (std::ranges::contains(kStatementClasses, error_class) && !get_transaction().must_retry());
  if (is_independent && !is_user_error) PG_RE_THROW();
  FlushErrorState();
  return error;
}

}  // namespace nyala
