// Runs the scans that the clients of one machine forward, on a Client of its own. They thus share
// its routes, timestamp fetches and requests, and each gets one response with its final rows.
//
// Thread ownership: the environment's event loop. Large results are merged and encoded on the
// executor.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>

#include "client/client.h"
#include "client/shared/scan_protocol.h"
#include "client/shared_client.h"
#include "io/multiplexer.h"

namespace nyala::client_internal {

class ScanCoordinator {
 public:
  using CallHandle = std::shared_ptr<MultiplexedCall>;

  /// `options` must have a cluster_pin. No call may be pending when the coordinator is destroyed.
  ScanCoordinator(Environment& environment, ClientOptions options);

  /// Requires kForwardedScanMethod.
  void handle_call(const CallHandle& call);
  ClientStatistics get_statistics() const { return client_.get_statistics(); }
  ScanLoad get_load() const;
  /// A Client keeps the routes of every table that it has read, also of a dropped one. So once most
  /// are unused, the owner should pass new calls to a new coordinator, and destroy this one.
  bool has_many_unused_tables() const { return has_many_unused_tables_; }
  bool is_idle() const { return scans_.empty(); }

 private:
  struct Scan {
    CallHandle call;
    TableHandle table;
    /// Set if the scan reads the latest snapshot: ServerPool::get_call_count at its start.
    std::optional<uint64_t> initial_call_count;
    std::unique_ptr<Scanner> scanner;
    std::optional<ColumnBatch> rows;
  };
  struct KnownTable {
    TableHandle table;
    MonotonicTime last_use_time;
  };
  using ScanIterator = std::list<Scan>::iterator;

  Context& get_context() { return *client_.context_; }
  /// Returns null unless some request has had the table.
  Result<TableHandle> find_newest_table(const ForwardedScanRequest& request);
  /// Returns false if the client's generation is below the one that the running scans use.
  bool adopt_generation(uint64_t generation);
  Result<void> start_scan(const CallHandle& call);
  void read_batch(ScanIterator scan);
  void finish_scan(ScanIterator position, std::optional<Error> error);
  void send_rows(CallHandle call, ForwardedScanResponse response, ColumnBatch rows);
  void send_status(MultiplexedCall& call, ForwardedScanStatus status, const Table* table = nullptr);

  /// The generation of all calls. It decreases only while no scan runs.
  uint64_t generation_ = 0;
  Client client_;
  absl::flat_hash_map<TableId, KnownTable> tables_;
  bool has_many_unused_tables_ = false;
  std::list<Scan> scans_;
};

}  // namespace nyala::client_internal
