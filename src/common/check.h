// Assertions for programmer errors. They are prefixed because protobuf's headers define CHECK.
#pragma once

#include <fmt/format.h>

#include <source_location>
#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Prints the failed condition and aborts the process.
[[noreturn, gnu::cold]] void fail_check(
    std::string_view condition, const std::string& details = {},
    std::source_location location = std::source_location::current());

/// Returns the value of `result`, and aborts if it holds an error.
template <class T>
T check_ok(Result<T> result, std::source_location location = std::source_location::current()) {
  if (!result) fail_check("result is ok", format_as(result.error()), location);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

}  // namespace nyala

/// Usage: NYALA_CHECK(index <= last_index, "index={} last_index={}", index, last_index);
#define NYALA_CHECK(condition, ...)                                             \
  do {                                                                          \
    if (!(condition)) [[unlikely]]                                              \
      ::nyala::fail_check(#condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))); \
  } while (false)

/// A per-row or expensive check, evaluated only in the debug and sanitizer builds.
#ifdef NYALA_DCHECK
#define NYALA_DEBUG_CHECK(...) NYALA_CHECK(__VA_ARGS__)
#else
#define NYALA_DEBUG_CHECK(...)           \
  do {                                   \
    if (false) NYALA_CHECK(__VA_ARGS__); \
  } while (false)
#endif
