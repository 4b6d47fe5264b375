#pragma once

#include "scenario/client/client_fixture.h"

namespace nyala {

/// Like make_increments, with a condition that always holds. So they do not commute, and their
/// votes lock the keys.
inline WriteBatch make_locking_increments(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec.unchanged_since = kMaxTimestamp;
  return batch;
}

}  // namespace nyala
