#include "gateway/postgres/error_bridge.h"

#include <exception>
#include <new>

#include "gateway/postgres/error_classification.h"

extern "C" {
#include <storage/pmsignal.h>
}

namespace nyala {

int get_sqlstate(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return ERRCODE_INVALID_PARAMETER_VALUE;
    case ErrorCode::kAlreadyExists:
      return ERRCODE_DUPLICATE_TABLE;
    case ErrorCode::kUnsupported:
      return ERRCODE_FEATURE_NOT_SUPPORTED;
    case ErrorCode::kPermissionDenied:
      return ERRCODE_INSUFFICIENT_PRIVILEGE;
    case ErrorCode::kLimitExceeded:
      return ERRCODE_PROGRAM_LIMIT_EXCEEDED;
    case ErrorCode::kResourceExhausted:
      return ERRCODE_INSUFFICIENT_RESOURCES;
    case ErrorCode::kDiskFull:
      return ERRCODE_DISK_FULL;
    case ErrorCode::kIoError:
      return ERRCODE_IO_ERROR;
    case ErrorCode::kCorruption:
      return ERRCODE_DATA_CORRUPTED;
    // Not class 08: drivers and pools would discard their connection, which is intact.
    case ErrorCode::kUnavailable:
    case ErrorCode::kConnectionLost:
    case ErrorCode::kTimedOut:
    case ErrorCode::kNotLeader:
    case ErrorCode::kReplicaLagging:
      return ERRCODE_SYSTEM_ERROR;
    case ErrorCode::kOutcomeUnknown:
      return ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN;
    case ErrorCode::kCancelled:
      return ERRCODE_QUERY_CANCELED;
    // The local catalog has the table, so concurrent DDL has dropped it. Its name may still exist.
    case ErrorCode::kNotFound:
    case ErrorCode::kSchemaMismatch:
    case ErrorCode::kSnapshotNotConfirmed:
    case ErrorCode::kConflict:
    case ErrorCode::kTransactionFenced:
    case ErrorCode::kStaleCatalog:
      return ERRCODE_T_R_SERIALIZATION_FAILURE;
    case ErrorCode::kSnapshotTooOld:
      return MAKE_SQLSTATE('7', '2', '0', '0', '0');
    case ErrorCode::kNumericOverflow:
      return ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE;
    case ErrorCode::kDivisionByZero:
      return ERRCODE_DIVISION_BY_ZERO;
    case ErrorCode::kDatetimeOverflow:
      return ERRCODE_DATETIME_VALUE_OUT_OF_RANGE;
    case ErrorCode::kInternal:
      break;
  }
  return ERRCODE_INTERNAL_ERROR;
}

void throw_error(const Error& error) {
  if (error.code == ErrorCode::kCancelled) pg_call([] { CHECK_FOR_INTERRUPTS(); });
  throw SqlError{.sqlstate = get_sqlstate(error.code), .message = format_as(error)};
}

void throw_unsupported(std::string message, std::string hint) {
  throw SqlError{.sqlstate = ERRCODE_FEATURE_NOT_SUPPORTED,
                 .message = std::move(message),
                 .hint = std::move(hint)};
}

namespace error_bridge_internal {
namespace {

/// Restores PostgreSQL's handler stack, as PG_END_TRY does, on every exit from a scope.
struct HandlerStackGuard {
  sigjmp_buf* const exception_stack = PG_exception_stack;
  ErrorContextCallback* const context_stack = error_context_stack;

  ~HandlerStackGuard() { PG_exception_stack = exception_stack; }
};

/// Returns nullptr for empty text and when memory is exhausted.
char* copy_error_text(std::string_view text) {
  if (text.empty()) return nullptr;
  auto* copy = static_cast<char*>(
      palloc_extended(text.size() + 1, MCXT_ALLOC_NO_OOM | MCXT_ALLOC_ZERO | MCXT_ALLOC_HUGE));
  if (copy != nullptr) text.copy(copy, text.size());
  return copy;
}

ErrorData* make_error_data(int sqlstate, std::string_view message) {
  static ErrorData error;
  error = {};
  error.elevel = ERROR;
  error.sqlerrcode = sqlstate;
  error.message = copy_error_text(message);
  return &error;
}

}  // namespace

void call_catching_postgres_error(void (*function)(void*), void* argument) {
  const HandlerStackGuard guard;
  const MemoryContext memory_context = CurrentMemoryContext;
  sigjmp_buf handler;
  if (sigsetjmp(handler, 0) != 0) {
    error_context_stack = guard.context_stack;
    MemoryContextSwitchTo(memory_context);
    throw PostgresError{};
  }
  PG_exception_stack = &handler;
  function(argument);
}

ErrorData* convert_current_exception() noexcept {
  try {
    throw;
  } catch (const PostgresError&) {
    return nullptr;
  } catch (const SqlError& error) {
    ErrorData* data = make_error_data(error.sqlstate, error.message);
    data->detail = copy_error_text(error.detail);
    data->hint = copy_error_text(error.hint);
    data->table_name = copy_error_text(error.table_name);
    data->constraint_name = copy_error_text(error.constraint_name);
    return data;
  } catch (const std::bad_alloc&) {
    return make_error_data(ERRCODE_OUT_OF_MEMORY, "out of memory");
  } catch (const std::exception& error) {
    return make_error_data(ERRCODE_INTERNAL_ERROR, error.what());
  }
}

void raise_converted_exception(ErrorData* error) {
  if (error == nullptr) {
    record_current_error();
    PG_RE_THROW();
  }
  record_error_code(error->sqlerrcode);
  // Without its postmaster a backend can never serve again, so its client must fail over.
  // PostmasterIsAlive relies on a signal, which can arrive after the catalog worker has exited.
  if (IsUnderPostmaster && !PostmasterIsAliveInternal()) {
    error->elevel = FATAL;
    if (error->sqlerrcode == ERRCODE_T_R_SERIALIZATION_FAILURE)
      error->sqlerrcode = ERRCODE_ADMIN_SHUTDOWN;
  }
  ThrowErrorData(error);
  pg_unreachable();
}

}  // namespace error_bridge_internal
}  // namespace nyala
