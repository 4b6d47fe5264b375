// What a hosted replica needs from the host that runs it.
#pragma once

#include "replication/copy/copy_target.h"
#include "replication/log/log_applier.h"

namespace nyala {

/// The state of the host that concerns a replica. Thread ownership: the event loop.
class ReplicaOwner {
 public:
  virtual bool is_disk_full() const = 0;
  /// True once the host is shutting down, when its replicas no longer campaign.
  virtual bool is_resigning() const = 0;
  virtual bool is_tablet_retired(TabletId tablet_id) const = 0;
  /// Of the groups that this server led at the last tick, the number in which `server_id` votes.
  virtual uint32_t get_followed_group_count(ServerId server_id) const = 0;
  /// The sum of RaftLog::get_cached_bytes over the replicas, as each last reported it.
  virtual size_t get_cached_bytes() const = 0;
  virtual void update_cached_bytes(size_t previous_bytes, size_t current_bytes) = 0;
  /// The set of peers may have changed.
  virtual void handle_configuration_change() = 0;
  virtual void record_election() = 0;
  virtual void record_failure() = 0;

 protected:
  ~ReplicaOwner() = default;
};

/// The constructor arguments that all replicas of a host have in common, and that outlive them.
struct ReplicaDependencies {
  ReplicaOwner& owner;
  Environment& environment;
  const ReplicaHostOptions& options;
  StateMachineFactory& factory;
  WriteAheadLog& wal;
  ServerClock& clock;
  WorkScheduler& scheduler;
  PeerTransport& transport;
  ReplicaDirectories& directories;
  CopyTarget& copy_target;
  LogStore::SharedState& log_stores;
  LogApplier::SharedState& log_appliers;
};

}  // namespace nyala
