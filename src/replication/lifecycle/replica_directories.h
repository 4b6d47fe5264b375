// The directories that hold the replicas' data.
#pragma once

#include <string>

#include "io/resource_errors.h"
#include "replication/log/wal_records.h"

namespace nyala {

/// For creating, opening, copying and removing replicas: it must neither delay applies nor wait
/// behind compactions.
inline constexpr TaskPriority kReplicaFilePriority = TaskPriority::kLongScan;

/// Thread ownership: the event loop.
class ReplicaDirectories {
 public:
  ReplicaDirectories(Environment& environment, const std::string& host_directory)
      : environment_(environment), parent_path_(host_directory + "/replicas") {}

  const std::string& get_parent_path() const { return parent_path_; }
  std::string get_path(TabletId tablet_id, DirectoryId directory_id) const {
    return fmt::format("{}/{}", parent_path_, make_directory_name(tablet_id, directory_id));
  }
  DirectoryId draw_directory_id() { return {environment_.get_random().draw_uint64() | 1}; }

  /// Removes a directory that no record names, on the executor.
  void remove_directory(std::string_view name) {
    remove_path_in_background(environment_, kReplicaFilePriority,
                              fmt::format("{}/{}", parent_path_, name));
  }
  void remove_directory(TabletId tablet_id, DirectoryId directory_id) {
    remove_directory(make_directory_name(tablet_id, directory_id));
  }

 private:
  Environment& environment_;
  const std::string parent_path_;
};

}  // namespace nyala
