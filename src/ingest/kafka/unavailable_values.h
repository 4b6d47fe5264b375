#include "ingest/kafka/change_history.h"

namespace nyala {

/// By the index of the message in its batch.
using RecoveredValues = std::map<uint32_t, ColumnValues>;

/// Returns the latest earlier values for each update in `changes` that may meet such a tombstone.
/// Omits an update if the partition has no complete row since the key's deletion. `positions` has
/// the traits after `messages`.
Result<RecoveredValues> find_unavailable_values(const ChangeHistory& history,
                                                std::span<const KafkaMessage> messages,
                                                const ChangeBuffer& changes,
                                                const KafkaPositions& positions);

}  // namespace nyala
