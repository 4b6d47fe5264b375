#include "workload/verification.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>
#include <fmt/std.h>

#include <thread>

namespace nyala::workload {
namespace {

constexpr uint64_t kMaxPrintedDifferenceCount = 5;

bool is_same_row(QueryKind kind, Row expected, const Row& actual) {
  // PostgreSQL divides an interval in floating point, so its average may differ by a microsecond.
  if (kind == QueryKind::kLateByHour && !is_null(actual.back()) &&
      std::abs(std::get<int64_t>(expected.back()) - std::get<int64_t>(actual.back())) <= 1) {
    expected.back() = actual.back();
  }
  return expected == actual;
}

/// Returns a description of the first difference.
std::optional<std::string> compare_answers(QueryKind kind, std::vector<Row> expected,
                                           std::vector<Row> actual) {
  if (kind != QueryKind::kTopCustomers && kind != QueryKind::kCustomerOpen &&
      kind != QueryKind::kDeepPage) {
    std::ranges::sort(expected);
    std::ranges::sort(actual);
  }
  if (expected.size() != actual.size())
    return fmt::format("expected {} rows, got {}", expected.size(), actual.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    if (!is_same_row(kind, expected[index], actual[index])) {
      return fmt::format("row {}: expected {}, got {}", index, expected[index], actual[index]);
    }
  }
  return std::nullopt;
}

/// A point read's snapshot covers only its own tablet, so it is checked against its row's writes.
uint64_t count_stale_snapshots(const ReferenceTable& table,
                               std::span<const QueryRecord* const> records) {
  std::atomic<uint64_t> stale_count = 0;
  absl::flat_hash_map<uint64_t, std::vector<const QueryRecord*>> point_reads;
  for (const QueryRecord* record : records) {
    if (record->query.kind == QueryKind::kTrack) {
      point_reads[record->query.shipment_id].push_back(record);
    } else if (record->snapshot_timestamp < record->max_commit_timestamp) {
      ++stale_count;
    }
  }
  table.visit_events([&](const Event& event) {
    const auto found = point_reads.find(event.shipment_id);
    // Without an outcome, the timestamp is the statement's greatest, which may be another tablet's.
    if (found == point_reads.end() || event.outcome == RowOutcome::kUnknown) return;
    for (const QueryRecord* record : found->second) {
      stale_count += event.acknowledgement_index < record->acknowledged_batch_count &&
                     event.commit_timestamp > record->snapshot_timestamp;
    }
  });
  return stale_count;
}

/// Compares rows from several threads, and tracks which it has seen.
class RowComparator {
 public:
  RowComparator(const ReferenceTable& table, const WriteMixOptions& writes)
      : table_(table), writes_(writes), seen_words_(table.get_end_id() / 64 + 1) {}

  void compare_batch(const ColumnBatch& batch) {
    uint64_t own_row_count = 0;
    for (size_t row = 0; row < batch.row_count; ++row) {
      if (batch.columns[0].get_int64(row) % writes_.part_count != writes_.part_index) continue;
      compare_row(batch, row);
      ++own_row_count;
    }
    compared_row_count += own_row_count;
  }

  void find_missing_rows() {
    for (uint64_t id = writes_.part_index; id < table_.get_end_id(); id += writes_.part_count) {
      if ((seen_words_[id / 64] >> (id % 64) & 1) == 0 && table_.get_versions(id).is_present())
        report_row(id, "is missing");
    }
  }

  std::atomic<uint64_t> compared_row_count = 0;
  std::atomic<uint64_t> wrong_row_count = 0;

 private:
  void compare_row(const ColumnBatch& batch, size_t row) {
    const auto id = static_cast<uint64_t>(batch.columns[0].get_int64(row));
    const RowVersions versions = table_.get_versions(id);
    if (!versions.is_present()) return report_row(id, "should be absent");
    const uint64_t bit = uint64_t{1} << (id % 64);
    if ((seen_words_[id / 64].fetch_or(bit) & bit) != 0) return report_row(id, "is duplicated");
    TextBuffer buffer;
    for (size_t index = 1; index < batch.columns.size(); ++index) {
      const ValueView expected = table_.get_value(id, versions, index, buffer);
      if (const ValueView actual = batch.columns[index].get_value(row); actual != expected) {
        return report_row(id, fmt::format("has {}={}, expected {}",
                                          get_shipment_columns()[index].name, actual, expected));
      }
    }
  }

  void report_row(uint64_t id, std::string_view problem) {
    if (wrong_row_count++ < kMaxPrintedDifferenceCount)
      fmt::println(stderr, "WRONG ROW: shipment {} {}", id, problem);
  }

  const ReferenceTable& table_;
  const WriteMixOptions& writes_;
  std::vector<std::atomic<uint64_t>> seen_words_;
};

}  // namespace

void verify_queries(ReferenceTable& table, std::vector<const QueryRecord*> records,
                    VerificationResult& result) {
  result.stale_snapshot_count = count_stale_snapshots(table, records);
  std::erase_if(records, [](const QueryRecord* record) { return !record->answer; });
  std::ranges::sort(records, {}, &QueryRecord::snapshot_timestamp);
  for (const QueryRecord* record : records) {
    table.advance_to(record->snapshot_timestamp);
    ++result.checked_answer_count;
    const auto difference =
        compare_answers(record->query.kind, compute_answer(table, record->query), *record->answer);
    if (difference && result.wrong_answer_count++ < kMaxPrintedDifferenceCount) {
      fmt::println(stderr, "WRONG ANSWER: {} at snapshot {}: {}: {}", record->query.kind,
                   record->snapshot_timestamp, format_query(record->query, table.get_dataset()),
                   *difference);
    }
  }
  table.advance_to(kMaxTimestamp);
}

Result<void> compare_table(RunContext& context, const WriteMixOptions& writes,
                           ReferenceTable& table, VerificationResult& result) {
  ASSIGN_OR_RETURN(const auto coordinator, context.connect_client());
  ASSIGN_OR_RETURN(const ScanPlan plan, make_projection_plan(coordinator.table->schema, {}));
  const SnapshotTarget target{coordinator.table};
  ASSIGN_OR_RETURN(const Snapshot snapshot, coordinator.client->get_latest_snapshot({&target, 1}));
  ASSIGN_OR_RETURN(const auto parts,
                   split_scan(*coordinator.table, plan, snapshot,
                              std::max(1U, std::thread::hardware_concurrency() / 2)));
  RowComparator comparator(table, writes);
  context.run_threads(parts.size(), [&](size_t index) -> Result<void> {
    ASSIGN_OR_RETURN(const auto connection, context.connect_client());
    ASSIGN_OR_RETURN(ScanPart part, decode_scan_part(parts[index]));
    const auto scanner =
        connection.client->open_scanner(part.table, std::move(part.plan), part.options);
    while (true) {
      ASSIGN_OR_RETURN(const auto batch, connection.client->read_batch(*scanner));
      if (!batch) return {};
      comparator.compare_batch(*batch);
    }
  });
  RETURN_IF_ERROR(context.get_status());
  comparator.find_missing_rows();
  result.compared_row_count = comparator.compared_row_count;
  result.wrong_row_count = comparator.wrong_row_count;
  return {};
}

}  // namespace nyala::workload
