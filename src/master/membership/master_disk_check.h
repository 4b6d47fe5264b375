// Decides whether a starting master may vote with the disk that it has.
//
// A majority of the masters is not enough as witnesses: the one master that saw this one's last
// acknowledgement may be the one that is down. So the tablet servers remember the masters' WAL
// positions too, and present them in the requests with which they search for a leader. Nor are all
// masters enough if a majority has no proof of its disks: it may have been restored. The
// timestamp tablet has logged the positions of every acknowledged change, so the check then needs a
// majority of its voters with verified replicas, or all of them. Until that tablet exists, it needs
// every tablet server.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "master/catalog/catalog.h"
#include "protocol/master_client.h"
#include "server/server_core.h"

namespace nyala {

/// Thread ownership: the event loop.
class MasterDiskCheck {
 public:
  enum class CheckResult : uint8_t {
    kPending,
    kAccepted,
    kStale,
    /// Most other masters belong to another cluster.
    kForeign,
  };

  /// `on_progress` runs whenever the verdict may have changed, and may destroy the check. A check
  /// answers heartbeats and registrations until their handlers are replaced. `core` must outlive
  /// it.
  MasterDiskCheck(ServerCore& core, std::vector<Address> master_addresses,
                  std::function<void()> on_progress);
  ~MasterDiskCheck();

  CheckResult get_check_result() const;
  /// Names the witnesses that a pending check needs, or is empty while it has only just begun.
  std::string describe_wait() const;
  /// The cluster of the other masters, or 0 if none of those that answered has joined one.
  ClusterId get_cluster_id() const { return poll_->get_cluster_id(); }
  bool has_master_with_data() const { return poll_->has_witness_with_data(); }
  bool have_all_masters_accepted() const;
  /// True if the check is pending, and needs a tablet server that it has not heard.
  bool awaits_tablet_servers() const;
  /// Stops waiting for them, for `nyala trust-disk`.
  void excuse_tablet_servers();

 private:
  template <class Request, class Response>
  void listen_to_tablet_servers(ProtobufMethod<Request, Response> method);
  void observe_evidence(ServerId server_id, const pb::MasterEvidence& evidence);
  /// Repeats itself, because another master may start after it has answered, and the tablet servers
  /// then go there.
  void poll_masters();
  /// on_progress runs when it fires.
  void start_evidence_timer(Duration delay);
  std::string describe_missing_witnesses() const;
  size_t count_masters() const;
  bool may_majority_be_old() const;
  bool has_heard_all_tablet_servers() const;
  bool has_master_quorum() const;
  bool has_tablet_server_evidence() const;

  ServerCore& core_;
  const std::function<void()> on_progress_;
  const pb::DiskStateReport claim_;
  const std::vector<Address> other_master_addresses_;
  /// Always present.
  std::optional<WitnessPoll> poll_;
  TimerId poll_timer_;
  /// Empty once enough of them have reported.
  std::map<ServerId, Address> unreported_tablet_servers_;
  std::set<ServerId> verified_voter_ids_;
  /// Lets the RPC handlers outlive this object.
  const std::shared_ptr<MasterDiskCheck*> self_;
  TimerId evidence_timer_;
  bool has_heard_tablet_server_ = false;
  bool is_rejected_by_tablet_server_ = false;
};

/// Has `detector` save the tablet servers that the next check needs, since the catalog is not open
/// during that.
void store_master_witnesses(const Catalog& catalog, StaleDiskDetector& detector);

/// Returns the number of voters in the last configuration that the replica knows to be committed,
/// or 0 if there is no replica.
size_t count_known_voters(ReplicaHost& host);

}  // namespace nyala
