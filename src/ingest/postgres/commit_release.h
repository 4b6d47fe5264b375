// Lets commits finish that wait for the stream as a synchronous standby, where the stream cannot
// apply them before they are visible. The replication slot keeps their changes.
// See journal/bugs/fixed/ingest/synchronous-standby-applies-changes-before-reload.md.
#pragma once

#include <thread>

#include "ingest/postgres/postgres_connection.h"
#include "ingest/postgres/replication_messages.h"

namespace nyala {

/// Confirms the log up to `lsn` on a connection without a slot. The source may ignore that, as
/// while a stream is open, so the caller must check the effect.
Result<void> release_commits(const PostgresEndpoint& source, Lsn lsn);

/// Until it is destroyed, the thread releases each commit that has waited for some seconds.
std::jthread start_releasing_commits(const PostgresEndpoint& source);

}  // namespace nyala
