// The table options range_interval, retention and retention_column. See docs/guide/retention.md.
// Requires C++ mode. Times are microseconds since 1970, in UTC.
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/data/key_encoding.h"
#include "common/data/schema.h"
#include "gateway/postgres.h"

extern "C" {
#include <datatype/timestamp.h>
}

namespace nyala {

struct RetentionPolicy {
  using Time = std::chrono::microseconds;

  /// Returns the time before which values have expired at `now`. Requires `retention`.
  Time get_cutoff(Time now) const;
  /// Returns the ranges that a table with the ascending `ranges` should gain at `now`.
  std::vector<KeyRange> list_missing_ranges(std::span<const KeyRange> ranges, Time now) const;
  /// Returns those of `ranges` in which every value has expired.
  std::vector<KeyRange> list_expired_ranges(std::span<const KeyRange> ranges, Time now) const;

  /// Whole months, or else no month.
  std::optional<Interval> range_interval;
  std::optional<Interval> retention;
  /// Set with range_interval, and with a retention that drops ranges.
  std::optional<ColumnSchema> range_column;
  /// If set, the retention deletes rows instead.
  std::optional<ColumnSchema> retention_column;
};

bool is_retention_option(const DefElem* option);
/// Throws unless the cluster version allows the retention options among the DefElems `options`.
void check_retention_feature(List* options);
/// Returns the stored ones in the syntax of WITH, or "".
std::string format_retention_options(Oid relation_id);

/// Throws if the stored options are invalid, or do not fit the relation's columns.
RetentionPolicy read_retention_policy(Relation relation);

/// Returns the value of a date or timestamp column that holds `time`, or the last one before it.
int64_t convert_time(RetentionPolicy::Time time, Type type);
/// Returns the gateway's own wall time.
RetentionPolicy::Time get_local_time();

}  // namespace nyala
