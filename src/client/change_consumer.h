// Named consumers of a table's changes. See client.h for their operations.
//
// A consumer reads consecutive batches. The masters store its position, and each tablet retains the
// history of that position for the consumer's retention, so it needs no running process.
#pragma once

#include <chrono>
#include <string>

#include "common/ids.h"

namespace nyala {

inline constexpr std::chrono::hours kDefaultConsumerRetention{24};

struct ChangeConsumer {
  std::string name;
  /// The end of the last acknowledged batch, or 0.
  Timestamp position;
  /// How long after a batch is first opened the changes since its end stay readable.
  std::chrono::milliseconds retention{};
};

/// The changes of a scan with `since` as ChangeSelection::since and `until` as its snapshot.
struct ChangeBatch {
  /// 0 in the first batch, which therefore has all rows.
  Timestamp since;
  Timestamp until;

  friend bool operator==(const ChangeBatch&, const ChangeBatch&) = default;
};

}  // namespace nyala
