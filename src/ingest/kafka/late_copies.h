// A write that meets the provisional tombstone of its own version is either a late copy, which must
// be skipped, or follows a repeated deletion, whose effect it must undo. The deletion can be a
// repetition only if the key had an earlier one, before the write's first copy. See
// journal/design/repeated-deletions.md.
#pragma once

#include "ingest/kafka/change_history.h"

namespace nyala {

/// Returns the indexes of those `messages` that the partitions prove to be late copies. `positions`
/// has the traits after `messages`.
Result<std::set<uint32_t>> find_late_copies(const ChangeHistory& history,
                                            std::span<const KafkaMessage> messages,
                                            const ChangeBuffer& changes,
                                            const KafkaPositions& positions);

}  // namespace nyala
