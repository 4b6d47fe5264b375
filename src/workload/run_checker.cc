#include "workload/run_checker.h"

namespace nyala::workload {
namespace {

constexpr size_t kMaxErrorKindCount = 20;
constexpr size_t kErrorPrefixSize = 70;

}  // namespace

void RunChecker::add_queries(std::span<QueryRecord> records, bool is_during_writes) {
  const WriteMixOptions& writes = options_.writes;
  for (QueryRecord& record : records) {
    const QueryKind kind = record.query.kind;
    // SQL writes have no outcome per row, and one commit timestamp per batch only if that is one
    // transaction.
    const bool is_between_commits = is_during_writes && !writes.has_one_commit_per_batch();
    if (!options_.checks_answers ||
        (writes.uses_sql && (is_between_commits || kind == QueryKind::kTrack))) {
      record.answer.reset();
    }
    long_scan_count_ += kind == QueryKind::kLongScan;
    if (!record.error) {
      records_.push_back(&record);
    } else if (options_.fault.kind == FaultKind::kPauseScans && kind == QueryKind::kLongScan &&
               record.has_error(ErrorCode::kSnapshotTooOld)) {
      // The leases of paused scans expire, and this is then the right answer.
      ++expired_scan_count_;
    } else if (record.has_error(ErrorCode::kCancelled)) {
      dropped_count_ += is_during_writes;
    } else {
      add_failure(format_as(kind), *record.error);
    }
  }
}

void RunChecker::add_failure(std::string_view operation, const Error& error) {
  if (failed_count_++ == 0) fmt::println(stderr, "{} failed: {}", operation, error);
  rejected_count_ += error.code == ErrorCode::kResourceExhausted;
  const std::string key = fmt::format("{}: {:.{}}", operation, error.message, kErrorPrefixSize);
  ++error_counts_[error_counts_.size() < kMaxErrorKindCount || error_counts_.contains(key)
                      ? key
                      : "other"];
}

Result<Json> RunChecker::run_checks(RunContext& context, ReferenceTable& table) {
  VerificationResult result;
  verify_queries(table, std::move(records_), result);
  if (options_.checks_answers && options_.compares_table)
    RETURN_IF_ERROR(compare_table(context, options_.writes, table, result));
  const uint64_t wrong_write_count =
      table.get_reordered_event_count() +
      (options_.checks_answers ? table.get_wrong_outcome_count() : 0);
  const uint64_t accepted_count = options_.queries.drops_late_queries ? rejected_count_ : 0;
  const bool has_passed =
      result.wrong_answer_count + result.stale_snapshot_count + wrong_write_count +
              result.wrong_row_count ==
          0 &&
      (failed_count_ == accepted_count || options_.fault.kind == FaultKind::kKillAll);
  return Json{{"checks",
               {{"checked_answers", result.checked_answer_count},
                {"wrong_answers", result.wrong_answer_count},
                {"stale_snapshots", result.stale_snapshot_count},
                {"wrong_write_outcomes", wrong_write_count},
                {"compared_rows", result.compared_row_count},
                {"wrong_rows", result.wrong_row_count},
                {"long_scans", long_scan_count_},
                {"expired_long_scans", expired_scan_count_},
                {"failed_queries", failed_count_},
                {"rejected_queries", rejected_count_},
                {"dropped_queries", dropped_count_}}},
              {"errors", error_counts_},
              {"passed", has_passed}};
}

}  // namespace nyala::workload
