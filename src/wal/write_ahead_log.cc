#include "wal/write_ahead_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "common/check.h"
#include "io/heavy_work_governor.h"

namespace nyala {
namespace {

/// A batch of this size amortizes its sync without a commit delay.
constexpr size_t kMaxDelayedBytes = 128 << 10;
/// Each batch is padded to whole blocks, and on a full disk no segment is released.
constexpr Duration kFullDiskCommitDelay = std::chrono::milliseconds(50);
/// Segments grow or shrink by kSizeFactor until they fill within this range of times. It is wider
/// than the factor, so that a steady load keeps one size and recycles its segments.
constexpr uint64_t kSizeFactor = 4;
constexpr Duration kMinFillTime = std::chrono::milliseconds(1500);
constexpr Duration kMaxFillTime = std::chrono::seconds(12);
/// With larger writes, filling a segment with zeros first costs more than it saves.
constexpr uint64_t kMaxZeroFilledWriteBytes = 64 << 10;
constexpr size_t kIdleTicksBeforeEmptyBatch = 3;
/// With this much free space, nothing is likely to take it before a segment has been created.
constexpr uint64_t kAmpleFreeBytes = 2ULL << 30;
constexpr size_t kSpaceRequestTicks = 16;
/// A new segment takes at most this fraction of the free space, so that flushes and its successor
/// fit.
constexpr uint64_t kFreeSpaceDivisor = 16;

}  // namespace

Result<std::unique_ptr<WriteAheadLog>> WriteAheadLog::open_log(Environment& environment,
                                                               WalOptions options,
                                                               const RecordVisitor& visit_record) {
  FileSystem& file_system = environment.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(options.directory));
  ASSIGN_OR_RETURN(RecoveredLog recovered,
                   recover_log(file_system, options.directory, visit_record));
  return std::make_unique<WriteAheadLog>(environment, std::move(options), std::move(recovered));
}

WriteAheadLog::WriteAheadLog(Environment& environment, WalOptions options, RecoveredLog recovered)
    : environment_(environment),
      options_(std::move(options)),
      salt_(environment.draw_secret()),
      segments_(std::move(recovered.segments)),
      spill_files_(std::move(recovered.spill_files)),
      pool_(environment, options_.directory, std::move(recovered.unused_paths),
            std::move(recovered.spare_file), std::move(recovered.reserve_file),
            options_.reserve_bytes,
            [this] {
              submit_records();
              pool_.prepare_file(segment_bytes_, are_segments_zero_filled_);
            }),
      segment_bytes_(std::min(options_.min_segment_bytes, options_.max_segment_bytes)),
      commit_delay_(options_.max_commit_delay),
      written_bytes_(get_counter(environment.get_metrics(), "nyala_wal_written_bytes_total",
                                 "Bytes written to the WAL, padding included.")),
      failed_writes_(get_counter(environment.get_metrics(), "nyala_wal_failed_writes_total",
                                 "WAL writes that failed and were repeated.")),
      write_seconds_(get_latency_histogram(environment.get_metrics(), "nyala_wal_write_seconds",
                                           "Time to write and sync one WAL batch.")) {
  if (segments_.empty()) return;
  start_position_ = segments_.front().begin_position;
  durable_position_ = submitted_position_ = segments_.back().end_position;
  for (Segment& segment : segments_) {
    segment.begin_time = segment.end_time = environment.get_loop().get_monotonic_time();
  }
}

WriteAheadLog::Batch& WriteAheadLog::get_open_batch() {
  ++append_count_;
  WalPosition position = submitted_position_;
  if (!queued_batches_.empty()) {
    Batch& last = queued_batches_.back();
    if (last.bytes.size() < options_.max_batch_bytes) return last;
    position = last.position + round_to_blocks(last.bytes.size());
  }
  Batch& batch = queued_batches_.emplace_back(position, std::string(), start_position_);
  batch.bytes.reserve(
      round_to_blocks(std::min(2 * last_batch_bytes_, options_.max_batch_bytes) + 1));
  batch.bytes.resize(sizeof(BatchHeader));
  return batch;
}

WalPosition WriteAheadLog::append_record(std::string_view prefix, std::string_view suffix) {
  Batch& batch = get_open_batch();
  const WalPosition position = batch.position + batch.bytes.size();
  write_record(batch.bytes, get_record_seed(salt_, position), prefix, suffix);
  return position;
}

uint64_t WriteAheadLog::get_queued_bytes() const {
  if (queued_batches_.empty()) return submitted_position_ - durable_position_;
  return queued_batches_.back().position - durable_position_ + queued_batches_.back().bytes.size();
}

uint64_t WriteAheadLog::get_segment_free_bytes() const {
  if (segments_.empty() || segments_.back().format_version != kWalFormatVersion) return 0;
  const Segment& segment = segments_.back();
  return segment.log_file->size_bytes - (segment.end_position - segment.begin_position);
}

uint64_t WriteAheadLog::get_allocated_free_bytes() const {
  const uint64_t free_bytes = std::max(get_segment_free_bytes(), pool_.get_spare_bytes());
  return free_bytes - std::min(free_bytes, get_queued_bytes());
}

uint64_t WriteAheadLog::read_free_disk_bytes() const {
  // The kernel answers this from memory.
  return environment_.get_file_system().get_free_bytes(options_.directory).value_or(0);
}

Result<void> WriteAheadLog::request_space(uint64_t size_bytes) {
  if (size_bytes <= get_allocated_free_bytes()) return {};
  const uint64_t needed_bytes = round_to_blocks(get_queued_bytes() + size_bytes);
  const uint64_t free_bytes = read_free_disk_bytes();
  if (free_bytes >= needed_bytes + kAmpleFreeBytes && !is_disk_full()) return {};
  requested_bytes_ = std::max(segment_bytes_, needed_bytes);
  request_tick_count_ = kSpaceRequestTicks;
  if (!pool_.get_error()) pool_.prepare_file(requested_bytes_, false);
  return make_error(
      free_bytes < needed_bytes ? ErrorCode::kDiskFull : ErrorCode::kResourceExhausted,
      "the WAL lacks space: needed_bytes={} free_disk_bytes={}", needed_bytes, free_bytes);
}

bool WriteAheadLog::has_reserve_after(uint64_t size_bytes, uint64_t divisor) const {
  const uint64_t reserve_bytes = pool_.get_reserve_bytes();
  return size_bytes + options_.reserve_bytes / divisor <=
         std::max(get_allocated_free_bytes(),
                  reserve_bytes - std::min(reserve_bytes, get_queued_bytes()));
}

bool WriteAheadLog::is_disk_full() const {
  const auto lacks_space = [](const std::optional<Error>& error) {
    return error && error->code == ErrorCode::kDiskFull;
  };
  return lacks_space(pool_.get_error()) || lacks_space(write_error_);
}

bool WriteAheadLog::is_awaiting_space() const {
  return is_disk_full() && !write_error_ && get_blocking_error();
}

std::optional<Error> WriteAheadLog::get_blocking_error() const {
  if (submitted_position_ != durable_position_) return write_error_;
  return queued_batches_.empty() || is_delaying_ || is_idle_ ? std::nullopt : pool_.get_error();
}

void WriteAheadLog::adapt_segment_size(const Segment& full_segment) {
  const Duration fill_time = environment_.get_loop().get_monotonic_time() - full_segment.begin_time;
  const uint64_t used_bytes = full_segment.end_position - full_segment.begin_position;
  are_segments_zero_filled_ = used_bytes < segment_write_count_ * kMaxZeroFilledWriteBytes;
  // The next segment is already allocated, so this sizes the one after it.
  const uint64_t size_bytes = full_segment.log_file->size_bytes;
  if (fill_time < kMinFillTime) {
    segment_bytes_ = std::max(segment_bytes_, size_bytes * kSizeFactor);
  } else if (fill_time > kMaxFillTime) {
    segment_bytes_ = std::min(segment_bytes_, round_to_blocks(size_bytes / kSizeFactor));
  }
  limit_segment_size();
}

void WriteAheadLog::limit_segment_size() {
  segment_bytes_ = std::min(
      segment_bytes_, round_to_blocks(std::bit_floor(read_free_disk_bytes() / kFreeSpaceDivisor)));
  segment_bytes_ =
      std::min(std::max(segment_bytes_, options_.min_segment_bytes), options_.max_segment_bytes);
}

bool WriteAheadLog::reserve_segment_space(uint64_t size_bytes) {
  if (pool_.is_directory_clean() && size_bytes <= get_segment_free_bytes()) return true;
  std::shared_ptr<LogFile> log_file =
      pool_.is_directory_clean() ? pool_.take_file(size_bytes) : nullptr;
  if (!log_file && pool_.is_directory_clean() && is_disk_full() &&
      size_bytes <= pool_.get_reserve_bytes()) {
    log_file = pool_.take_reserve_file();
  }
  if (!log_file) {
    // After a failure, only ticks retry.
    if (!pool_.get_error()) pool_.prepare_file(std::max(segment_bytes_, size_bytes), false);
    return false;
  }
  // The fill time of a recovered segment is unknown.
  if (!segments_.empty() && segments_.back().salts.begin()->second == salt_) {
    adapt_segment_size(segments_.back());
  }
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  segments_.push_back({std::move(log_file),
                       kWalFormatVersion,
                       durable_position_,
                       durable_position_,
                       now,
                       now,
                       {{durable_position_, salt_}}});
  segment_write_count_ = 0;
  pool_.prepare_file(segment_bytes_, are_segments_zero_filled_);
  return true;
}

void WriteAheadLog::submit_records() {
  if (queued_batches_.empty() || submitted_position_ != durable_position_ || is_delaying_) {
    return;
  }
  const bool was_idle = std::exchange(is_idle_, false);
  if (is_disk_full() && get_queued_bytes() < std::min(kMaxDelayedBytes, get_segment_free_bytes())) {
    return delay_batch(kFullDiskCommitDelay);
  }
  if (!was_idle) return write_batch();
  first_append_count_ = append_count_;
  const Duration delay = commit_delay_.get_delay();
  if (delay == Duration() || get_queued_bytes() >= kMaxDelayedBytes) return write_batch();
  delay_batch(delay);
}

void WriteAheadLog::delay_batch(Duration delay) {
  is_delaying_ = true;
  environment_.get_loop().start_timer(delay, [this] {
    is_delaying_ = false;
    write_batch();
  });
}

void WriteAheadLog::write_batch() {
  if (!reserve_segment_space(round_to_blocks(queued_batches_.front().bytes.size()))) return;
  Batch& batch = submitted_batch_ = std::move(queued_batches_.front());
  queued_batches_.pop_front();
  Segment& segment = segments_.back();
  last_batch_bytes_ = batch.bytes.size();
  finish_batch(batch.bytes, segment.log_file->get_key(), salt_, batch.position,
               batch.start_position);
  submitted_bytes_ = SharedBytes(std::move(batch.bytes));
  segment.end_position = submitted_position_ = batch.position + submitted_bytes_.get_size();
  if (segment.get_salt(batch.position) != salt_) segment.salts[batch.position] = salt_;
  ++segment_write_count_;
  start_write();
}

void WriteAheadLog::start_write() {
  is_writing_ = true;
  Segment& segment = segments_.back();
  segment.end_time = environment_.get_loop().get_monotonic_time();
  segment.log_file->file->write_durably(
      durable_position_ - segment.begin_position, submitted_bytes_,
      [this, start_time = segment.end_time](const Result<void>& result) {
        finish_write(result, start_time);
      });
}

void WriteAheadLog::finish_write(const Result<void>& result, MonotonicTime start_time) {
  is_writing_ = false;
  if (!result) {
    // Nothing is known about the batch's blocks, so a sync would prove nothing. Earlier batches
    // share no block with it.
    failed_writes_.Increment();
    if (!std::exchange(write_error_, result.error())) {
      spdlog::error("a WAL write has failed and will be repeated: {}", result.error());
    }
    return;
  }
  write_error_.reset();
  submitted_bytes_ = {};
  Batch batch = std::move(submitted_batch_);
  const Duration write_time = environment_.get_loop().get_monotonic_time() - start_time;
  write_seconds_.Observe(std::chrono::duration<double>(write_time).count());
  written_bytes_.Increment(static_cast<double>(submitted_position_ - durable_position_));
  environment_.get_governor().record_delay(DelaySignal::kWalWrite, write_time);
  durable_position_ = submitted_position_;
  stalled_tick_count_ = idle_tick_count_ = 0;
  if (const auto append_count = std::exchange(first_append_count_, std::nullopt)) {
    commit_delay_.record_write(write_time, append_count_ != *append_count);
  }
  is_idle_ = queued_batches_.empty();
  for (std::shared_ptr<LogFile>& log_file : batch.reusable_files) {
    pool_.recycle_file(std::move(log_file), segment_bytes_);
  }
  for (std::shared_ptr<LogFile>& log_file : batch.obsolete_files) {
    pool_.remove_file(std::move(log_file));
  }
  options_.on_durable(write_time);
}

void WriteAheadLog::handle_tick() {
  if (write_error_ && !is_writing_) start_write();
  if (request_tick_count_ > 0 && --request_tick_count_ == 0) requested_bytes_ = 0;
  if (pool_.get_error()) {
    if (is_disk_full()) limit_segment_size();
    const uint64_t batch_bytes = queued_batches_.empty() ? 0 : queued_batches_.front().bytes.size();
    pool_.prepare_file(std::max({segment_bytes_, requested_bytes_, round_to_blocks(batch_bytes)}),
                       false);
  }
  if (get_queued_bytes() > 0) {
    ++stalled_tick_count_;
  } else if (++idle_tick_count_ == kIdleTicksBeforeEmptyBatch &&
             last_batch_bytes_ > sizeof(BatchHeader)) {
    get_open_batch();
  }
  submit_records();
}

RecordLocation WriteAheadLog::locate_record(WalPosition position) const {
  NYALA_CHECK(position < durable_position_, "position={} durable_position={}", position,
              durable_position_);
  if (position >= start_position_) {
    const Segment& segment =
        *std::ranges::upper_bound(segments_, position, {}, &Segment::end_position);
    return {segment.log_file, position - segment.begin_position,
            get_record_seed(segment.get_salt(position), position)};
  }
  const auto spill_file = std::ranges::lower_bound(
      spill_files_, position, {}, [](const WalSpillFile& file) { return file.positions.back(); });
  NYALA_CHECK(spill_file != spill_files_.end(), "position={} was released", position);
  return spill_file->locate_record(position);
}

void WriteAheadLog::spill_records(std::vector<WalPosition> positions,
                                  std::move_only_function<void(Result<void>)> on_done) {
  std::vector<RecordLocation> locations;
  for (const WalPosition position : positions) locations.push_back(locate_record(position));
  environment_.get_executor().submit_task(
      TaskPriority::kMaintenance,
      [this, segment_position = start_position_, positions = std::move(positions),
       locations = std::move(locations), on_done = std::move(on_done)]() mutable {
        Result<WalSpillFile> written =
            write_spill_file(environment_.get_file_system(), options_.directory, segment_position,
                             std::move(positions), locations);
        locations.clear();
        environment_.get_loop().post_task(
            [this, written = std::move(written), on_done = std::move(on_done)]() mutable {
              if (!written) return on_done(std::unexpected(written.error()));
              spill_files_.push_back(*std::move(written));
              on_done({});
            });
      });
}

void WriteAheadLog::release_oldest_segment() {
  NYALA_CHECK(segments_.size() >= 2, "segment_count={}", segments_.size());
  Batch& batch = get_open_batch();
  batch.start_position = start_position_ = segments_.front().end_position;
  (segments_.front().format_version == kWalFormatVersion ? batch.reusable_files
                                                         : batch.obsolete_files)
      .push_back(std::move(segments_.front().log_file));
  segments_.pop_front();
}

void WriteAheadLog::release_spill_file(size_t index) {
  get_open_batch().obsolete_files.push_back(std::move(spill_files_[index].log_file));
  spill_files_.erase(spill_files_.begin() + static_cast<ptrdiff_t>(index));
}

}  // namespace nyala
