// Moves replicas between the disks of a host.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "replication/copy/copy_directory.h"
#include "replication/hosted_replica.h"

namespace nyala {

struct ReplicaSize {
  size_t disk_index = 0;
  uint64_t size_bytes = 0;
};

struct DiskMove {
  size_t replica_index = 0;
  size_t target_disk_index = 0;

  bool operator==(const DiskMove&) const = default;
};

/// Returns a move from a disk that is nearly full or accepts no replicas, if another disk has ample
/// space. The target of a replica keeps more free space than its source gets, so it never returns.
std::optional<DiskMove> choose_disk_move(std::span<const ReplicaDisks::Disk> disks,
                                         std::span<const ReplicaSize> replicas);

/// Copies a checkpoint of one replica at a time, within the limit on copy traffic. The replica runs
/// meanwhile, keeps its log, and then replays that on the new files. A restart abandons the move.
/// Thread ownership: the event loop.
class DiskBalancer {
 public:
  explicit DiskBalancer(HostContext& context) : context_(context) {}

  /// Starts a move if one is due and none is in progress.
  void poll_replicas(std::span<HostedReplica* const> replicas);

 private:
  struct Move {
    HostedReplica& replica;
    HostedReplica::LogPin log_pin;
    DirectoryName name;
    Checkpoint checkpoint;
    std::optional<CopyDirectory> directory;
    /// What is yet to be copied, starting with the last element.
    std::vector<FileRange> ranges;
  };

  void create_directory(Result<ReplicaCheckpoint> checkpoint);
  void copy_chunk();
  void install_checkpoint();
  void finish_move(const Result<void>& result);

  HostContext& context_;
  std::optional<Move> move_;
  MonotonicTime next_move_time_;
};

}  // namespace nyala
