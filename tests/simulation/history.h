// What the clients of one simulation sent and received. It is the checker's only input.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/data/row_operation.h"

namespace nyala::simulation {

/// The index of a row in the simulation's fixed set of keys.
using RowKey = uint32_t;

/// A NOT NULL bigint that defaults to 0. Filters and aggregates use it.
inline constexpr ColumnId kCounterColumn{3};

inline double get_seconds(MonotonicTime time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

/// One row of a submission.
struct WriteRecord {
  RowKey key = 0;
  std::shared_ptr<const WriteSpec> spec;
  /// One per assignment.
  std::vector<Value> values;
  ClientId session;
  MonotonicTime start_time;
  /// kUnknown until a result arrives.
  RowOutcome outcome = RowOutcome::kUnknown;
  /// Both are set if and only if the outcome came from a tablet.
  Timestamp commit_timestamp;
  MonotonicTime end_time;
};

struct AggregateResult {
  int64_t row_count = 0;
  Int128 counter_sum = 0;
};

struct ReadRecord {
  /// The keys that the plan selects, sorted.
  std::vector<RowKey> keys;
  /// The plan selects only rows whose counter is at least this.
  std::optional<int64_t> min_counter;
  /// Unless this is empty, it selects only rows whose counter is one of these.
  std::vector<Value> counters;
  /// The projected columns, other than the primary key.
  std::vector<ColumnSchema> columns;
  /// The snapshot had to cover every write acknowledged before start_time.
  bool is_latest = false;
  /// False after an error or with a limit: a missing row then means nothing.
  bool is_complete = false;
  Timestamp timestamp;
  MonotonicTime start_time;
  MonotonicTime end_time;
  std::map<RowKey, std::vector<Value>> rows;
  /// Replaces `rows` for an aggregation.
  std::optional<AggregateResult> aggregate;
};

/// A result of get_latest_snapshot for the whole table.
struct SnapshotRecord {
  Timestamp timestamp;
  MonotonicTime start_time;
  MonotonicTime end_time;
};

/// A read or a lease that failed with kSnapshotTooOld.
struct RejectedSnapshot {
  /// The snapshot is at or above this.
  Timestamp min_timestamp;
  /// Null if a lease held the snapshot.
  std::optional<Duration> history_window;
  /// It read the table to which History::truncation_timestamp applies.
  bool is_truncatable = false;
  MonotonicTime end_time;
  std::string description;
};

/// An interval in which no tablet server could reach another.
struct Outage {
  MonotonicTime start_time;
  MonotonicTime end_time;
};

struct History {
  size_t key_count = 0;
  /// In submission order.
  std::deque<WriteRecord> writes;
  std::deque<ReadRecord> reads;
  std::vector<Outage> outages;
  std::vector<SnapshotRecord> snapshots;
  std::vector<RejectedSnapshot> rejected_snapshots;
  /// If set, the keys below truncated_key_count were removed directly before this timestamp.
  Timestamp truncation_timestamp;
  size_t truncated_key_count = key_count;
};

}  // namespace nyala::simulation
