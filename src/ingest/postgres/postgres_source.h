// `nyala ingest postgres`. See docs/guide/ingest-postgres.md.
#pragma once

#include <string>

#include "ingest/ingest_context.h"

namespace nyala {

struct PostgresOptions {
  std::string source_dsn;
  std::string publication_name;
  /// Identifies the stored position. Empty selects `publication_name`.
  std::string stream_name;
  std::string gateway_dsn;
  size_t copy_connection_count = 4;
  /// Drops the stream's replication slot and position instead of running it.
  bool removes_stream = false;
};

/// Runs until a stop request or a permanent error, and waits while either side is unavailable.
Result<void> ingest_from_postgres(const IngestContext& context, const PostgresOptions& options);

}  // namespace nyala
