#include "simulation/order_checker.h"

#include <algorithm>
#include <functional>

namespace nyala::simulation {
namespace {

struct Operation {
  std::string_view kind;
  MonotonicTime start_time;
  MonotonicTime end_time;
  Timestamp timestamp;
};

using Operations = std::vector<Operation>;

std::string describe_operation(const Operation& operation) {
  return fmt::format("T={} [{:.6f}, {:.6f}] {}", operation.timestamp,
                     get_seconds(operation.start_time), get_seconds(operation.end_time),
                     operation.kind);
}

/// Requires is_ordered(first.timestamp, second.timestamp) for each operation of `predecessors` that
/// ended before one of `successors` began.
Result<void> check_pairs(Operations predecessors, Operations successors, auto is_ordered,
                         std::string_view summary) {
  std::ranges::stable_sort(predecessors, {}, &Operation::end_time);
  std::ranges::stable_sort(successors, {}, &Operation::start_time);
  auto next = predecessors.begin();
  Operation greatest;
  for (const Operation& successor : successors) {
    for (; next != predecessors.end() && next->end_time < successor.start_time; ++next) {
      if (next->timestamp > greatest.timestamp) greatest = *next;
    }
    // A write that failed has no timestamp.
    if (!successor.timestamp || is_ordered(greatest.timestamp, successor.timestamp)) continue;
    return make_error(ErrorCode::kInternal, "{}:\n  {}\n  {}", summary,
                      describe_operation(greatest), describe_operation(successor));
  }
  return {};
}

Result<void> check_rejections(const History& history, Operations snapshots) {
  std::erase_if(snapshots, [](const Operation& snapshot) { return !snapshot.timestamp; });
  std::ranges::stable_sort(snapshots, {}, &Operation::start_time);
  for (const RejectedSnapshot& rejected : history.rejected_snapshots) {
    if (rejected.is_truncatable && rejected.min_timestamp < history.truncation_timestamp) continue;
    if (!rejected.history_window) {
      return make_error(ErrorCode::kInternal, "P3: a leased snapshot was rejected: at {:.6f}: {}",
                        get_seconds(rejected.end_time), rejected.description);
    }
    const auto next =
        std::ranges::upper_bound(snapshots, rejected.end_time, {}, &Operation::start_time);
    if (next == snapshots.end() ||
        next->timestamp > add_duration(rejected.min_timestamp, *rejected.history_window)) {
      continue;
    }
    return make_error(ErrorCode::kInternal,
                      "P3: a snapshot within the history window was rejected:\n"
                      "  T>={} at {:.6f}: {}\n  {}",
                      rejected.min_timestamp, get_seconds(rejected.end_time), rejected.description,
                      describe_operation(*next));
  }
  return {};
}

}  // namespace

Result<void> check_real_time_order(const History& history, const LedgerHistory& ledger) {
  Operations writes;
  for (const WriteRecord& write : history.writes) {
    writes.push_back({"write", write.start_time, write.end_time, write.commit_timestamp});
  }
  for (const LedgerTransaction& transaction : ledger.transactions) {
    writes.push_back({"transaction", transaction.start_time,
                      transaction.acknowledgement_time.value_or(MonotonicTime::max()),
                      transaction.commit_timestamp});
  }
  Operations snapshots;
  for (const SnapshotRecord& snapshot : history.snapshots) {
    snapshots.push_back({"snapshot", snapshot.start_time, snapshot.end_time, snapshot.timestamp});
  }
  Operations reads = snapshots;
  for (const ReadRecord& read : history.reads) {
    reads.push_back({"read", read.start_time, read.end_time, read.timestamp});
    if (read.is_latest) snapshots.push_back(reads.back());
  }
  for (const LedgerRead& read : ledger.reads) {
    reads.push_back({"ledger read", read.start_time, read.end_time, read.timestamp});
    snapshots.push_back(reads.back());
  }
  RETURN_IF_ERROR(
      check_pairs(writes, writes, std::less(),
                  "P3: a write committed at or below one that was acknowledged before it began"));
  RETURN_IF_ERROR(check_pairs(reads, writes, std::less(),
                              "P3: a snapshot includes a write that began after it was taken"));
  RETURN_IF_ERROR(check_pairs(writes, snapshots, std::less_equal(),
                              "P2: a snapshot misses a write that was acknowledged earlier"));
  RETURN_IF_ERROR(
      check_pairs(reads, snapshots, std::less_equal(), "P2: a snapshot precedes an earlier one"));
  return check_rejections(history, std::move(snapshots));
}

}  // namespace nyala::simulation
