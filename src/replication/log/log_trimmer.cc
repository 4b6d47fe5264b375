#include "replication/log/log_trimmer.h"

#include <algorithm>
#include <ranges>

#include "io/resource_errors.h"

namespace nyala {
namespace {

/// Above this fraction of wal_target_bytes, segments older than kMaxSegmentAge are released. That
/// bounds replay after a restart, and makes a lightly loaded server recycle its segments.
constexpr uint64_t kRetainedFractionDivisor = 16;
constexpr Duration kMaxSegmentAge = std::chrono::seconds(60);
/// The same holds above this number of segments, each of which keeps two descriptors.
constexpr size_t kMaxRetainedSegmentCount = 32;
/// Age alone demands a flush only after the tablets with writes have flushed on their own, which
/// they do at independent times within three minutes.
constexpr Duration kMaxPinnedSegmentAge = std::chrono::seconds(200);
/// Such flushes are spread, so that one of every replica takes this long. All
/// replicas pin the same segments, and would otherwise flush at once. See
/// journal/design/failover-stalls.md.
constexpr size_t kFlushRoundTicks = 40 * kTicksPerFailureTimeout;
/// After either limit, entries that are not flushed are spilled.
constexpr size_t kMaxFlushWaitTicks = 20 * kTicksPerFailureTimeout;
constexpr uint64_t kMaxSizeOverTarget = 2;
constexpr uint64_t kMaxAnchoredSpillOverTarget = 4;

}  // namespace

LogTrimmer::LogTrimmer(HostContext& context, const ReplicaMap& replicas)
    : context_(context),
      replicas_(replicas),
      wal_bytes_(get_gauge(context.environment.get_metrics(), "nyala_wal_bytes",
                           "Bytes in the WAL segments that are not released.")),
      spill_bytes_(get_gauge(context.environment.get_metrics(), "nyala_wal_spill_bytes",
                             "Bytes in WAL spill files.")) {}

uint64_t LogTrimmer::get_segment_bytes() const {
  const std::deque<Segment>& segments = context_.wal->get_segments();
  return segments.empty() ? 0 : segments.back().end_position - segments.front().begin_position;
}

uint64_t LogTrimmer::get_spill_bytes() const {
  uint64_t size_bytes = 0;
  for (const WalSpillFile& file : context_.wal->get_spill_files()) {
    size_bytes += file.log_file->size_bytes;
  }
  return size_bytes;
}

bool LogTrimmer::are_anchors_honored() const {
  return get_spill_bytes() < kMaxAnchoredSpillOverTarget * context_.options.wal_target_bytes &&
         !context_.wal->is_disk_full();
}

bool LogTrimmer::is_trimming_due() const {
  const std::deque<Segment>& segments = context_.wal->get_segments();
  if (is_spilling_ || segments.size() < 2) return false;
  const uint64_t target_bytes = context_.options.wal_target_bytes;
  const bool is_old =
      context_.loop.get_monotonic_time() - segments.front().end_time > kMaxSegmentAge;
  return context_.wal->is_disk_full() || (is_old && segments.size() > kMaxRetainedSegmentCount) ||
         get_segment_bytes() > (is_old ? target_bytes / kRetainedFractionDivisor : target_bytes);
}

void LogTrimmer::handle_tick() {
  // The other half is for the members that catch up or are being copied.
  context_.has_spare_spill_space =
      2 * get_spill_bytes() < kMaxAnchoredSpillOverTarget * context_.options.wal_target_bytes;
  flush_credit_ = std::min(flush_credit_, kFlushRoundTicks) + replicas_.size();
  trim_log();
}

void LogTrimmer::trim_log() {
  while (is_trimming_due() && trim_oldest_segment()) {
  }
  if (!context_.wal->get_spill_files().empty()) trim_spill_files();
  wal_bytes_.Set(static_cast<double>(get_segment_bytes()));
  spill_bytes_.Set(static_cast<double>(get_spill_bytes()));
}

bool LogTrimmer::request_flushes(WalPosition begin, WalPosition end, bool is_paced) {
  bool awaits_flush = false;
  for (const auto& [tablet_id, replica] : replicas_) {
    if (replica->get_log_store().get_positions(begin, end).empty() ||
        !replica->needs_flush_before(end)) {
      continue;
    }
    awaits_flush = true;
    if (is_paced) {
      if (flush_credit_ < kFlushRoundTicks || tablet_id <= last_requested_id_) continue;
      flush_credit_ -= kFlushRoundTicks;
      last_requested_id_ = tablet_id;
    }
    replica->request_flush_before(end);
  }
  if (flush_credit_ >= kFlushRoundTicks) last_requested_id_ = {};
  return awaits_flush;
}

bool LogTrimmer::trim_oldest_segment() {
  const WalPosition begin = context_.wal->get_segments().front().begin_position;
  const WalPosition end = context_.wal->get_segments().front().end_position;
  const bool is_paced =
      !context_.wal->is_disk_full() && get_segment_bytes() <= context_.options.wal_target_bytes;
  const std::deque<Segment>& segments = context_.wal->get_segments();
  const auto needs_flush = [&](const auto& entry) { return entry.second->needs_flush_before(end); };
  if (is_paced && segments.size() <= kMaxRetainedSegmentCount &&
      context_.loop.get_monotonic_time() - segments.front().end_time < kMaxPinnedSegmentAge &&
      std::ranges::any_of(replicas_, needs_flush)) {
    return false;
  }
  const bool awaits_flush = request_flushes(begin, end, is_paced);
  if (awaits_flush &&
      ++waiting_tick_count_ <= kMaxFlushWaitTicks + (is_paced ? kFlushRoundTicks : 0) &&
      get_segment_bytes() <= kMaxSizeOverTarget * context_.options.wal_target_bytes &&
      !context_.environment.should_inject_fault("replication.early_spill")) {
    return false;
  }

  std::vector<WalPosition> needed_positions;
  const bool honors_anchors = are_anchors_honored();
  for (const auto& replica : replicas_ | std::views::values) {
    replica->discard_entries_before(end, honors_anchors);
    const std::span<const WalPosition> positions =
        replica->get_log_store().get_positions(begin, end);
    needed_positions.insert(needed_positions.end(), positions.begin(), positions.end());
  }
  if (needed_positions.empty()) {
    release_oldest_segment();
    return true;
  }
  std::ranges::sort(needed_positions);
  is_spilling_ = true;
  context_.wal->spill_records(std::move(needed_positions), [this](Result<void> spilled) {
    is_spilling_ = false;
    if (spilled) {
      release_oldest_segment();
      trim_log();
    } else if (!is_resource_error(spilled.error())) {
      // Recovery finds the same damage, and has the whole server rebuilt.
      context_.environment.abort_process(add_context(spilled.error(), "spill WAL entries").error());
    }
  });
  return false;
}

void LogTrimmer::release_oldest_segment() {
  const WalPosition end = context_.wal->get_segments().front().end_position;
  for (const auto& replica : replicas_ | std::views::values) replica->rewrite_record_before(end);
  context_.clock->rewrite_clock_upper_bound();
  context_.wal->release_oldest_segment();
  context_.schedule_flush();
  waiting_tick_count_ = 0;
}

void LogTrimmer::trim_spill_files() {
  const WalPosition end = context_.wal->get_segments().front().begin_position;
  const bool honors_anchors = are_anchors_honored();
  std::vector<const LogStore*> spilled_stores;
  for (const auto& replica : replicas_ | std::views::values) {
    if (replica->get_log_store().get_positions({}, end).empty()) continue;
    replica->request_flush_before(end);
    replica->discard_entries_before(end, honors_anchors);
    spilled_stores.push_back(&replica->get_log_store());
  }
  const std::vector<WalSpillFile>& spill_files = context_.wal->get_spill_files();
  for (size_t index = spill_files.size(); index-- > 0;) {
    const std::vector<WalPosition>& positions = spill_files[index].positions;
    if (std::ranges::all_of(spilled_stores, [&](const LogStore* store) {
          return store->get_positions(positions.front(), positions.back() + 1).empty();
        })) {
      context_.wal->release_spill_file(index);
      context_.schedule_flush();
    }
  }
}

}  // namespace nyala
