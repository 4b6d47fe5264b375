// Orders the masters' schema changes and drops among the writes and reads of clients.
#pragma once

#include "tserver/tablet_registry.h"
#include "tserver/timestamp/timestamp_source.h"

namespace nyala {

/// Proposes `payload` after a fetch, like a write. Heartbeats can report its effect before its
/// timestamp is issued, so the masters issue that before they acknowledge the DDL. `on_done` runs
/// once the command has been applied or has failed. It fails if the tablet's schema changes during
/// the fetch.
void propose_catalog_command(TimestampSource& timestamps, TabletRegistry& registry,
                             const Tablet& tablet, SharedBytes payload,
                             ProposalClass proposal_class,
                             const std::function<void(const Result<void>&)>& on_done);

}  // namespace nyala
