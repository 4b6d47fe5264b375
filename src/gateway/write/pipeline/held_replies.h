// Keeps back the replies to the client while the row counts of earlier statements are unknown. The
// protocol allows that until the client sends Flush or Sync. Requires PostgreSQL mode.
#pragma once

#include <cstdint>

namespace nyala {

/// Holds all replies from the running statement's CommandComplete on. `resolve_statements` runs
/// when they are due. It must call release_completion for each statement, or discard_held_replies.
void hold_completion(void (*resolve_statements)());
/// Sends the replies through the oldest held completion, with `row_count` in that. If that is the
/// running statement's, which then reports its own count, it sends all.
void release_completion(uint64_t row_count);
/// For an error of the oldest statement. Sends the replies before its results, and discards all
/// others until the ErrorResponse.
void discard_held_replies();
/// Raises an error between discard_held_replies and the ErrorResponse, because a handler has then
/// caught the error of another statement.
void check_discarded_replies();

}  // namespace nyala
