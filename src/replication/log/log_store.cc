#include "replication/log/log_store.h"

#include <algorithm>

#include "common/check.h"

namespace nyala {
namespace {

constexpr size_t kMaxFetchEntryCount = 1024;
constexpr Duration kFetchSizeHoldTime = std::chrono::seconds(3);

Result<std::vector<LogEntry>> read_entries(std::span<const RecordLocation> locations,
                                           TabletId tablet_id, LogIndex first_index,
                                           size_t max_bytes) {
  std::vector<LogEntry> entries;
  for (size_t size_bytes = 0; entries.size() < locations.size() && size_bytes < max_bytes;) {
    ASSIGN_OR_RETURN(const SharedBytes record, read_record(locations[entries.size()]));
    ASSIGN_OR_RETURN(LogEntry entry,
                     decode_entry_record(record, tablet_id, first_index + entries.size()));
    size_bytes += record.get_size();
    entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace

LogStore::LogStore(HostContext& context, TabletId tablet_id, LogIndex base_index,
                   SlidingVector<WalPosition> positions)
    : context_(context),
      tablet_id_(tablet_id),
      base_index_(base_index),
      positions_(std::move(positions)) {
  context_.stored_entry_count += positions_.get_size();
}

void LogStore::truncate_to(size_t entry_count) {
  context_.stored_entry_count -= positions_.get_size() - entry_count;
  positions_.truncate_to(entry_count);
}

void LogStore::append_entry(const LogEntry& entry) {
  const size_t previous_count = entry.index - base_index_ - 1;
  NYALA_CHECK(previous_count <= positions_.get_size(), "index={} base_index={} entry_count={}",
              entry.index, base_index_, positions_.get_size());
  if (previous_count < positions_.get_size()) truncate_to(previous_count);
  encode_entry_prefix(tablet_id_, entry, context_.record_prefix);
  positions_.push_back(
      context_.wal->append_record(context_.record_prefix, entry.payload.get_view()));
  ++context_.stored_entry_count;
}

void LogStore::discard_through(LogIndex index) {
  positions_.remove_prefix(index - base_index_);
  context_.stored_entry_count -= index - base_index_;
  base_index_ = index;
}

void LogStore::reset_store(LogIndex base_index) {
  truncate_to(0);
  base_index_ = base_index;
}

LogIndex LogStore::find_last_index_before(WalPosition position) const {
  // The hot caller asks about the durable position, so the search starts at the end.
  const std::span<const WalPosition> positions = positions_.get_span();
  size_t suffix_size = 0;
  while (suffix_size < positions.size() &&
         positions[positions.size() - 1 - suffix_size] >= position) {
    suffix_size = std::min(2 * suffix_size + 1, positions.size());
  }
  const auto first_after = std::lower_bound(positions.end() - static_cast<ptrdiff_t>(suffix_size),
                                            positions.end(), position);
  return base_index_ + static_cast<uint64_t>(first_after - positions.begin());
}

std::span<const WalPosition> LogStore::get_positions(WalPosition begin, WalPosition end) const {
  const std::span<const WalPosition> positions = positions_.get_span();
  return {std::ranges::lower_bound(positions, begin), std::ranges::lower_bound(positions, end)};
}

void LogStore::fetch_entries(LogIndex first_index, LogIndex last_index,
                             FetchCallback on_done) const {
  NYALA_CHECK(
      base_index_ < first_index && first_index <= last_index && last_index <= get_durable_index(),
      "first_index={} last_index={} base_index={}", first_index, last_index, base_index_);
  const size_t max_count =
      context_.environment.should_inject_fault("replication.short_fetch") ? 1 : kMaxFetchEntryCount;
  std::vector<RecordLocation> locations;
  for (const WalPosition position : positions_.get_span().subspan(
           first_index - base_index_ - 1, std::min(last_index - first_index + 1, max_count))) {
    locations.push_back(context_.wal->locate_record(position));
  }
  context_.run_blocking(
      TaskPriority::kWrite,
      [locations = std::move(locations), tablet_id = tablet_id_, first_index,
       max_bytes = context_.options.max_peer_queue_bytes / 2] {
        return read_entries(locations, tablet_id, first_index, max_bytes);
      },
      [&context = context_,
       on_done = std::move(on_done)](Result<std::vector<LogEntry>> entries) mutable {
        size_t size_bytes = 0;
        if (entries) {
          for (const LogEntry& entry : *entries) size_bytes += entry.payload.get_size();
        }
        size_t& recent_bytes = context.recent_fetch_bytes;
        const MonotonicTime now = context.loop.get_monotonic_time();
        if (size_bytes > recent_bytes / 2) context.fetch_decay_time = now + kFetchSizeHoldTime;
        if (now >= context.fetch_decay_time) recent_bytes -= recent_bytes / 8;
        recent_bytes = std::max(size_bytes, recent_bytes);
        on_done(std::move(entries));
      });
}

}  // namespace nyala
