// The fingerprints of the sequences that restartable producers have applied or bound on one tablet.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <vector>

#include "protocol/tserver_protocol.h"
#include "tablet/deduplication/record_file.h"

namespace nyala {

/// The part of the histories that is in memory. Replicas may forget the sequences that are older
/// than kRestartableClientWindow at different times. That never decides whether rows apply. Times
/// are whole seconds of log time. Not thread-safe.
class ProducerHistories {
 public:
  enum class Match : uint8_t { kNoHistory, kAbsent, kPurged, kSameRows, kOtherRows };

  Match match_write(const WriteIdentity& identity, uint32_t now_seconds) const;
  /// For rows with kSameRows. Returns the outcome of each row, or one for all rows, with kSkipped
  /// for those that applied. Returns none if an earlier version did not record them.
  RowOutcomes get_outcomes(const WriteIdentity& identity) const;
  /// A new history knows nothing of the sequences through `highest_sequence`.
  void record_write(const WriteIdentity& identity, uint64_t highest_sequence, uint32_t now_seconds,
                    uint32_t expiry_seconds, std::span<const RowOutcome> outcomes = {});
  void remove_expired_histories(uint32_t now_seconds);
  /// Extends the histories that exist at `start_seconds` by the interval to `end_seconds`.
  void skip_time(uint32_t start_seconds, uint32_t end_seconds);

  /// In ascending order.
  std::vector<ClientId> list_producers() const;
  /// These two cover both the rows and the bindings, and are 0 without a history.
  uint64_t get_highest_sequence(ClientId client_id) const;
  uint32_t get_expiry_seconds(ClientId client_id) const;
  size_t get_row_history_count() const { return histories_.size() - binding_count_; }
  bool is_empty() const { return histories_.empty(); }
  size_t get_size_bytes() const;
  void write_histories(ByteWriter& writer) const;
  /// Marks `reader` failed on malformed input.
  static ProducerHistories read_histories(ByteReader& reader);
  /// The part of the histories that the states of version 0.3.0 lack.
  void write_outcomes(ByteWriter& writer) const;
  void read_outcomes(ByteReader& reader);
  /// The part that relates the histories to the files.
  void write_file_states(ByteWriter& writer) const;
  void read_file_states(ByteReader& reader);

  // In ProducerFiles, each entry is a record, and the rest of a producer's histories is a summary.

  /// Lets merges drop the entries that have expired. `skipped_seconds` is the sum of all skip_time.
  void forget_expired_entries(uint32_t now_seconds, uint32_t skipped_seconds);
  void write_summary(ClientId client_id, ByteWriter& writer) const;
  /// Requires that the producer has no history. `extend_expiry` adds the time skipped since.
  void read_summary(ClientId client_id, ByteReader& reader,
                    absl::FunctionRef<uint32_t(uint32_t)> extend_expiry);
  Result<void> write_entries(RecordFileWriter& writer) const;
  /// Returns the record that match_write needs and that is not in memory, if it may exist.
  std::optional<RecordKey> find_missing_entry(const WriteIdentity& identity) const;
  /// False if the record's sequence is forgotten, or belongs to a history that has expired.
  bool is_current_entry(const RecordKey& key, std::string_view value) const;
  void load_entry(const RecordKey& key, std::string_view value);

 private:
  struct Entry {
    uint64_t sequence = 0;
    uint64_t fingerprint = 0;
  };

  struct History {
    size_t get_heap_bytes() const;
    uint64_t get_highest_sequence() const;
    void insert_entry(Entry entry, std::span<const RowOutcome> row_outcomes);
    /// Returns null if all rows of the entry count as kSkipped.
    const RowOutcomes* find_outcomes(uint64_t sequence) const;
    void write_file_state(ByteWriter& writer, uint64_t sequence) const;
    void read_file_state(ByteReader& reader);

    uint32_t expiry_seconds = 0;
    /// Tells its stored entries from those of an expired history with the same key.
    uint32_t creation_seconds = 0;
    uint64_t purged_sequence = 0;
    /// The writes above purged_sequence, in ascending order. The files have those that are
    /// missing, none of which is above stored_sequence.
    std::vector<Entry> entries;
    uint64_t stored_sequence = 0;
    /// Becomes purged_sequence after `expiring_seconds`, which excludes all skipped time.
    uint64_t expiring_sequence = 0;
    int64_t expiring_seconds = INT64_MIN;
    /// The outcomes of the entries through this one were not recorded.
    uint64_t unrecorded_sequence = 0;
    /// The results of get_outcomes other than a single kSkipped, by ascending sequence.
    std::vector<std::pair<uint64_t, RowOutcomes>> outcomes;
    size_t outcome_count = 0;
  };

  /// By client ID and WriteIdentity::is_binding.
  std::map<std::pair<ClientId, bool>, History> histories_;
  /// The sum of History::get_heap_bytes.
  size_t heap_bytes_ = 0;
  size_t binding_count_ = 0;
};

}  // namespace nyala
