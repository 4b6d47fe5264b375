// Attributes a server's reads and writes to tables and statements: in its slow-request log, its
// metrics, and the rows of the query history that no gateway can report.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <ranges>

#include "common/process/metrics.h"
#include "server/monitoring/history_rows.h"
#include "tserver/permit/group_limits.h"

namespace nyala {

/// Thread ownership: the event loop.
class TableActivity {
 public:
  /// The tables beyond this many share the label `(other)`.
  static constexpr size_t kMaxLabelCount = 100;

  enum class Kind : uint8_t { kRead, kViewUpdate, kWrite };
  struct Request {
    Kind kind;
    /// Of its first tablet, or 0.
    TableId table_id;
    std::optional<RequestOrigin> origin;
    uint64_t group_id = 0;
    Duration latency{};
    Duration cpu_time{};
    uint64_t size_bytes = 0;
    uint64_t written_row_count = 0;
    bool has_failed = false;
  };

  explicit TableActivity(MetricRegistry& registry);

  void record_request(const Request& request);
  /// For the metrics: a transaction's rows apply after the request that has carried them.
  void add_committed_rows(TableId table_id, uint64_t row_count) {
    sums_[table_id].all_requests[std::to_underlying(Kind::kWrite)].row_count += row_count;
  }
  /// Returns the fields with which a line of the slow-request log names the table and statement.
  std::string describe_request(const Request& request) const;
  /// Updates the metrics, and returns the rows since the last call. `address` is this server's.
  std::vector<HistoryRow> take_rows(const Address& address, const GroupLimits& groups);

  void set_table_name(TableId table_id, const std::string& name) { names_[table_id] = name; }
  /// Returns the tables with requests since the last take_rows.
  auto list_active_tables() const { return sums_ | std::views::keys; }
  /// Forgets the names and the metrics of the other tables.
  void retain_tables(const std::vector<TableId>& sorted_table_ids);

 private:
  struct TableSums {
    /// Of all requests, by Kind.
    std::array<WorkCounters, 3> all_requests;
    /// Of those that are part of no statement's row, by resource group and Kind.
    std::map<std::pair<uint64_t, Kind>, WorkCounters> own_rows;
  };

  std::string get_table_name(TableId table_id) const;
  void update_metrics(const std::string& table_name, const TableSums& sums);
  void remove_unused_labels();

  /// In the order of kMetrics.
  std::vector<prometheus::Family<prometheus::Counter>*> families_;
  std::map<std::string, std::vector<prometheus::Counter*>> counters_by_label_;
  absl::flat_hash_map<TableId, std::string> names_;
  std::map<TableId, TableSums> sums_;
  /// The CPU time that no response has reported, by RequestOrigin::history_key.
  std::map<uint64_t, HistoryRow> failed_reads_;
};

}  // namespace nyala
