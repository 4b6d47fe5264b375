// What the clients of the ledger tables sent and received, and its check against promise P6.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "common/data/row_operation.h"
#include "common/ids.h"
#include "common/result.h"

namespace nyala::simulation {

inline constexpr size_t kLedgerTableCount = 2;
/// Keys from here on are inserted by at most one transaction.
inline constexpr int64_t kFirstClaimKey = 1000;
/// Each transaction writes a row of its own from here on, which shows whether and when it
/// committed.
inline constexpr int64_t kFirstMarkerKey = 1'000'000;

struct LedgerKey {
  size_t table_index = 0;
  int64_t key = 0;

  friend auto operator<=>(const LedgerKey&, const LedgerKey&) = default;
};

struct LedgerRow {
  int64_t balance = 0;
  int64_t version = 0;
  int64_t label = 0;

  friend bool operator==(const LedgerRow&, const LedgerRow&) = default;
};

struct LedgerWrite {
  enum class Kind : uint8_t {
    kAdd,           ///< To the balance: an increment, or a compare-and-set after a read.
    kRaiseVersion,  ///< A guarded upsert.
    kSetLabel,      ///< An unguarded upsert.
    kClaim,         ///< An insert of the label.
  };

  Kind kind;
  LedgerKey key;
  int64_t value = 0;
};

struct LedgerTransaction {
  enum class Outcome : uint8_t { kUnknown, kCommitted, kNotApplied };

  /// The last one is the marker.
  std::vector<LedgerWrite> writes;
  Outcome outcome = Outcome::kUnknown;
  /// For an unknown outcome, it is set at the end if the marker exists.
  Timestamp commit_timestamp;
  std::optional<MonotonicTime> acknowledgement_time;
  std::optional<LedgerKey> rejected_claim;
  MonotonicTime start_time;
  /// Its writes have this check, which a mark after start_time must reject.
  MarkRequest mark_check;
  /// When a mark that announces the deletion of its first key was acknowledged.
  std::optional<MonotonicTime> announcement_time;
};

struct LedgerRead {
  /// Whole tables, or the rows of `keys`.
  std::vector<size_t> table_indexes;
  std::vector<LedgerKey> keys;
  Timestamp timestamp;
  MonotonicTime start_time;
  MonotonicTime end_time;
  std::map<LedgerKey, LedgerRow> rows;
  /// When the reader sent marks of `keys`, if they were acknowledged before the read.
  std::optional<MonotonicTime> mark_time;
  uint64_t announced_key_bits = 0;

  bool covers_key(const LedgerKey& key) const;
};

/// Elements never move, so that a callback can refer to one.
struct LedgerHistory {
  std::deque<LedgerTransaction> transactions;
  /// Complete reads of the latest snapshot.
  std::vector<LedgerRead> reads;
};

/// Requires the commit timestamp of every transaction that has committed.
Result<void> check_ledger(const LedgerHistory& history);

}  // namespace nyala::simulation
