#include "client/write_call.h"

#include <algorithm>

#include "client/write_session_state.h"

namespace nyala::client_internal {
namespace {

constexpr size_t kMaxRequestBytes = 4 << 20;
constexpr size_t kMaxMergedBytes = 32 << 10;

/// A binding has no timeout of its own.
MonotonicTime get_deadline(const Submission& submission) {
  return submission.timeout_timer.is_pending() ? submission.timeout_timer.get_deadline()
                                               : MonotonicTime::max();
}

/// Returns the newest version, unless its SQL rules refuse the write. The tablet then answers the
/// submission's own version with kSchemaMismatch, which ends the write.
uint32_t choose_schema_version(const PendingWrite& write) {
  const TableRoutes& submitted = *write.submission->routes;
  const TableRoutes& newest = *write.tablet->table->routes;
  const bool is_refused = &newest != &submitted && !write.submission->check_sql_rules(newest);
  return (is_refused ? submitted : newest).table->schema.version;
}

TabletWrite make_tablet_write(const PendingWrite& write) {
  const Submission& submission = *write.submission;
  const SessionState& session = *submission.session;
  return {.tablet_id = write.tablet->id,
          .identity = {.client_id = session.client_id,
                       .sequence = write.get_sequence(),
                       .lowest_unfinished_sequence = session.submissions.begin()->first,
                       .predecessor_sequence = write.previous ? write.previous->get_sequence() : 0,
                       .first_attempt = write.first_attempt,
                       .is_restartable = session.is_restartable,
                       .is_binding = session.is_binding,
                       .fingerprint = submission.fingerprint},
          .schema_version = choose_schema_version(write),
          // Without an owner: the request is encoded while the call holds the submission.
          .operations = SharedBytes(nullptr, submission.get_operations(write))};
}

bool is_before_first_attempt(const PendingWrite& write) { return write.merged_row_count == 0; }

/// Returns the last of the session's writes that can share a log entry with `first`. Only first
/// attempts merge, so that a stored result matches at most one merged attempt of a write. A
/// producer's writes never do, because its next process would not know their positions.
PendingWrite& find_last_merged_write(PendingWrite& first) {
  if (!is_before_first_attempt(first) || first.submission->session->is_restartable) return first;
  PendingWrite* last = &first;
  for (size_t size_bytes = first.operations_size; PendingWrite* next = last->next; last = next) {
    size_bytes += next->operations_size;
    if (next->state != WriteState::kQueued || !is_before_first_attempt(*next) ||
        size_bytes > kMaxMergedBytes || next->tablet != first.tablet || next->part_index != 0 ||
        choose_schema_version(*next) != choose_schema_version(first)) {
      break;
    }
  }
  return *last;
}

void record_first_attempt(std::span<PendingWrite* const> writes) {
  uint32_t row_count = 0;
  for (PendingWrite* write : writes) {
    write->first_merged_row = std::exchange(row_count, row_count + write->row_count);
  }
  for (PendingWrite* write : writes) write->merged_row_count = row_count;
}

TabletWrite merge_writes(std::span<PendingWrite* const> writes) {
  TabletWrite merged = make_tablet_write(*writes.front());
  if (writes.size() == 1) return merged;
  size_t size_bytes = 0;
  for (const PendingWrite* write : writes) size_bytes += write->operations_size;
  std::string operations;
  operations.reserve(size_bytes);
  for (const PendingWrite* write : writes) operations += write->submission->get_operations(*write);
  merged.operations = SharedBytes(std::move(operations));
  merged.identity.last_merged_sequence = writes.back()->get_sequence();
  return merged;
}

}  // namespace

void WriteList::add_write(PendingWrite& write) {
  writes.push_back(&write);
  if (owners.empty() || owners.back().get() != write.submission) {
    owners.push_back(write.submission->shared_from_this());
  }
}

size_t WriteCall::add_writes(std::span<PendingWrite* const> candidates,
                             std::optional<Timestamp> clock, WriteRequest& request) {
  is_clock_request = !clock;
  list.writes.reserve(candidates.size());
  request.writes.clear();
  size_t index = 0;
  for (size_t size_bytes = 0; index < candidates.size() && size_bytes < kMaxRequestBytes; ++index) {
    PendingWrite& first = *candidates[index];
    if (first.state != WriteState::kQueued) continue;
    const PendingWrite* const end = find_last_merged_write(first).next;
    uint32_t& write_count = merged_write_counts.emplace_back();
    for (PendingWrite* write = &first; write != end; write = write->next, ++write_count) {
      write->call_id = id;
      write->state = clock ? WriteState::kInFlight : WriteState::kFetchingClock;
      // A retry record is needed only from the first attempt that may have had an effect.
      if (clock && !write->is_ambiguous) write->first_attempt = *clock;
      list.add_write(*write);
    }
    if (!clock) continue;
    const std::span<PendingWrite*> writes = std::span(list.writes).last(write_count);
    if (is_before_first_attempt(first)) record_first_attempt(writes);
    size_bytes += request.writes.emplace_back(merge_writes(writes)).operations.get_size() +
                  sizeof(WriteIdentity);
  }
  MonotonicTime deadline = start_time;
  for (const auto& owner : list.owners) deadline = std::max(deadline, get_deadline(*owner));
  request.max_delay = std::min(deadline - start_time, ServerPool::kMaxCallDuration);
  return index;
}

}  // namespace nyala::client_internal
