// Elects one of the processes of a stream. No result depends on it: StateStore fences the others.
#pragma once

#include <thread>

#include "ingest/postgres/postgres_connection.h"

namespace nyala {

/// An advisory lock on the source, which a thread renews. The source releases it when the process
/// has exited, or has been unresponsive for wal_sender_timeout, as it does the replication slot.
class SourceLock {
 public:
  /// kUnavailable if another process holds the lock.
  static Result<SourceLock> acquire_lock(const PostgresEndpoint& source, uint64_t stream_id);

 private:
  explicit SourceLock(PostgresConnection connection);

  std::jthread thread_;
};

}  // namespace nyala
