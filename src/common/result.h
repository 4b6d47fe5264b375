// The error type and the macros that propagate it.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace nyala {

/// The values are part of the wire format: append only.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound,
  kAlreadyExists,
  kUnsupported,
  kPermissionDenied,
  kLimitExceeded,
  kResourceExhausted,  ///< Rejected under pressure; the same request may succeed later.
  kDiskFull,
  kIoError,
  kCorruption,
  kUnavailable,     ///< The request certainly had no effect.
  kConnectionLost,  ///< The request may have had an effect.
  kTimedOut,        ///< The request may have had an effect.
  kOutcomeUnknown,
  kCancelled,
  kNotLeader,
  kReplicaLagging,
  kSchemaMismatch,
  kSnapshotTooOld,
  kSnapshotNotConfirmed,
  kConflict,
  kNumericOverflow,
  kDivisionByZero,
  kDatetimeOverflow,
  kInternal,
  kTransactionFenced,  ///< The attempt was aborted after a timeout, and can be repeated.
  kStaleCatalog,       ///< The request was planned under a stale SQL catalog.
};

/// Returns the name in upper snake case, such as SNAPSHOT_TOO_OLD.
std::string_view get_error_name(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <class T>
using Result = std::expected<T, Error>;

template <class... Args>
[[gnu::cold]] std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                                Args&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(arguments)...)});
}

/// Returns `error` with `context` prepended to its message.
inline std::unexpected<Error> add_context(const Error& error, std::string_view context) {
  return make_error(error.code, "{}: {}", context, error.message);
}

inline std::string format_as(const Error& error) {
  return fmt::format("{}: {}", get_error_name(error.code), error.message);
}

}  // namespace nyala

#define NYALA_CONCAT_INNER(left, right) left##right
#define NYALA_CONCAT(left, right) NYALA_CONCAT_INNER(left, right)

#define RETURN_IF_ERROR(...)                                           \
  do {                                                                 \
    if (auto nyala_result = (__VA_ARGS__); !nyala_result) [[unlikely]] \
      return std::unexpected(std::move(nyala_result).error());         \
  } while (false)

#define NYALA_ASSIGN_OR_RETURN(result, target, ...)    \
  auto result = (__VA_ARGS__);                         \
  if (!result) [[unlikely]]                            \
    return std::unexpected(std::move(result).error()); \
  target = *std::move(result)

/// Usage: ASSIGN_OR_RETURN(auto file, open_file(path));
#define ASSIGN_OR_RETURN(target, ...) \
  NYALA_ASSIGN_OR_RETURN(NYALA_CONCAT(nyala_result_, __COUNTER__), target, __VA_ARGS__)
