// What a scan computes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/data/expression.h"
#include "common/data/schema.h"
#include "common/data/types.h"
#include "common/ids.h"

namespace nyala {

/// An average is a kSum and a kCount, divided by the caller.
enum class AggregateKind : uint8_t {
  kCount = 1,  ///< Rows, or non-NULL arguments. Returns kInt64.
  kSum,        ///< Exact types return numeric(38, scale); floating point returns kFloat64.
  kMin,
  kMax,
  kCountDistinct,  ///< Exact. Returns kInt64.
  /// The sum of the squared differences of floating-point values from their mean. Returns kFloat64.
  kSquaredDeviation,
  /// These add PostgreSQL's texts of values, and return such a text. A sum that exceeds
  /// kMaxDecimalPrecision digits or an interval's range is a kNumericOverflow error.
  kNumericSum,
  kIntervalSum,
};

struct Aggregate {
  AggregateKind kind = AggregateKind::kCount;
  std::optional<Expression> argument;
  std::optional<Expression> filter;

  friend bool operator==(const Aggregate&, const Aggregate&) = default;
};

struct SortKey {
  uint32_t output_index = 0;
  bool is_descending = false;
  bool has_nulls_first = false;
};

inline constexpr uint32_t kMaxCopyCount = 32;

/// Evaluation order: filter, projection or aggregation, group filter, sort, limit. The client
/// merges the partial results of the servers, so its caller receives final rows.
struct ScanPlan {
  /// If set, only the rows with these encoded primary keys are read. Sorted and distinct.
  std::optional<std::vector<std::string>> keys;
  /// A top-level conjunct raises no error for a row where an earlier one is false or NULL.
  std::optional<Expression> filter;
  /// The leading output columns. They are the group keys if is_aggregation is set.
  std::vector<Expression> projections;
  /// The remaining output columns. Without group keys the result has exactly one row.
  std::vector<Aggregate> aggregates;
  bool is_aggregation = false;
  /// Requires `limit`.
  std::vector<SortKey> sort_keys;
  std::optional<uint64_t> limit;
  /// An executor or a merger that has more groups fails with kLimitExceeded.
  std::optional<uint64_t> max_group_count;
  /// HAVING. Its column N is output N - 1. Requires is_aggregation.
  std::optional<Expression> group_filter;
  /// Lets the servers drop groups that are unlikely to be in the result. The client library sets
  /// it by itself. Requires is_prunable_plan, and ScanMerger::plan_next_round.
  bool allows_group_pruning = false;
  /// The table is read as if it had each row this many times, with a kCopyIndex from 0 up, so that
  /// a row can join several. At most kMaxCopyCount, and 1 without is_aggregation.
  uint32_t copy_count = 1;
  /// If false, the servers read every row, and neither use nor fill their scan caches.
  bool allows_scan_cache = true;
  /// If set, the scan fails with kConflict if a row with one of `keys` was inserted between this
  /// timestamp and the snapshot, even if it was deleted again, or if that history is discarded.
  /// Requires `keys` and is_aggregation.
  Timestamp absent_since;
  /// With absent_since, any write or lock of such a row counts as an insertion.
  bool checks_all_writes = false;
  /// A server stops with kLimitExceeded once its partial result is larger, or is expected to be. If
  /// it is absent, the client library sets it, and continues with a distributed query after that
  /// error.
  std::optional<uint64_t> max_result_bytes;
  /// The plan reads each block of rows with the probability 1 / block_sampling_factor. Above 1, it
  /// must have no keys, aggregation or sort.
  uint32_t block_sampling_factor = 1;
};

}  // namespace nyala
