// A client's side of a scan that a ScanCoordinator runs.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "client/routing/router.h"
#include "client/shared/scan_protocol.h"
#include "client/snapshot/recent_snapshots.h"
#include "io/rpc.h"

namespace nyala::client_internal {

struct Context;

/// The connections to SharedClientAddresses::scan_addresses, each opened by its first call.
class CoordinatorPool {
 public:
  /// `environment` is the process's own, and not the multiplexed one.
  CoordinatorPool(Environment& environment, std::span<const Address> addresses,
                  const std::shared_ptr<ClusterPin>& cluster_pin);

  /// All clients send the scans of a table whose results a coordinator can keep to the same one.
  RpcClient& choose_coordinator(const Table& table, const ScanPlan& plan, size_t server_count);
  /// All clients get the same one for one `hash`.
  RpcClient& get_coordinator(uint64_t hash) { return links_[hash % links_.size()].rpc_client; }

 private:
  struct Link {
    std::unique_ptr<Environment> environment;
    RpcClient rpc_client{*environment};
  };

  std::deque<Link> links_;
  /// Selects the link of all other scans.
  const uint64_t random_number_;
};

struct ForwardedResult {
  /// Never kNeedsTable. After kNewerTable, the router has that version.
  ForwardedScanStatus status = ForwardedScanStatus::kDeclined;
  /// The rest applies to kFinished.
  Result<ColumnBatch> rows;
  Timestamp timestamp;
  ScanTiming timing;
  ScanMetadata metadata;
};

/// Has the same effects on the context as a scan of its own: the confirmation of its generation,
/// the catalog commit time and the clock. The failure of the coordinator gives kDeclined.
/// Destroying it cancels the scan.
class ForwardedRead {
 public:
  /// Requires Context::coordinators, and that `plan` and `options` are valid for `table`. `on_done`
  /// never runs inside this call, and may destroy the object.
  ForwardedRead(Context& context, TableHandle table, const ScanPlan& plan, SharedBytes encoded_plan,
                const ScanOptions& options, const std::optional<StalenessBound>& staleness,
                std::move_only_function<void(ForwardedResult)> on_done);
  ForwardedRead(const ForwardedRead&) = delete;
  ~ForwardedRead();

 private:
  void send_request();
  void handle_response(const Result<SharedBytes>& bytes);
  ForwardedResult accept_response(ForwardedScanResponse response);

  Context& context_;
  const TableHandle table_;
  RpcClient& coordinator_;
  ForwardedScanRequest request_;
  RpcCallId call_id_;
  /// See ServerPool::record_confirmed_call.
  uint64_t call_number_ = 0;
  std::move_only_function<void(ForwardedResult)> on_done_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
