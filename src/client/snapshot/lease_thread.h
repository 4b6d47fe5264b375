// Renews the leases of a blocking client, whose own loop runs only during calls.
#pragma once

#include <map>
#include <memory>
#include <thread>

#include "client/context.h"

namespace nyala::client_internal {

/// Its methods belong to the thread that created it.
class LeaseThread {
 public:
  /// The thread takes over `environment`, which nothing else may use.
  LeaseThread(std::unique_ptr<Environment> environment, const ClientOptions& options);
  /// Waits briefly for the releases in progress.
  ~LeaseThread();

  /// The lease ends with the result or with this object, whichever is destroyed first.
  std::unique_ptr<SnapshotLease> start_lease(LeaseDescription lease);

 private:
  class Handle;

  void run_loop(const ClientOptions& options);

  std::shared_ptr<Environment> environment_;
  /// These three belong to the background thread.
  std::unique_ptr<Context> context_;
  std::map<uint64_t, std::unique_ptr<SnapshotLease>> leases_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace nyala::client_internal
