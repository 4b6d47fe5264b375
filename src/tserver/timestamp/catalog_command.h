// Orders the masters' schema changes and drops among the writes and reads of clients.
#pragma once

#include "tserver/tablet_registry.h"
#include "tserver/timestamp/timestamp_source.h"

namespace nyala {

/// Proposes `payload` with TimestampSource::propose_at_issued_timestamp, because the masters
/// acknowledge DDL as soon as any heartbeat reports its effect. `on_done` runs once the command has
/// been applied or has failed. It fails if the tablet's schema changes during the fetch.
void propose_catalog_command(TimestampSource& timestamps, TabletRegistry& registry,
                             const Tablet& tablet, SharedBytes payload,
                             ProposalClass proposal_class,
                             const std::function<void(const Result<void>&)>& on_done);

}  // namespace nyala
