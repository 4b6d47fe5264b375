// The boundary between PostgreSQL's errors, which longjmp, and C++ exceptions.
//
// A longjmp must not cross a frame that has a destructor, and an exception must not cross a
// PostgreSQL frame. So code is in one of two modes:
//   - C++ mode, inside cpp_call: it may own objects and throw, and wraps PostgreSQL calls that can
//     fail in pg_call.
//   - PostgreSQL mode, in callbacks and inside pg_call: it may ereport, and owns no objects.
#pragma once

#include <string>
#include <type_traits>
#include <utility>

#include "common/result.h"
#include "gateway/postgres.h"

namespace nyala {

/// An error for the SQL client, thrown in C++ mode.
struct SqlError {
  int sqlstate = ERRCODE_INTERNAL_ERROR;
  std::string message;
  std::string detail;
  std::string hint;
  std::string table_name;
  std::string constraint_name;
};

/// Thrown by pg_call. The error stays on PostgreSQL's error stack, so only cpp_call may catch it.
struct PostgresError {};

int get_sqlstate(ErrorCode code);

/// Throws `error` as a SqlError.
[[noreturn]] void throw_error(const Error& error);
/// Throws a SqlError with SQLSTATE 0A000.
[[noreturn]] void throw_unsupported(std::string message, std::string hint = {});

/// Returns the value of `result`, or throws its error.
template <class T>
T get_or_throw(Result<T> result) {
  if (!result) throw_error(result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

namespace error_bridge_internal {

void call_catching_postgres_error(void (*function)(void*), void* argument);
/// Requires an exception that is being handled. Returns nullptr for a PostgresError.
ErrorData* convert_current_exception() noexcept;
[[noreturn]] void raise_converted_exception(ErrorData* error);

}  // namespace error_bridge_internal

/// Runs `function` in PostgreSQL mode from C++ mode, and throws PostgresError if it raises an
/// error. An exception that `function` throws passes through. Costs about 10 ns.
template <class Function>
auto pg_call(Function function) {
  using Return = decltype(function());
  if constexpr (std::is_void_v<Return>) {
    error_bridge_internal::call_catching_postgres_error(
        [](void* argument) { (*static_cast<Function*>(argument))(); }, &function);
  } else {
    static_assert(std::is_trivially_destructible_v<Return>);
    Return result{};
    pg_call([&] { result = function(); });
    return result;
  }
}

/// Runs `function` in C++ mode from PostgreSQL mode, and raises what it throws as an ERROR.
template <class Function>
decltype(auto) cpp_call(Function&& function) {
  ErrorData* error = nullptr;
  try {
    return function();
  } catch (...) {
    error = error_bridge_internal::convert_current_exception();
  }
  error_bridge_internal::raise_converted_exception(error);
}

/// Adds an error context callback while it exists. Requires C++ mode. The callback sees the errors
/// that PostgreSQL raises, but no SqlError.
class ErrorContextScope {
 public:
  ErrorContextScope(void (*add_context)(void*), void* argument)
      : callback_{error_context_stack, add_context, argument} {
    error_context_stack = &callback_;
  }
  ~ErrorContextScope() { error_context_stack = callback_.previous; }
  ErrorContextScope(const ErrorContextScope&) = delete;
  ErrorContextScope& operator=(const ErrorContextScope&) = delete;

 private:
  ErrorContextCallback callback_;
};

/// Creates an object that is destroyed when `context` is reset or deleted, which PostgreSQL also
/// does after an error. The destructor must not throw or raise an error. Requires C++ mode.
template <class T, class... Arguments>
T* create_in_context(MemoryContext context, Arguments&&... arguments) {
  auto* callback = static_cast<MemoryContextCallback*>(
      pg_call([&] { return MemoryContextAllocZero(context, sizeof(MemoryContextCallback)); }));
  T* object = new T(std::forward<Arguments>(arguments)...);
  callback->func = [](void* argument) { delete static_cast<T*>(argument); };
  callback->arg = object;
  MemoryContextRegisterResetCallback(context, callback);
  return object;
}

}  // namespace nyala
