// Keeps every gateway from serving a catalog that is older than acknowledged DDL, without leases.
// See journal/design/gateway-fence.md.
#pragma once

#include <map>

#include "master/coordinator.h"

namespace nyala {

/// A gateway registers in the catalog, and DDL waits until every registered one has applied it. One
/// that does not is evicted, which starts a new generation. The others adopt that, and the fence
/// record then rises to it. DDL returns only once the timestamp tablet has committed that record,
/// after which no statement of an older generation is confirmed. The timeouts decide who is
/// evicted, and never whether an answer is right.
///
/// Thread ownership: the event loop. Every method requires that this master leads.
class GatewayRegistry {
 public:
  /// The references must outlive this object.
  GatewayRegistry(Environment& environment, CatalogReplica& replica, Coordinator& coordinator);

  /// Records the request, and registers or removes its gateway if necessary. `on_done` may run
  /// inside this call, and this master still leads if it gets no error.
  void handle_poll(const pb::ReadDdlLogRequest& request, CompletionCallback on_done);
  /// True if the gateway must be told of a new generation.
  bool is_generation_stale(const pb::ReadDdlLogRequest& request) const;
  void describe_registration(uint64_t reader_id, pb::ReadDdlLogResponse& response);
  void describe_primary(const pb::ReadDdlLogRequest& request, pb::ReadDdlLogResponse& response);

  /// Evicts the gateways that do not apply `position` in time.
  void require_position(uint64_t position);
  /// True if no gateway but `own_reader_id` can start a statement under an older catalog.
  bool is_position_in_force(uint64_t position, uint64_t own_reader_id);

 private:
  /// What this master has heard from a gateway in its term.
  struct Progress {
    uint64_t position = 0;
    uint64_t generation = 0;
    /// Of the last request or response.
    MonotonicTime contact_time;
    MonotonicTime request_time;
    /// When it first asked to be the primary.
    std::optional<MonotonicTime> claim_time;
    /// Since when it has been behind without advancing.
    std::optional<MonotonicTime> stall_start_time;
  };

  const pb::GatewayRecords& get_records() const { return replica_.get_catalog().get_gateways(); }
  uint64_t get_generation() const { return get_records().eviction_count() + 1; }
  const pb::GatewayRecords::Gateway* find_gateway(uint64_t reader_id) const;
  /// Forgets what was heard in an earlier term.
  void check_term();
  Progress& get_progress(uint64_t reader_id);
  /// True if every registered gateway has the current generation.
  bool is_generation_acknowledged();

  /// Leaves `update` as it is unless the gateway can become the primary now.
  void claim_primary(const pb::ReadDdlLogRequest& request, pb::UpdateGateways& update);

  void handle_tick();
  void evict_late_gateways(pb::UpdateGateways& update);
  void advance_fence(pb::UpdateGateways& update);
  void drop_abandoned_tables();
  void propose_update(const pb::UpdateGateways& update, CompletionCallback on_done);

  Environment& environment_;
  EventLoop& loop_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  MonotonicTime tick_time_;
  Term term_;
  std::map<uint64_t, Progress> progress_;
  uint64_t required_position_ = 0;
  bool is_tick_proposal_pending_ = false;
};

}  // namespace nyala
