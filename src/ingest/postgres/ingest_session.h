// One generation of a stream: from a claim of its state until a copy or an error. Each step starts
// from the stored state alone, so the recovery from a crash is the ordinary path.
#pragma once

#include "ingest/change_sink.h"
#include "ingest/postgres/object_names.h"
#include "ingest/postgres/postgres_connection.h"
#include "ingest/postgres/postgres_source.h"

namespace nyala {

struct IngestSessionContext {
  const IngestContext& ingest;
  const PostgresOptions& options;
  ChangeSink& sink;
  PostgresEndpoint source;
  PostgresEndpoint gateway;
  ObjectNames names;
};

/// Follows the stream until the source's catalog requires a copy, and returns after that copy.
Result<void> run_session(const IngestSessionContext& context);
/// Drops the replication slot, and detaches the target tables.
Result<void> remove_stream(const IngestSessionContext& context);
/// False if `error` of a session is permanent.
bool needs_new_session(const Error& error);

}  // namespace nyala
