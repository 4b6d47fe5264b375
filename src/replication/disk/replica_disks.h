// The disks of a host: which one has each replica directory, and which have failed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/disk_isolation.h"
#include "replication/log/wal_records.h"

namespace nyala {

/// For creating, opening, copying and removing replicas: it must neither delay applies nor wait
/// behind compactions.
inline constexpr TaskPriority kReplicaFilePriority = TaskPriority::kLongScan;

using DirectoryName = std::pair<TabletId, DirectoryId>;

/// No record says on which disk a directory is: a start lists them all. Terms, votes and logs are
/// only on the WAL's disk, so the loss of another disk breaks no promise to a group.
/// Thread ownership: the event loop.
class ReplicaDisks {
 public:
  /// The disk of ReplicaHostOptions::directory. It never counts as failed.
  static constexpr size_t kWalDiskIndex = 0;

  struct Disk {
    bool is_usable() const { return accepts_replicas && !failure && !is_suspended; }

    std::string host_directory;
    bool accepts_replicas = true;
    /// As of the last probe, less the copies that have started since. Not measured, like all of the
    /// following, without ReplicaHostOptions::disk_directories.
    uint64_t free_bytes = 0;
    std::optional<Error> failure;
    /// Since the last probe that succeeded.
    size_t failed_probe_count = 0;
    bool is_probe_pending = false;
    /// Null if the disk has the WAL.
    IsolatedDisk* isolation = nullptr;
    /// As of the last probe_disks.
    bool is_suspended = false;
  };

  struct Callbacks {
    /// Makes the replicas on a disk fail. Returns true if none uses its files any longer.
    std::function<bool(size_t disk_index, const Error&)> stop_replicas;
    /// True if a replica's record names the directory.
    std::function<bool(DirectoryName)> is_directory_used;
  };

  ReplicaDisks(Environment& environment, const ReplicaHostOptions& options);

  /// Returns the directories of replicas and of abandoned copies. Blocks, and writes nothing.
  Result<std::vector<DirectoryName>> scan_disks(Callbacks callbacks);
  /// Starts a test write on each disk, and stops the replicas of suspended ones. Call it about once
  /// a second.
  void probe_disks();

  const std::vector<Disk>& get_disks() const { return disks_; }
  bool has_several_disks() const { return disks_.size() > 1; }
  /// True if the errors of a directory may be due to the suspension of its disk.
  bool is_suspended(DirectoryName name) const;
  DiskReport get_report() const;
  /// Returns the free space of the fullest disk with replicas, or UINT64_MAX if that is unknown.
  uint64_t read_min_free_bytes() const;

  /// A directory that no disk has gets one too, because an empty state may need no files.
  size_t find_disk(DirectoryName name) const;
  std::string get_path(DirectoryName name) const;
  /// Returns the disk for a new state. Unless `linked_path` is empty, that is the disk of this
  /// result of get_path. Errors: kIoError if no disk is usable.
  Result<size_t> choose_creation_disk(DirectoryId directory_id, std::string_view linked_path) const;
  /// Errors: kDiskFull if a copy of `size_bytes` would nearly fill each usable disk.
  Result<size_t> reserve_copy_space(DirectoryId directory_id, uint64_t size_bytes);
  void assign_directory(DirectoryName name, size_t disk_index) { disk_indexes_[name] = disk_index; }
  /// Removes a directory that no record names, on the executor.
  void remove_directory(DirectoryName name);

 private:
  struct ProbeResult {
    uint64_t free_bytes = 0;
    /// Only of a disk that had failed.
    std::vector<std::string> names;
  };

  std::string make_path(size_t disk_index, DirectoryName name) const;
  std::vector<size_t> count_directories() const;
  /// Returns a usable disk with `min_free_bytes`, if there is one.
  std::optional<size_t> choose_disk(uint64_t min_free_bytes) const;
  Result<void> scan_disk(size_t disk_index);
  Result<void> add_scanned_directory(DirectoryName name, size_t disk_index);
  void poll_isolation(size_t disk_index);
  void submit_probe(size_t disk_index);
  /// Blocks.
  static Result<ProbeResult> run_probe(FileSystem& file_system, const Disk& disk, bool has_wal);
  void finish_probe(size_t disk_index, const Result<ProbeResult>& result);
  void restore_disk(size_t disk_index, const std::vector<std::string>& names);

  Environment& environment_;
  Callbacks callbacks_;
  std::vector<Disk> disks_;
  std::map<DirectoryName, size_t> disk_indexes_;
  std::optional<MonotonicTime> copy_rejection_time_;
};

}  // namespace nyala
