// The rows of the query history, and the messages that carry them. See
// docs/internals/query-history.md.
#pragma once

#include <chrono>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "protocol/tserver_protocol.h"

namespace nyala {

/// Takes HistoryPeriods, and returns nothing. Any master serves both methods, which require
/// PeerRole::kAdmin and kQueryHistoryFeature.
inline constexpr RpcMethod kAppendHistoryMethod{275};
/// Takes a HistoryRange, and returns a HistoryPage.
inline constexpr RpcMethod kReadHistoryMethod{276};

/// The lengths of periods.
inline constexpr uint32_t kMinuteSeconds = 60;
inline constexpr uint32_t kHourSeconds = 3600;
inline constexpr size_t kMaxHistoryQueryBytes = 1024;
/// The key and the query ID of the row that sums the statements for which a table had no room.
inline constexpr uint64_t kOtherStatementsKey = 1;

/// Trivially copyable, for shared memory.
struct WorkCounters {
  /// Returns true if `other` has the slower call.
  bool add_counters(const WorkCounters& other);
  /// Decides which rows a full table keeps.
  Duration get_cost() const { return total_time + server_cpu_time; }

  uint64_t call_count = 0;
  /// Includes the rejections.
  uint64_t error_count = 0;
  uint64_t rejection_count = 0;
  uint64_t row_count = 0;
  uint64_t transferred_bytes = 0;
  Duration total_time{};
  Duration gateway_cpu_time{};
  Duration server_cpu_time{};
  Duration admission_wait{};
  Duration snapshot_wait{};
  Duration queue_wait{};
  /// The fields above are sums, and these two are maximums.
  Duration max_time{};
  Duration slowest_call_time{};
  /// As PostgreSQL packs it, or 0.
  uint32_t last_sqlstate = 0;
};

struct HistoryRow {
  /// Also takes the texts that this row lacks.
  void add_row(const HistoryRow& other);

  /// Rows of one period with equal keys are summed.
  uint64_t key = 0;
  /// The hash of `query`.
  uint64_t query_id = 0;
  /// These four are empty in a tablet server's row for the failed reads of a statement.
  std::string query;
  std::string role;
  std::string resource_group;
  std::string gateway;
  /// The server of WorkCounters::slowest_call_time.
  Address slowest_server;
  WorkCounters counters;
};

/// Returns the row with kOtherStatementsKey and `counters`.
HistoryRow make_other_row(const WorkCounters& counters);
/// Returns the hash of `query`, which is positive as a bigint.
uint64_t compute_query_id(std::string_view query);

struct PeriodId {
  uint32_t duration_seconds = 0;
  /// Unix time.
  uint64_t start_seconds = 0;

  friend auto operator<=>(const PeriodId&, const PeriodId&) = default;
};

/// The rows of any number of processes. Merging is idempotent and commutative, so a copy may be
/// repeated, late or incomplete.
struct HistoryPeriod {
  struct VersionedRow {
    uint64_t version = 0;
    /// Its query is in `queries`.
    HistoryRow row;
  };

  /// Keeps the later version of each row.
  void merge_period(const HistoryPeriod& other);
  /// Returns the sums by key.
  std::vector<HistoryRow> sum_rows() const;

  /// By query ID.
  std::map<uint64_t, std::string> queries;
  /// By source and key. Only the process that has drawn the source ID changes its rows.
  std::map<std::pair<uint64_t, uint64_t>, VersionedRow> rows;
};

struct HistoryPeriods {
  std::map<PeriodId, HistoryPeriod> periods;
};

/// The periods of one length that start in [start_seconds, end_seconds).
struct HistoryRange {
  /// Returns the periods that overlap the interval: minutes if it has at most 3 hours, or else
  /// hours.
  static HistoryRange cover_interval(uint64_t since_seconds, uint64_t until_seconds);

  bool is_empty() const { return start_seconds >= end_seconds; }
  bool contains_period(PeriodId id) const {
    return id.duration_seconds == duration_seconds && id.start_seconds >= start_seconds &&
           id.start_seconds < end_seconds;
  }

  uint32_t duration_seconds = kHourSeconds;
  uint64_t start_seconds = 0;
  uint64_t end_seconds = 0;
};

struct HistoryPage {
  /// Each is an encoded HistoryPeriods. They may repeat periods, and go beyond end_seconds.
  std::vector<SharedBytes> parts;
  /// The parts have all that the master knows of the range up to this time.
  uint64_t end_seconds = 0;
};

/// Merges the masters' responses to `range`, and advances that past the returned periods. Fails
/// only if no master has a valid response.
Result<std::map<PeriodId, std::vector<HistoryRow>>> merge_history_pages(
    std::span<const Result<SharedBytes>> responses, HistoryRange& range);

}  // namespace nyala
