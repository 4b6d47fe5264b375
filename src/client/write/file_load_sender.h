// Sends the entries of a load to the builds of their tablets, and keeps them until those have
// applied. docs/internals/loads.md describes the protocol.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "client/routing/router.h"
#include "client/snapshot/cluster_clock.h"
#include "client/write.h"
#include "client/write/bulk_entry.h"
#include "client/write/send_window.h"
#include "protocol/load_protocol.h"

namespace nyala::client_internal {

struct Context;

/// After a failure it waits for the tablet's calls, and sends its entries again a few times. If
/// that cannot help, it gives them back in order, and takes none for some seconds. Destruction ends
/// the calls, and the builds that have not started then omit the entries. Thread ownership: the
/// event loop.
class FileLoadSender {
 public:
  /// None runs inside a call of this object.
  struct Callbacks {
    std::function<void(uint32_t row_count, Timestamp commit_timestamp)> on_applied;
    /// The entry must be sent as an ordinary write, with its sequence number if it has one.
    std::function<void(uint32_t tablet_index, BulkEntry entry)> on_returned;
  };

  /// The indexes of tablets refer to `routes`. The references must outlive this object.
  FileLoadSender(Context& context, WriteSession& session, RoutesHandle routes,
                 size_t max_held_bytes, Callbacks callbacks);

  bool accepts_entries(uint32_t tablet_index) const;
  bool has_entries(uint32_t tablet_index) const { return !tablets_[tablet_index].entries.empty(); }
  /// Requires accepts_entries, and that `schema_version` is one under which the entry is valid.
  void add_entry(uint32_t tablet_index, BulkEntry entry, uint32_t schema_version);
  /// While set, the tablet's entries wait, because earlier ordinary writes are unfinished.
  void set_blocked(uint32_t tablet_index, bool is_blocked);
  /// Asks the builders not to wait for more rows, until the next add_entry of each tablet.
  void flush_entries();

  bool is_idle() const { return entry_count_ == 0; }
  /// False while the compressed entries exceed `max_held_bytes`.
  bool has_capacity() const { return held_bytes_ < max_held_bytes_; }
  /// Returns BulkEntry::charged_bytes of the entries that are being compressed.
  size_t get_uncompressed_bytes() const { return uncompressed_bytes_; }

 private:
  /// A builder answers at once while it has memory, so this is the queue on the links.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(15);

  struct HeldEntry {
    /// Its operations are empty while they are being compressed.
    BulkEntry entry;
    uint32_t schema_version = 0;
    /// Set once a builder has accepted the last attempt.
    BuildId build_id;
  };

  /// A build with entries of this client, whose result is pending.
  struct AwaitedBuild {
    uint32_t tablet_index = 0;
    BuildId id;
    RemoteServer* server = nullptr;
    /// Until a seal is requested.
    size_t open_bytes = 0;
    bool has_requested_seal = false;
  };

  struct TabletState {
    /// In order. The first `sent_count` are in calls or builds, or have failed there.
    std::deque<std::shared_ptr<HeldEntry>> entries;
    size_t sent_count = 0;
    /// The builder. It changes only while no entry is sent.
    RemoteServer* server = nullptr;
    /// Set from a redirect until then.
    RemoteServer* next_server = nullptr;
    MonotonicTime renewal_time;
    size_t row_call_count = 0;
    std::vector<std::list<AwaitedBuild>::iterator> builds;
    bool is_queued = false;
    bool is_blocked = false;
    bool is_flushing = false;
    /// These two are set from a failure until the entries are sent again or given back.
    bool has_failed = false;
    bool must_return_entries = false;
    /// The redirects, the other failures and the returns since a build last applied.
    uint32_t redirect_count = 0;
    uint32_t resend_count = 0;
    uint32_t return_count = 0;
    MonotonicTime resume_time;
  };

  struct ServerState {
    explicit ServerState(const EventLoop& loop) : clock(loop) {}

    ClusterClock clock;
    /// The tablets with is_queued.
    std::deque<uint32_t> tablet_indexes;
    /// For the entries that it has not accepted yet.
    SendWindow window{kMaxQueueDelay};
    size_t call_count = 0;
    bool is_probing = false;
    MonotonicTime last_response_time;
  };

  /// Spreads the tablets evenly, and in the same way as every client with the same routes.
  void choose_builders();
  void finish_compression(uint32_t tablet_index, HeldEntry& held, std::string compressed);
  ServerState& get_state(const RemoteServer& server);
  bool can_send_entry(const TabletState& tablet) const;
  /// Takes the tablet's next step, whatever has changed.
  void advance_tablet(uint32_t tablet_index);
  void send_entries(RemoteServer& server);
  void send_entry(uint32_t tablet_index, RemoteServer& server, Timestamp first_attempt);
  /// `on_response` gets a failure of the call as an error.
  void send_call(RemoteServer& server, RpcMethod method, const std::string& request,
                 std::move_only_function<void(Result<LoadResponse>)> on_response);
  /// Fetches the server's clock. Without a response in time, all its calls fail.
  void probe_server(RemoteServer& server);
  void check_servers();
  /// Keeps the sent entries within their retry window, however long their builds wait.
  void renew_builds(TabletState& tablet);
  void add_to_build(uint32_t tablet_index, RemoteServer& server, HeldEntry& held, BuildId build_id);
  void finish_build(std::list<AwaitedBuild>::iterator build, const Result<LoadResponse>& response);
  void request_seal(AwaitedBuild& build);
  /// Returns true if the failure leaves the outcome unknown.
  bool record_failure(uint32_t tablet_index, const Result<LoadResponse>& response);
  /// Returns false unless `response` names another builder that the tablet may follow.
  bool record_redirect(uint32_t tablet_index, const Result<LoadResponse>& response);
  void recover_tablet(uint32_t tablet_index);
  void remove_entry(const HeldEntry& held);

  Context& context_;
  WriteSession& session_;
  const RoutesHandle routes_;
  const size_t max_held_bytes_;
  const Callbacks callbacks_;
  std::vector<TabletState> tablets_;
  /// By RemoteServer::index.
  std::map<size_t, ServerState> servers_;
  /// From the oldest to the newest, each.
  std::list<AwaitedBuild> open_builds_;
  std::list<AwaitedBuild> sealed_builds_;
  size_t entry_count_ = 0;
  size_t uncompressed_bytes_ = 0;
  size_t held_bytes_ = 0;
  /// The sum of AwaitedBuild::open_bytes.
  size_t open_bytes_ = 0;
  Timer check_timer_;
  /// Its calls are long and large, so they neither delay other calls nor look like a silent server.
  RpcClient rpc_client_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
