// Orders a tablet server's writes and reads by the timestamp tablet. docs/internals/timestamps.md
// has the argument.
#pragma once

#include "protocol/timestamp_fetcher.h"
#include "protocol/tserver_protocol.h"
#include "tserver/timestamp/timestamp_voter.h"

namespace nyala {

/// A timestamp is *issued* once a fetch has returned its tick or a later one. The callers keep two
/// invariants, by which every request is ordered after all responses that preceded it:
///
/// 1. A write is stamped above the result of a fetch that began after the write did (admit_write).
///    A latest snapshot is at or above such a result (fetch_snapshot).
/// 2. No response shows a commit or a snapshot whose timestamp is not issued (admit_read and
///    wait_until_issued).
///
/// A CompletionCallback may run inside the call. It gets kUnavailable if this server is fenced, or
/// if no fetch has succeeded for two seconds. Thread ownership: the event loop.
class TimestampSource {
 public:
  /// Registers the handlers of a voter and a proxy. The references must outlive this object.
  TimestampSource(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                  TimestampMembership& membership, ServerId server_id, Address local_address,
                  std::vector<Address> master_addresses);

  /// Takes a fetch for issued, unless it is stale or invalid. Requires a caller that may write: it
  /// could overwrite every row, so its claim needs no proof.
  bool adopt_client_fetch(const IssuedTimestamp& issued);
  /// After success, this server stamps above everything that was issued before the write began.
  /// `issued` is WriteRequest::issued. The wait also ends once `is_abandoned` returns true.
  void admit_write(const IssuedTimestamp& issued, std::function<bool()> is_abandoned,
                   CompletionCallback on_done);
  /// Call it for each request of kDeferredIssueWriteMethod.
  void hold_time() { voter_.hold_time(); }
  /// True if the client whose request had `issued` can have `timestamp` issued, which then takes
  /// the place of wait_until_issued.
  bool can_defer_issue(Timestamp timestamp, const IssuedTimestamp& issued) const;
  /// Fetches a timestamp above every commit and snapshot that any response showed before this call.
  /// `on_result` never runs inside this call.
  void fetch_snapshot(std::move_only_function<void(const Result<IssuedTimestamp>&)> on_result);
  /// After success, `timestamp` is issued, or the client has said so in `issued`. That claim
  /// affects only its own read. Further errors: kInvalidArgument for a timestamp far in the future,
  /// and kSnapshotNotConfirmed for one of a replaced timestamp tablet.
  void admit_read(Timestamp timestamp, const IssuedTimestamp& issued, CompletionCallback on_done);
  /// The part of admit_read that a peer's frame can invalidate. A read repeats it after each wait
  /// for log entries.
  Result<void> check_snapshot_fetch(const IssuedTimestamp& issued) const;
  /// The same for a chosen timestamp, which may be that of a latest snapshot without its fetch.
  Result<void> check_table_snapshot(TableId table_id, Timestamp snapshot) const;

  /// Begins a fetch that issues this server's time, and has the latest fence record.
  FetchNumber start_fetch();
  /// Fetches the fence record, and shows the voters that this server runs.
  void announce_process();
  /// Begins to issue `timestamp` if necessary, so that wait_until_issued ends sooner.
  void start_issuing(Timestamp timestamp);
  /// Also waits for a result of start_fetch, unless `fetch_number` is zero.
  void wait_until_issued(Timestamp timestamp, FetchNumber fetch_number, CompletionCallback on_done);

 private:
  TimestampFetcherOptions make_fetcher_options();
  void send_call(const Address& address, RpcMethod method, std::string_view request,
                 RpcCallback on_response);
  /// Returns the live Raft peers and the voters, each of which may reach more voters than this
  /// server.
  std::vector<Address> list_proxies() const;
  std::vector<Address> list_relays() const;
  /// Asks a former voter for the tablet that has replaced this server's. The other voters may still
  /// form a majority, so no fetch would fail.
  void ask_for_successor(const Address& address);
  void adopt_route_and_fence(const pb::FetchedTimestamp& result);
  void adopt_result(const pb::FetchedTimestamp& result);
  void handle_proxy_request(const SharedBytes& encoded, RpcResponder responder);
  /// True if this server has the timestamp tablet and the fence record of that fetch.
  bool is_up_to_date(const IssuedTimestamp& issued) const;
  /// The ticks of a replaced timestamp tablet do not count.
  bool is_issued(Timestamp timestamp) const {
    return timestamp <= get_max_issued_timestamp() &&
           issued_tick_ > membership_.get_adoption_timestamp();
  }
  Timestamp get_max_issued_timestamp() const { return issued_tick_ + (kTimestampsPerTick - 1); }
  /// Adds the timeout to `waiter`, and the check of the fence. `on_done` may be null.
  void wait_for_fetch(TimestampWaiter waiter, CompletionCallback on_done);

  EventLoop& loop_;
  RpcServer& rpc_server_;
  ReplicaHost& host_;
  TimestampMembership& membership_;
  const ServerId server_id_;
  const Address local_address_;
  const std::vector<Address> master_addresses_;
  prometheus::Counter& fetch_counter_;
  /// Its connections carry nothing else, so no log entry delays a fetch.
  RpcClient rpc_client_;
  TimestampVoter voter_;
  TimestampFetcher fetcher_;
  /// The greatest result of this server's fetches, and of those of adopt_client_fetch.
  Timestamp issued_tick_;
  FetchNumber finished_fetch_number_;
};

}  // namespace nyala
