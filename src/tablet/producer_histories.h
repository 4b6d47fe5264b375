// The fingerprints of the sequences that restartable producers have applied or bound on one tablet.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/tserver_protocol.h"

namespace nyala {

/// Replicas may forget old sequences at different times. That never decides whether rows apply.
/// Times are whole seconds of log time. Not thread-safe.
class ProducerHistories {
 public:
  /// The histories of a tablet share this many entries equally, and its bindings share at least
  /// half as many. Each also keeps kMinEntryCount, and those of its producer's unfinished writes.
  static constexpr size_t kSharedEntryCount = 32768;
  static constexpr size_t kMinEntryCount = 16;

  enum class Match : uint8_t { kNoHistory, kAbsent, kForgotten, kSameRows, kOtherRows };

  Match match_write(const WriteIdentity& identity, uint32_t now_seconds) const;
  /// For rows with kSameRows. Returns the outcome of all rows if they had the same one and none
  /// changed a row, otherwise kSkipped if none was rejected, and otherwise kUnknown.
  RowOutcome get_common_outcome(const WriteIdentity& identity) const;
  /// A new history knows nothing of the sequences through `highest_sequence`.
  void record_write(const WriteIdentity& identity, uint64_t highest_sequence, uint32_t now_seconds,
                    uint32_t expiry_seconds, std::span<const RowOutcome> outcomes = {});
  void remove_expired_histories(uint32_t now_seconds);
  /// Extends the histories that exist at `start_seconds` by the interval to `end_seconds`.
  void skip_time(uint32_t start_seconds, uint32_t end_seconds);

  /// Returns the highest sequence that each producer has applied.
  std::map<ClientId, uint64_t> list_highest_sequences() const;
  bool is_empty() const { return histories_.empty(); }
  size_t get_size_bytes() const;
  void write_histories(ByteWriter& writer) const;
  /// Marks `reader` failed on malformed input.
  static ProducerHistories read_histories(ByteReader& reader);
  /// The part of the histories that the states of version 0.3.0 lack.
  void write_outcomes(ByteWriter& writer) const;
  void read_outcomes(ByteReader& reader);

 private:
  struct Entry {
    uint64_t sequence = 0;
    uint64_t fingerprint = 0;
  };

  struct History {
    size_t get_capacity() const { return entries.capacity() + outcomes.capacity(); }

    uint32_t expiry_seconds = 0;
    uint64_t forgotten_sequence = 0;
    /// Every write above forgotten_sequence, in ascending order.
    std::vector<Entry> entries;
    /// The outcomes of the entries through this one were not recorded.
    uint64_t unrecorded_sequence = 0;
    /// The entries whose get_common_outcome is not kSkipped, in ascending order.
    std::vector<std::pair<uint64_t, RowOutcome>> outcomes;
  };

  void trim_history(History& history, const WriteIdentity& identity);

  /// By client ID and WriteIdentity::is_binding.
  std::map<std::pair<ClientId, bool>, History> histories_;
  /// The sum of History::get_capacity.
  size_t entry_capacity_ = 0;
  size_t binding_count_ = 0;
};

}  // namespace nyala
