// A server's data directory and the identity that it stores.
//
//   identity          pb::ServerIdentity
//   witness           pb::WitnessState
//   nyala-cluster     the ID of the cluster that has used the directory
//   replicas-<ID>/    the ReplicaHost of the server with that hexadecimal ID
//
// Each of ServerOptions::replica_directories has a replicas-<ID>/ too, without a WAL.
// A replicas directory with another ID than the identity's is suspect data: it belongs to an
// identity that was given up, and is never read.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/cluster_version.h"
#include "io/environment.h"
#include "server/server.pb.h"

namespace nyala {

/// Thread ownership: the event loop. Methods that change the identity block until it is durable.
class DataDirectory {
 public:
  /// Creates and locks `path`, and begins an incarnation. An absent or damaged identity is replaced
  /// by a new one, but a master keeps the ID of its only replicas directory. Errors: kAlreadyExists
  /// if another process uses `path`, kUnsupported for a version that this program lacks,
  /// kInvalidArgument for the directory of another role.
  static Result<DataDirectory> open_directory(Environment& environment, std::string path,
                                              pb::ServerIdentity::Role role);

  /// Locks ServerOptions::replica_directories, except those whose disks have failed. Errors:
  /// kAlreadyExists if one is in use or is named twice, kInvalidArgument if one has an identity,
  /// kResourceExhausted.
  Result<void> add_disks(const std::vector<std::string>& paths);

  const pb::ServerIdentity& get_identity() const { return identity_; }
  const std::string& get_path() const { return path_; }
  std::string get_replicas_path() const { return make_replicas_path(path_); }
  /// Returns the replicas directory on each disk of add_disks.
  std::vector<std::string> list_disk_paths() const;
  /// See pb::ServerIdentity. A new directory has the oldest version that this program supports.
  ClusterVersion get_min_version() const;

  /// Records that the witnesses have accepted the incarnation. `cluster_id` may be 0 if unknown.
  Result<void> accept_incarnation(ClusterId cluster_id);
  /// True if this process has drawn the server ID, so that no other state of the disk exists.
  bool is_identity_new() const { return is_identity_new_; }
  bool has_suspect_data() const { return has_suspect_data_; }
  /// For the fields that DiskVerifier maintains.
  Result<void> update_identity(const std::function<void(pb::ServerIdentity&)>& update);
  /// Takes a new server ID in the same cluster, which makes the current replicas suspect data.
  Result<void> replace_identity();
  /// Removes the suspect data on the executor.
  void remove_suspect_data();

 private:
  DataDirectory(Environment& environment, std::string path)
      : environment_(&environment), path_(std::move(path)) {}

  std::string make_replicas_path(const std::string& parent) const;
  /// Returns the replicas directories of the current identity.
  std::vector<std::string> list_used_paths() const;
  VersionRange get_supported_versions() const;
  Result<void> load_identity(pb::ServerIdentity::Role role);
  /// Returns the ID of the replicas directory if there is only one and it has a catalog, or 0.
  Result<ServerId> find_catalog_owner() const;
  /// Stores the cluster ID in each locked directory without suspect data. That of another cluster
  /// is never removed.
  void claim_disks() const;
  Result<void> begin_incarnation();
  Result<void> save_identity() const;

  Environment* environment_;
  std::string path_;
  std::vector<std::string> disk_paths_;
  /// path_ and the disks that are locked. Another process may use the rest.
  std::vector<std::string> locked_paths_{path_};
  pb::ServerIdentity identity_;
  bool has_suspect_data_ = false;
  bool is_identity_new_ = false;
};

/// Returns the 16 hexadecimal digits by which logs and tools name a server or a cluster.
std::string format_hex_id(uint64_t id);

}  // namespace nyala
