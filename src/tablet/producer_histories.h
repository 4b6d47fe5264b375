// The fingerprints of the sequences that restartable producers have applied or bound on one tablet.
#pragma once

#include <map>
#include <vector>

#include "protocol/tserver_protocol.h"

namespace nyala {

/// Replicas may forget old sequences at different times. That never decides whether rows apply.
/// Times are whole seconds of log time. Not thread-safe.
class ProducerHistories {
 public:
  /// The histories of a tablet share this many entries equally. Each also keeps kMinEntryCount, and
  /// those of its producer's unfinished writes.
  static constexpr size_t kSharedEntryCount = 32768;
  static constexpr size_t kMinEntryCount = 16;

  enum class Match : uint8_t { kNoHistory, kAbsent, kForgotten, kSameRows, kOtherRows };

  Match match_write(const WriteIdentity& identity, uint32_t now_seconds) const;
  /// A new history knows nothing of the sequences through `highest_sequence`.
  void record_write(const WriteIdentity& identity, uint64_t highest_sequence, uint32_t now_seconds,
                    uint32_t expiry_seconds);
  void remove_expired_histories(uint32_t now_seconds);
  /// Extends the histories that exist at `start_seconds` by the interval to `end_seconds`.
  void skip_time(uint32_t start_seconds, uint32_t end_seconds);

  bool is_empty() const { return histories_.empty(); }
  size_t get_size_bytes() const;
  void write_histories(ByteWriter& writer) const;
  /// Marks `reader` failed on malformed input.
  static ProducerHistories read_histories(ByteReader& reader);

 private:
  struct Entry {
    uint64_t sequence = 0;
    uint64_t fingerprint = 0;
  };

  struct History {
    uint32_t expiry_seconds = 0;
    uint64_t forgotten_sequence = 0;
    /// Every write above forgotten_sequence, in ascending order.
    std::vector<Entry> entries;
  };

  void trim_history(History& history, uint64_t lowest_unfinished_sequence);

  /// By client ID and WriteIdentity::is_binding.
  std::map<std::pair<ClientId, bool>, History> histories_;
  size_t entry_capacity_ = 0;
};

}  // namespace nyala
