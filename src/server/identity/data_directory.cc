#include "server/identity/data_directory.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>

#include "common/version_gate.h"
#include "io/disk_isolation.h"
#include "io/file/reserved_metadata_file.h"
#include "io/rpc.h"
#include "replication/log/wal_records.h"
#include "server/server.h"

namespace nyala {
namespace {

/// The format of an identity without min_version, which release 0.4.0 can open.
constexpr uint32_t kBaseIdentityFormatVersion = 2;
constexpr std::string_view kReplicasPrefix = "replicas-";
constexpr const char* kClusterFileName = "/nyala-cluster";
constexpr uint32_t kClusterFileVersion = 1;

/// Removes the files of release 0.4.0 that the timestamp tablet replaces, with their reserve files.
/// Those of "gateway-fence" become the file "fence", which a full disk could not allocate.
Result<void> remove_obsolete_files(FileSystem& file_system, const std::string& directory) {
  constexpr std::string_view kObsoleteNames[] = {"gateway-fence", "tablet-servers",
                                                 "witnessed-time"};
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (!std::ranges::contains(kObsoleteNames, name.substr(0, name.find('.')))) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    const std::string new_name = name.substr(name.find('-') + 1);
    const bool is_reused = new_name.starts_with("fence") && !std::ranges::contains(names, new_name);
    RETURN_IF_ERROR(is_reused
                        ? file_system.rename_file(path, fmt::format("{}/{}", directory, new_name))
                        : file_system.remove_path(path));
  }
  return {};
}

uint64_t draw_nonzero_id(Random& random) { return random.draw_below(Random::max()) + 1; }

std::string normalize_path(const std::string& path) {
  return (std::filesystem::absolute(path) / "").lexically_normal();
}

std::string make_replicas_name(uint64_t server_id) {
  return fmt::format("{}{}", kReplicasPrefix, format_hex_id(server_id));
}

/// Returns 0 unless `name` is exactly a result of make_replicas_name.
ServerId parse_replicas_name(std::string_view name) {
  ServerId server_id;
  const bool is_valid =
      name.starts_with(kReplicasPrefix) &&
      absl::SimpleHexAtoi(name.substr(kReplicasPrefix.size()), &server_id.value) &&
      name == make_replicas_name(server_id.value);
  return is_valid ? server_id : ServerId{};
}

/// Returns the replicas directories in `path` that contain none of `used_paths`.
Result<std::vector<std::string>> list_suspect_paths(FileSystem& file_system,
                                                    const std::string& path,
                                                    const std::vector<std::string>& used_paths) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(path));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    std::string entry_path = fmt::format("{}/{}", path, name);
    const auto is_within_entry = [&](const std::string& used_path) {
      return is_path_within(normalize_path(used_path), normalize_path(entry_path));
    };
    if (parse_replicas_name(name) && std::ranges::none_of(used_paths, is_within_entry))
      paths.push_back(std::move(entry_path));
  }
  return paths;
}

Result<void> remove_suspect_paths(FileSystem& file_system, const std::string& path,
                                  const std::vector<std::string>& used_paths) {
  ASSIGN_OR_RETURN(const auto paths, list_suspect_paths(file_system, path, used_paths));
  for (const std::string& suspect_path : paths) {
    RETURN_IF_ERROR(file_system.remove_path(suspect_path));
    spdlog::info("removed suspect data: path={}", suspect_path);
  }
  return {};
}

/// Returns 0 if the file is absent or unreadable.
uint64_t read_disk_cluster_id(FileSystem& file_system, const std::string& path) {
  const auto contents =
      read_metadata_file(file_system, path + kClusterFileName, kClusterFileVersion);
  return contents ? ByteReader(*contents).read_fixed<uint64_t>() : 0;
}

}  // namespace

std::string format_hex_id(uint64_t id) { return fmt::format("{:016x}", id); }

Result<DataDirectory> DataDirectory::open_directory(Environment& environment, std::string path,
                                                    pb::ServerIdentity::Role role) {
  FileSystem& file_system = environment.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(path));
  RETURN_IF_ERROR(file_system.lock_directory(path));
  DataDirectory directory(environment, std::move(path));
  RETURN_IF_ERROR(directory.load_identity(role));
  // An incarnation that was never accepted is claimed again, so that repeated starts without
  // witnesses cannot raise an old disk's incarnation above the one that the witnesses know.
  if (!directory.identity_.token() || directory.identity_.is_incarnation_accepted()) {
    RETURN_IF_ERROR(directory.begin_incarnation());
  } else {
    // The last process may have ended before its token was durable. If witnesses learned a token
    // that a power loss then removed, they would reject the next one.
    RETURN_IF_ERROR(directory.save_identity());
  }
  ASSIGN_OR_RETURN(const auto suspect_paths,
                   list_suspect_paths(file_system, directory.path_, directory.list_used_paths()));
  directory.has_suspect_data_ = !suspect_paths.empty();
  return directory;
}

Result<void> DataDirectory::add_disks(const std::vector<std::string>& paths) {
  FileSystem& file_system = environment_->get_file_system();
  for (const std::string& path : paths) {
    const bool is_data_directory = normalize_path(path) == normalize_path(path_);
    disk_paths_.push_back(is_data_directory ? path_ : path);
    if (is_data_directory) continue;
    if (!is_path_within(path_, path)) isolate_disk(file_system, path);
    if (const Result<void> locked = file_system.lock_directory(path); !locked) {
      const ErrorCode code = locked.error().code;
      if (code == ErrorCode::kResourceExhausted) return std::unexpected(locked.error());
      if (code != ErrorCode::kAlreadyExists) continue;
      return make_error(
          code, "--replica-directories: {} is named twice, or in use by another process", path);
    }
    if (file_system.open_file(path + "/identity", OpenMode::kRead)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--replica-directories: {} is the data directory of another server", path);
    }
    locked_paths_.push_back(path);
    const auto suspect_paths = list_suspect_paths(file_system, path, list_used_paths());
    has_suspect_data_ |= suspect_paths && !suspect_paths->empty();
  }
  return {};
}

Result<void> DataDirectory::load_identity(pb::ServerIdentity::Role role) {
  const VersionRange supported = get_supported_versions();
  Result<pb::ServerIdentity> stored =
      read_reserved_metadata_file(environment_->get_file_system(), path_ + "/identity",
                                  supported.newest)
          .and_then(parse_message<pb::ServerIdentity>);
  if (stored) {
    if (stored->role() != role) {
      return make_error(ErrorCode::kInvalidArgument,
                        "data directory belongs to another role: path={} expected={} actual={}",
                        path_, pb::ServerIdentity::Role_Name(role),
                        pb::ServerIdentity::Role_Name(stored->role()));
    }
    identity_ = *std::move(stored);
    if (identity_.cluster_id() == 0) return {};
    const uint32_t version = std::max<uint32_t>(identity_.min_version(), kFirstRollingVersion);
    if (version < supported.oldest) {
      return make_error(ErrorCode::kUnsupported,
                        "{} has cluster version {}, and this program supports {}: upgrade one "
                        "release at a time, and finalize each upgrade",
                        path_, version, supported);
    }
    identity_.set_min_version(version);
    return {};
  }
  if (stored.error().code == ErrorCode::kUnsupported) {
    return add_context(stored.error(), "a finalized upgrade cannot be rolled back");
  }
  if (stored.error().code == ErrorCode::kCorruption) {
    spdlog::error("replacing the damaged identity: {}", stored.error());
  } else if (stored.error().code != ErrorCode::kNotFound) {
    return add_context(stored.error(), "open data directory");
  }
  // The catalog may be the only one. If other masters exist, they reject the claim.
  ServerId server_id;
  if (role == pb::ServerIdentity::ROLE_MASTER) {
    ASSIGN_OR_RETURN(server_id, find_catalog_owner());
  }
  is_identity_new_ = !server_id;
  if (server_id) identity_.set_min_version(supported.oldest);
  identity_.set_role(role);
  identity_.set_server_id(server_id ? server_id.value
                                    : draw_nonzero_id(environment_->get_random()));
  return {};
}

Result<ServerId> DataDirectory::find_catalog_owner() const {
  FileSystem& file_system = environment_->get_file_system();
  ASSIGN_OR_RETURN(const auto paths, list_suspect_paths(file_system, path_, {}));
  if (paths.size() != 1) return ServerId{};
  const ServerId server_id = parse_replicas_name(paths[0].substr(paths[0].rfind('/') + 1));
  const auto names = file_system.list_directory(paths[0] + "/replicas");
  if (!names && names.error().code == ErrorCode::kNotFound) return ServerId{};
  RETURN_IF_ERROR(names);
  const auto is_catalog = [](const std::string& name) {
    const auto ids = parse_directory_name(name);
    return ids && ids->first == kCatalogTabletId;
  };
  return std::ranges::any_of(*names, is_catalog) ? server_id : ServerId{};
}

VersionRange DataDirectory::get_supported_versions() const {
  return environment_->get_version_gate().get_program().supported_versions;
}

ClusterVersion DataDirectory::get_min_version() const {
  return std::max(static_cast<ClusterVersion>(identity_.min_version()),
                  get_supported_versions().oldest);
}

std::string DataDirectory::make_replicas_path(const std::string& parent) const {
  return fmt::format("{}/{}", parent, make_replicas_name(identity_.server_id()));
}

std::vector<std::string> DataDirectory::list_used_paths() const {
  std::vector<std::string> paths = list_disk_paths();
  paths.push_back(get_replicas_path());
  return paths;
}

std::vector<std::string> DataDirectory::list_disk_paths() const {
  std::vector<std::string> paths = disk_paths_;
  for (std::string& path : paths) path = make_replicas_path(path);
  return paths;
}

Result<void> DataDirectory::begin_incarnation() {
  identity_.set_incarnation(identity_.incarnation() + 1);
  identity_.set_token(draw_nonzero_id(environment_->get_random()));
  identity_.set_is_incarnation_accepted(false);
  return save_identity();
}

Result<void> DataDirectory::accept_incarnation(ClusterId cluster_id) {
  if (cluster_id) identity_.set_cluster_id(cluster_id.value);
  identity_.set_is_incarnation_accepted(true);
  identity_.set_min_version(get_min_version());
  RETURN_IF_ERROR(save_identity());
  // The next start tries again.
  std::ignore = remove_obsolete_files(environment_->get_file_system(), path_);
  claim_disks();
  return {};
}

void DataDirectory::claim_disks() const {
  if (identity_.cluster_id() == 0) return;
  FileSystem& file_system = environment_->get_file_system();
  std::string contents;
  ByteWriter(contents).write_fixed<uint64_t>(identity_.cluster_id());
  for (const std::string& path : locked_paths_) {
    const uint64_t cluster_id = read_disk_cluster_id(file_system, path);
    if (cluster_id == identity_.cluster_id()) continue;
    const auto suspect_paths = list_suspect_paths(file_system, path, list_used_paths());
    if (!suspect_paths) continue;
    // Up to release 0.5.0, the data directory has no such file.
    if (suspect_paths->empty() || (path == path_ && cluster_id == 0)) {
      std::ignore =
          write_metadata_file(file_system, path + kClusterFileName, kClusterFileVersion, contents);
    } else {
      spdlog::warn("keeping data that may be of another cluster: path={}", suspect_paths->front());
    }
  }
}

Result<void> DataDirectory::update_identity(
    const std::function<void(pb::ServerIdentity&)>& update) {
  update(identity_);
  return save_identity();
}

Result<void> DataDirectory::replace_identity() {
  is_identity_new_ = true;
  identity_.set_predecessor_id(identity_.server_id());
  identity_.set_server_id(draw_nonzero_id(environment_->get_random()));
  identity_.set_incarnation(0);
  identity_.clear_verification_horizon();
  identity_.clear_lost_write_horizon();
  identity_.clear_has_lost_writes();
  identity_.clear_disk_generation();
  identity_.clear_is_recovery_pending();
  has_suspect_data_ = true;
  return begin_incarnation();
}

Result<void> DataDirectory::save_identity() const {
  return write_reserved_metadata_file(environment_->get_file_system(), path_ + "/identity",
                                      std::max(identity_.min_version(), kBaseIdentityFormatVersion),
                                      identity_.SerializeAsString());
}

void DataDirectory::remove_suspect_data() {
  if (!std::exchange(has_suspect_data_, false)) return;
  for (const std::string& path : locked_paths_) {
    environment_->get_executor().submit_task(
        TaskPriority::kMaintenance,
        [&file_system = environment_->get_file_system(), path, used_paths = list_used_paths(),
         is_data_directory = path == path_, cluster_id = identity_.cluster_id()] {
          // A full disk may have had no space for the data directory's file.
          const uint64_t disk_cluster_id = read_disk_cluster_id(file_system, path);
          if (disk_cluster_id != cluster_id && (!is_data_directory || disk_cluster_id != 0)) return;
          if (auto removed = remove_suspect_paths(file_system, path, used_paths); !removed) {
            spdlog::warn("cannot remove suspect data: {}", removed.error());
          }
        });
  }
}

}  // namespace nyala
