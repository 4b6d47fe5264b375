#include "common/result.h"

#include <array>

namespace nyala {

std::string_view get_error_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"UNKNOWN",           "INVALID_ARGUMENT",   "NOT_FOUND",
       "ALREADY_EXISTS",    "UNSUPPORTED",        "PERMISSION_DENIED",
       "LIMIT_EXCEEDED",    "RESOURCE_EXHAUSTED", "DISK_FULL",
       "IO_ERROR",          "CORRUPTION",         "UNAVAILABLE",
       "CONNECTION_LOST",   "TIMED_OUT",          "OUTCOME_UNKNOWN",
       "CANCELLED",         "NOT_LEADER",         "REPLICA_LAGGING",
       "SCHEMA_MISMATCH",   "SNAPSHOT_TOO_OLD",   "SNAPSHOT_NOT_CONFIRMED",
       "CONFLICT",          "NUMERIC_OVERFLOW",   "DIVISION_BY_ZERO",
       "DATETIME_OVERFLOW", "INTERNAL",           "TRANSACTION_FENCED",
       "STALE_CATALOG"});
  static_assert(kNames.size() == std::to_underlying(ErrorCode::kStaleCatalog) + 1);
  const size_t index = std::to_underlying(code);
  return kNames[index < kNames.size() ? index : 0];
}

}  // namespace nyala
