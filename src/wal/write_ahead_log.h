// One server's log of opaque records, with group commit.
#pragma once

#include <deque>
#include <memory>

#include "io/environment.h"
#include "wal/group_commit_delay.h"
#include "wal/segment_pool.h"
#include "wal/wal_recovery.h"

namespace nyala {

struct WalOptions {
  std::string directory;
  /// The first segment has min_segment_bytes. Later sizes follow the write rate.
  uint64_t min_segment_bytes = 256 << 10;
  uint64_t max_segment_bytes = 64 << 20;
  /// Runs after each write, with the time that the write took.
  std::function<void(Duration write_time)> on_durable;
  /// Bounds GroupCommitDelay.
  Duration max_commit_delay{};
  /// A batch takes no further record at this size. A larger one would gain no throughput, and delay
  /// its first records.
  size_t max_batch_bytes = 4 << 20;
  /// The size of a segment that is used only when the disk is full and no other one is left.
  uint64_t reserve_bytes = 0;
};

/// Thread ownership: the event loop. A record is durable once get_durable_position() is above its
/// position. One batch is written at a time, and whatever is appended meanwhile forms the next. A
/// failed write is repeated whole, from memory, at each tick until it succeeds.
class WriteAheadLog {
 public:
  /// Replays the directory, which is created if absent, blocking the calling thread. Nothing is
  /// written before the first submit_records. The errors are those of recover_log.
  static Result<std::unique_ptr<WriteAheadLog>> open_log(Environment& environment,
                                                         WalOptions options,
                                                         const RecordVisitor& visit_record);

  WriteAheadLog(Environment& environment, WalOptions options, RecoveredLog recovered);

  /// Queues a record that holds the concatenation of `prefix` and `suffix`, and returns its
  /// position.
  WalPosition append_record(std::string_view prefix, std::string_view suffix = {});
  /// Starts to write the queued records, unless a write is in progress. The owner calls it after a
  /// series of appends, and again after WalOptions::on_durable.
  void submit_records();
  /// To be called a few times a second. Retries a failed write or allocation. When the log has
  /// become idle it writes an empty batch, so that damage to the last records does not look like a
  /// torn write.
  void handle_tick();

  WalPosition get_durable_position() const { return durable_position_; }
  /// Returns the bytes that are appended but not durable.
  uint64_t get_queued_bytes() const;
  /// Returns the number of consecutive ticks at which a write was pending and none had completed.
  size_t get_stalled_tick_count() const { return stalled_tick_count_; }
  /// True if a write lacks space, or if no further segment can be allocated. In the second case the
  /// current one still accepts records.
  bool is_disk_full() const;
  /// True if the queued records do not fit into the allocated segments, and the disk is full.
  bool is_awaiting_space() const;
  /// Returns the bytes that can be appended without a new file and without the reserve.
  uint64_t get_allocated_free_bytes() const;
  /// Succeeds if `size_bytes` can be appended without the risk that they wait for disk space, which
  /// would block every later record. Otherwise it starts to allocate them. Errors: kDiskFull if
  /// that will probably fail, and otherwise kResourceExhausted.
  Result<void> request_space(uint64_t size_bytes);
  /// True if half of WalOptions::reserve_bytes would be left after `size_bytes`, on a full disk.
  /// With a `divisor` other than 2, that fraction of the reserve must remain instead.
  bool has_reserve_after(uint64_t size_bytes, uint64_t divisor = 2) const;
  /// Returns the error that keeps the queued records from being written, if there is one.
  std::optional<Error> get_blocking_error() const;

  /// Requires a durable record that is in an unreleased segment or in a spill file.
  RecordLocation locate_record(WalPosition position) const;

  /// The unreleased segments, oldest first.
  const std::deque<Segment>& get_segments() const { return segments_; }
  /// Copies the records at `positions`, which are ascending and in the oldest segment, to a spill
  /// file. Neither this nor release_oldest_segment may be called again before `on_done` runs, nor
  /// before this run's first write is durable, which removes the spill files that a crash
  /// abandoned.
  void spill_records(std::vector<WalPosition> positions,
                     std::move_only_function<void(Result<void>)> on_done);
  /// Requires two segments. The file is reused once the records appended so far are durable.
  void release_oldest_segment();
  const std::vector<WalSpillFile>& get_spill_files() const { return spill_files_; }
  /// The file is removed once the records appended so far are durable.
  void release_spill_file(size_t index);

 private:
  struct Batch {
    WalPosition position;
    /// Starts with space for the header.
    std::string bytes;
    WalPosition start_position;
    std::vector<std::shared_ptr<LogFile>> reusable_files;
    std::vector<std::shared_ptr<LogFile>> obsolete_files;
  };

  Batch& get_open_batch();
  uint64_t get_segment_free_bytes() const;
  /// Returns false if a batch of `size_bytes` has to wait for a segment.
  bool reserve_segment_space(uint64_t size_bytes);
  void delay_batch(Duration delay);
  void write_batch();
  void adapt_segment_size(const Segment& full_segment);
  /// Bounds segment_bytes_ by the options and the free disk space.
  void limit_segment_size();
  uint64_t read_free_disk_bytes() const;
  void start_write();
  void finish_write(const Result<void>& result, MonotonicTime start_time);

  Environment& environment_;
  const WalOptions options_;
  const uint64_t salt_;
  std::deque<Segment> segments_;
  std::vector<WalSpillFile> spill_files_;
  SegmentPool pool_;
  uint64_t segment_bytes_;
  bool are_segments_zero_filled_ = true;
  size_t segment_write_count_ = 0;

  std::deque<Batch> queued_batches_;
  /// The batch at durable_position_, while it is submitted. Its bytes are in submitted_bytes_.
  Batch submitted_batch_;
  SharedBytes submitted_bytes_;
  bool is_writing_ = false;
  /// Of the last attempt to write submitted_batch_.
  std::optional<Error> write_error_;
  WalPosition start_position_;
  WalPosition durable_position_;
  /// The end of the write in progress, or durable_position_.
  WalPosition submitted_position_;
  GroupCommitDelay commit_delay_;
  bool is_delaying_ = false;
  uint64_t append_count_ = 0;
  /// append_count_ when the log last stopped being idle, until the first write since then is
  /// durable.
  std::optional<uint64_t> first_append_count_;
  bool is_idle_ = true;
  size_t last_batch_bytes_ = 0;
  size_t stalled_tick_count_ = 0;
  size_t idle_tick_count_ = 0;
  /// The segment size that request_space last asked for, and for how long that is retried.
  uint64_t requested_bytes_ = 0;
  size_t request_tick_count_ = 0;

  prometheus::Counter& written_bytes_;
  prometheus::Counter& failed_writes_;
  prometheus::Histogram& write_seconds_;
};

}  // namespace nyala
