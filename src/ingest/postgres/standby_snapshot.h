// A snapshot without a slot for a source that is a standby, where a slot's snapshot would precede
// the next truncation. See journal/bugs/fixed/ingest/standby-source-stalls-and-misses-ddl.md.
#pragma once

#include "ingest/postgres/source_snapshot.h"

namespace nyala {

/// Locks `tables`, and takes a snapshot while the replay stands still: it waits for one of those
/// locks, or has reached the end of its log. Returns nothing if that does not happen soon.
Result<std::optional<SourceSnapshot>> take_standby_snapshot(const PostgresEndpoint& source,
                                                            PostgresConnection& connection,
                                                            std::span<const SourceTable> tables);

}  // namespace nyala
