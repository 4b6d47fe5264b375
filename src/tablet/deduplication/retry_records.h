// The replicated state that makes one tablet's writes exactly-once.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/tserver_protocol.h"
#include "tablet/deduplication/producer_files.h"
#include "tablet/deduplication/producer_histories.h"

namespace nyala {

/// Per client: the highest applied sequence, and the results that the client may still ask for.
///
/// Whether rows apply depends only on the recorded writes and on the `log_time` arguments, which
/// must not decrease; never on when remove_expired_records runs. So all replicas decide alike.
/// Invariant: a record outlives every first_attempt that it has seen by kRetryWindow.
/// Not thread-safe.
class RetryRecords {
 public:
  class Capture;

  /// Returns the result of a write that must not apply, or nothing if it must. If there are files,
  /// it requires load_records or !needs_files. `is_never_rejected` stands in for the outcomes that
  /// version 0.3.0 did not record.
  std::optional<TabletWriteResult> check_write(const WriteIdentity& identity, Timestamp log_time,
                                               bool is_never_rejected = false) const;
  /// Requires that check_write has just returned nothing for the same arguments. The lifetime of
  /// the record starts no earlier than `applied_time`, for a write that was held across skip_time.
  void record_write(const WriteIdentity& identity, Timestamp log_time,
                    std::span<const RowOutcome> outcomes, Timestamp applied_time = {});
  /// Frees memory. Visits the records at most four times per kRetryWindow of log time.
  void remove_expired_records(Timestamp log_time);
  /// Extends the records that exist at `start` by the interval to `end`.
  void skip_time(Timestamp start, Timestamp end);

  // retry_record_files.cc has the next seven, which keep the producers' records in ProducerFiles.

  /// Estimates the memory that spill_producers frees.
  size_t get_producer_bytes() const;
  /// Moves the records of all producers to a new file. After an error they stay in memory.
  Result<void> spill_producers(ProducerFiles& files);
  /// Returns the work that frees disk space, for any thread. Requires that nothing was loaded or
  /// recorded since spill_producers.
  std::move_only_function<Result<void>(ProducerFiles&)> make_merge_task() const;
  bool has_only_expired_files() const;
  /// True if check_write may depend on a record that is not in memory.
  bool needs_files(const WriteIdentity& identity) const;
  Result<void> load_records(const WriteIdentity& identity, const ProducerFiles& files);
  /// Returns the highest sequence that each producer in `files` has applied or bound.
  static Result<std::vector<std::pair<ClientId, uint64_t>>> list_highest_sequences(
      const ProducerFiles& files);

  /// True if some record expires within about kRetryWindow.
  bool has_expiring_records() const { return has_expiring_records_; }
  bool has_producers() const { return !histories_.is_empty(); }
  bool has_record(ClientId client_id) const { return records_.contains(client_id); }
  size_t get_client_count() const { return records_.size(); }
  size_t get_size_bytes() const;

  /// Returns a copy that another thread can encode, which takes ten times as long as copying.
  Capture capture_records() const;
  /// Reads the output of Capture::write_records, with which the input must end. Marks `reader`
  /// failed on malformed input.
  static RetryRecords read_records(ByteReader& reader);

 private:
  struct StoredResult {
    uint64_t sequence = 0;
    Timestamp commit_timestamp;
    RowOutcomes outcomes;
  };

  struct ResultWindow {
    uint64_t lowest_unfinished_sequence = 0;
    /// Every applied write from lowest_unfinished_sequence on, in ascending order. Never empty.
    /// The first few are inline, which saves each write a cache miss.
    absl::InlinedVector<StoredResult, 2> results;

    size_t get_size_bytes() const;
  };

  /// 32 bytes. A client that sends one row at a time, which is what makes records numerous, needs
  /// no window: its only unfinished write is highest_sequence.
  struct ClientRecord {
    uint64_t highest_sequence = 0;
    Timestamp commit_timestamp;  ///< Used without a window.
    uint32_t expiry_seconds = 0;
    RowOutcome outcome{};  ///< Used without a window.
    std::unique_ptr<ResultWindow> window;

    bool is_expired(Timestamp log_time) const;
    uint64_t get_lowest_unfinished_sequence() const;
    std::optional<TabletWriteResult> find_result(uint64_t sequence) const;
    void write_record(ByteWriter& writer) const;
    static ClientRecord read_record(ByteReader& reader);
  };

  struct SkippedInterval {
    uint32_t start_seconds = 0;
    uint32_t end_seconds = 0;
  };

  /// check_write, without WriteIdentity::is_report_only.
  std::optional<TabletWriteResult> check_records(const WriteIdentity& identity, Timestamp log_time,
                                                 bool is_never_rejected) const;
  /// For a `first_attempt` before the retry window. True if skip_time has kept its record, if any.
  bool has_kept_records(Timestamp first_attempt, Timestamp log_time) const;
  /// Returns the result of a write with a fingerprint that must not apply, if its history decides.
  std::optional<TabletWriteResult> check_history(const WriteIdentity& identity,
                                                 const ClientRecord* record, Timestamp log_time,
                                                 bool is_never_rejected) const;
  bool is_loaded(ClientId client_id) const;
  Result<void> load_summary(ClientId client_id, std::string_view summary);
  /// Applies the calls of skip_time since skipped_seconds_ was `earlier_skipped_seconds`.
  uint32_t extend_expiry(uint32_t expiry_seconds, uint32_t earlier_skipped_seconds) const;
  void append_result(ClientRecord& record, const WriteIdentity& identity, StoredResult result);
  void remove_window(ClientRecord& record);

  absl::flat_hash_map<ClientId, ClientRecord> records_;
  ProducerHistories histories_;
  /// The latest calls of skip_time. They never decide whether rows apply, so replicas may differ.
  std::vector<SkippedInterval> skipped_intervals_;
  /// The sum of all calls of skip_time.
  uint32_t skipped_seconds_ = 0;
  /// When the last record in the files expires, without skipped time.
  int64_t file_expiry_seconds_ = 0;
  /// The log time at which records were last removed.
  uint32_t removal_seconds_ = 0;
  size_t window_bytes_ = 0;
  Timestamp next_removal_time_;
  bool has_expiring_records_ = false;
};

class RetryRecords::Capture {
 public:
  void write_records(ByteWriter& writer);
  const ProducerHistories& get_histories() const { return histories_; }

 private:
  friend class RetryRecords;

  std::vector<std::pair<ClientId, ClientRecord>> records_;
  ProducerHistories histories_;
  std::vector<SkippedInterval> skipped_intervals_;
  uint32_t skipped_seconds_ = 0;
  int64_t file_expiry_seconds_ = 0;
};

}  // namespace nyala
