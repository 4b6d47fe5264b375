// The durable state that all replicas of one host share, and its recovery.
#pragma once

#include <memory>
#include <vector>

#include "replication/clock/server_clock.h"
#include "replication/log/wal_records.h"

namespace nyala {

/// Thread ownership: the event loop.
class HostFiles {
 public:
  /// Recovers the WAL into `replicas`. The errors are those of ReplicaHost::open_host.
  static Result<std::unique_ptr<HostFiles>> open_files(Environment& environment,
                                                       const ReplicaHostOptions& options,
                                                       std::vector<RecoveredReplica>& replicas);

  /// `on_write` gets the duration of each WAL write. Set it before a record is submitted.
  void set_write_callback(std::function<void(Duration)> on_write) {
    on_write_ = std::move(on_write);
  }

  WriteAheadLog& get_wal() { return *wal_; }
  ServerClock& get_clock() { return *clock_; }
  RetiredTablets& get_retired_tablets() { return retired_tablets_; }

 private:
  HostFiles(Environment& environment, const std::string& directory)
      : retired_tablets_(environment, directory) {}

  std::function<void(Duration)> on_write_;
  std::unique_ptr<WriteAheadLog> wal_;
  std::unique_ptr<ServerClock> clock_;
  RetiredTablets retired_tablets_;
};

}  // namespace nyala
