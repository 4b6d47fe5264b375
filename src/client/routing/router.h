// Maps keys to tablets and tablets to servers, and keeps both current.
//
// Leaders are found from the servers' hints and by trying replicas in turn. The master is asked
// only in the background, so routing continues while it is down. A tablet that has left all of its
// known replicas is then searched for on the other servers.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/operation.h"
#include "client/routing/server_pool.h"
#include "client/routing/tablet_list.h"
#include "client/table.h"
#include "protocol/master_client.h"

namespace nyala::pb {
class GetTableRequest;
}

namespace nyala::client_internal {

struct RemoteTable;

/// The timeout of a request for routes whose operation also succeeds while the masters are down.
inline constexpr Duration kOptionalFetchTimeout = std::chrono::seconds(2);

struct RemoteTablet : std::enable_shared_from_this<RemoteTablet> {
  /// True if the successors have its rows and its retry records.
  bool is_split() const {
    return !successors.empty() && successors.front()->origin_id == origin_id;
  }
  /// Follows the successors for as long as there is only one.
  RemoteTablet& find_chain_end() {
    return successors.size() == 1 ? successors.front()->find_chain_end() : *this;
  }
  bool is_empty_at(Timestamp snapshot) const {
    return creation_timestamp && snapshot <= creation_timestamp;
  }

  TabletId id;
  /// See TabletRoute.
  TabletId origin_id;
  Subbucket subbucket;
  /// The ID of the first tablet that this client knew for the partition.
  TabletId tablet_chain_id;
  /// The tablets that have replaced this one in a split or a truncation, and together have exactly
  /// its keys, in the order of their hashes.
  std::vector<std::shared_ptr<RemoteTablet>> successors;
  Timestamp creation_timestamp;
  bool has_removed_producers = false;
  RemoteTable* table = nullptr;
  /// The best guess. Always one of `replicas`.
  RemoteServer* leader = nullptr;
  absl::InlinedVector<RemoteServer*, 4> replicas;
  /// The table was dropped, the tablet was split, or the table's newest version lacks it.
  bool is_deleted = false;
  uint32_t next_candidate_index = 0;
  MonotonicTime next_probe_time;
  MonotonicTime next_search_time;
  /// Until then, writes do not share a request with those of healthy tablets.
  MonotonicTime isolation_end_time;
};

/// One version of a table. Only the tablets' contents change.
struct TableRoutes {
  /// Returns the index of the tablet that holds the well-formed `key`, if a range covers it.
  std::optional<uint32_t> find_tablet(std::string_view key) const;
  /// Returns the index of the tablet that holds `offset`, among those with the bucket and the range
  /// of the tablet at `root_index`, which must be the first of them.
  uint32_t find_subbucket(uint32_t root_index, uint32_t offset) const;

  TableHandle table;
  std::vector<Type> key_types;
  /// Parallel to table->tablets.
  std::vector<std::shared_ptr<RemoteTablet>> tablets;
  /// The tablets of bucket N are [bucket_offsets[N], bucket_offsets[N + 1]).
  std::vector<uint32_t> bucket_offsets;
  /// Parallel to `tablets`, and contiguous for the search.
  struct HashInterval {
    /// The first tablet with the same bucket and range, and the one after the last.
    uint32_t root_index = 0;
    uint32_t end_index = 0;
    uint32_t first_offset = 0;
  };
  std::vector<HashInterval> intervals;
  /// The same as `tablets`.
  TabletList tablet_list;
};

using RoutesHandle = std::shared_ptr<const TableRoutes>;

struct RemoteTable {
  const Schema& get_schema() const { return routes->table->schema; }
  bool needs_expansion() const { return routes->table->is_small && !has_requested_expansion; }

  /// The newest known version.
  RoutesHandle routes;
  bool is_dropped = false;
  /// `routes` has a tablet whose split a server has reported.
  bool has_split_tablet = false;
  bool is_refreshing = false;
  std::optional<MonotonicTime> last_refresh_time;
  /// The start of the first refresh since the last one that succeeded.
  std::optional<MonotonicTime> unanswered_refresh_time;
  bool has_requested_expansion = false;
  /// These two are for Router::record_written_bytes.
  size_t written_bytes = 0;
  MonotonicTime write_interval_end_time;
};

/// Tablets, with the routes that keep them alive.
struct TabletSet {
  std::vector<RoutesHandle> owners;
  std::vector<RemoteTablet*> tablets;
};

/// Returns the error of a request to a tablet with is_deleted.
Error make_deletion_error(const RemoteTablet& tablet);

class Router {
 public:
  Router(Scheduler& scheduler, ServerPool& servers, MasterClient& master)
      : scheduler_(scheduler), servers_(servers), master_(master) {
    servers.set_silence_handler(std::bind_front(&Router::handle_silence, this));
  }

  void set_cluster_pin(std::shared_ptr<ClusterPin> pin) { cluster_pin_ = std::move(pin); }
  /// Rejects a table of another cluster. Pins a client without a cluster to that of `table`.
  Result<void> check_cluster(const Table& table);

  /// Returns the routes of `table`, or of a newer version that is already known.
  const RoutesHandle& resolve_table(const TableHandle& table);
  /// Like resolve_table, but the result also has each split that `table` has.
  const RoutesHandle& adopt_splits(const TableHandle& table);
  /// Adds the successors of `tablet`, if `failure` names them.
  void observe_split(RemoteTablet& tablet, const TabletError& failure);
  /// Increases whenever a tablet gets several successors.
  uint64_t get_division_count() const { return division_count_; }
  /// Increases whenever a tablet gets several successors, or is removed without one.
  uint64_t get_replacement_count() const { return division_count_ + removal_count_; }
  /// Asks the master, and adopts its routes. A request by name waits at most 5 s for a range drop.
  void fetch_table(const pb::GetTableRequest& request, Duration timeout,
                   Callback<TableHandle> on_result);
  /// Fetches `tables`, which must not be empty, in parallel. The result is one of their errors.
  /// A dropped table is no error, and is marked is_dropped.
  void fetch_tables(std::span<const TableHandle> tables, Duration timeout, Callback<void> on_done);
  /// Has the masters split the small ones of the resolved `tables`, and runs `on_done` with the new
  /// routes or after about `timeout`. Returns false, without running it, if no table needs that.
  bool expand_tables(std::vector<TableHandle> tables, Duration timeout, Task on_done);
  /// Expands a small table in the background once this client writes much to it.
  void record_written_bytes(RemoteTable& table, size_t size_bytes);
  /// Adds the timestamp voters that the masters name to the server pool, in the background.
  void discover_servers();
  /// Fetches the table in the background, unless that was done within `min_interval`.
  void refresh_table(RemoteTable& table, Duration min_interval);
  TableHandle get_current_routes(const TableHandle& table);

  /// Learns from a transient failure of `tablet` on `server`. The request has been failing for
  /// `failure_duration`.
  void handle_failure(RemoteTablet& tablet, RemoteServer& server, const TabletError& failure,
                      Duration failure_duration);
  /// Asks the other replicas whether they have replaced the unresponsive leader. Rate-limited and
  /// batched.
  void probe_leader(RemoteTablet& tablet);
  /// True if `server` is silent and another replica leads `tablet`, so that its requests must move.
  /// The scheduler's tickers run whenever that may have become true.
  bool is_bypassed(const RemoteTablet& tablet, const RemoteServer& server) const {
    return tablet.leader != &server && servers_.is_silent(server);
  }
  /// Requires distinct `addresses`, whose servers then also relay for each other.
  void assign_replicas(RemoteTablet& tablet, const std::vector<Address>& addresses);
  void set_leader(RemoteTablet& tablet, RemoteServer& server);
  /// Follows the hint of a replica that has served a read, and refreshes the routes if they lack
  /// it.
  void observe_leader(RemoteTablet& tablet, const Address& leader_address);

 private:
  using TabletMap = std::map<TabletId, std::shared_ptr<RemoteTablet>>;

  /// After `range_drop_deadline`, it accepts GetTableResponse.before_range_drop.
  void poll_table(const pb::GetTableRequest& request, Duration timeout,
                  MonotonicTime range_drop_deadline, Callback<TableHandle> on_result);
  void install_routes(RemoteTable& remote_table, TableHandle table);
  void follow_hint(RemoteTablet& tablet, RemoteServer& leader);
  void rotate_leader(RemoteTablet& tablet);
  /// Probes every known server, if the masters do not answer. Rate-limited and batched.
  void search_tablet(RemoteTablet& tablet);
  void schedule_probes();
  void send_probes();
  void send_probe(RemoteServer& server, TabletMap tablets);
  void handle_probe_response(RemoteServer& server, const TabletMap& tablets,
                             const Result<SharedBytes>& bytes);
  /// Asks the followers to take over all known tablets that `leader` leads.
  void handle_silence(RemoteServer& leader);
  void request_takeover(RemoteServer& leader, RemoteServer& follower,
                        std::vector<std::shared_ptr<RemoteTablet>> tablets);

  Scheduler& scheduler_;
  ServerPool& servers_;
  MasterClient& master_;
  std::shared_ptr<ClusterPin> cluster_pin_;
  /// The handles that check_cluster rejects, which must not replace the routes of a table here.
  std::map<std::pair<ClusterId, TableId>, RemoteTable> foreign_tables_;
  std::map<TableId, RemoteTable> tables_;
  uint64_t division_count_ = 0;
  uint64_t removal_count_ = 0;
  std::vector<std::shared_ptr<RemoteTablet>> tablets_to_probe_;
  TabletMap tablets_to_search_;
  /// The RemoteServer::index of the leader and of the follower of each unanswered request.
  std::set<std::pair<size_t, size_t>> pending_takeovers_;
  MonotonicTime next_discovery_time_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
