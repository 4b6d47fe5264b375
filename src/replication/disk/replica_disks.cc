#include "replication/disk/replica_disks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "io/resource_errors.h"

namespace nyala {
namespace {

constexpr size_t kMaxFailedProbeCount = 5;
/// A copy leaves this much free, and its own size again for merges.
constexpr uint64_t kMinFreeBytesAfterCopy = 256 << 20;
/// Above the time between two attempts of a copy.
constexpr Duration kCopyRejectionLifetime = std::chrono::seconds(30);

std::string get_parent_directory(const std::string& host_directory, bool is_system = false) {
  return host_directory + (is_system ? "/system-replicas" : "/replicas");
}

std::string get_root_directory(const ReplicaDisks::Disk& disk) {
  return disk.host_directory.substr(0, disk.host_directory.rfind('/'));
}

bool is_disk_failure(const Error& error) {
  return error.code != ErrorCode::kDiskFull && error.code != ErrorCode::kResourceExhausted;
}

Result<void> write_probe_file(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const auto file,
                   file_system.open_file(directory + "/nyala-probe", OpenMode::kCreate));
  RETURN_IF_ERROR(file->write_bytes(0, "\n"));
  return file->sync_data();
}

}  // namespace

ReplicaDisks::ReplicaDisks(Environment& environment, const ReplicaHostOptions& options)
    : environment_(environment), disks_{{options.directory, options.disk_directories.empty()}} {
  for (const std::string& directory : options.disk_directories) {
    if (directory == options.directory) {
      disks_[kWalDiskIndex].accepts_replicas = true;
    } else {
      Disk& disk = disks_.emplace_back(directory);
      if (const std::string root = get_root_directory(disk);
          !is_path_within(options.directory, root)) {
        disk.isolation = &isolate_disk(environment.get_file_system(), root);
      }
    }
  }
}

Result<std::vector<DirectoryName>> ReplicaDisks::scan_disks(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Result<void> scanned = scan_disk(index);
    if (scanned) continue;
    if (index == kWalDiskIndex || !is_disk_failure(scanned.error())) {
      return std::unexpected(scanned.error());
    }
    spdlog::error("starting without a disk: {}", scanned.error());
    disks_[index].failure = scanned.error();
  }
  return std::vector(std::from_range, disk_indexes_ | std::views::keys);
}

Result<void> ReplicaDisks::scan_disk(size_t disk_index) {
  FileSystem& file_system = environment_.get_file_system();
  Disk& disk = disks_[disk_index];
  if (has_several_disks()) {
    RETURN_IF_ERROR(file_system.list_directory(get_root_directory(disk)));
    ASSIGN_OR_RETURN(disk.free_bytes, file_system.get_free_bytes(get_root_directory(disk)));
  }
  for (const bool is_system : {false, true}) {
    const Result<std::vector<std::string>> names =
        file_system.list_directory(get_parent_directory(disk.host_directory, is_system));
    if (!names && names.error().code == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(names);
    for (const std::string& entry : *names) {
      const std::optional<DirectoryName> name = parse_directory_name(entry);
      if (name) RETURN_IF_ERROR(add_scanned_directory(*name, disk_index));
    }
  }
  return {};
}

Result<void> ReplicaDisks::add_scanned_directory(DirectoryName name, size_t disk_index) {
  const auto [entry, is_new] = disk_indexes_.try_emplace(name, disk_index);
  if (is_new) return {};
  // An attempt to open the replica while its disk was absent may have left an empty directory.
  ASSIGN_OR_RETURN(const auto files, environment_.get_file_system().list_directory(get_path(name)));
  if (files.empty()) std::swap(entry->second, disk_index);
  spdlog::warn("two disks have the same replica: used_path={} ignored_path={}", get_path(name),
               make_path(disk_index, name));
  return {};
}

void ReplicaDisks::probe_disks() {
  if (!has_several_disks()) return;
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (disks_[index].isolation != nullptr) poll_isolation(index);
    if (!disks_[index].is_suspended && !disks_[index].is_probe_pending) submit_probe(index);
  }
}

void ReplicaDisks::poll_isolation(size_t disk_index) {
  Disk& disk = disks_[disk_index];
  const IsolationState state = disk.isolation->poll_state();
  if (state == IsolationState::kActive) return;
  const Error error = make_suspension_error(get_root_directory(disk)).error();
  if (!std::exchange(disk.is_suspended, true)) spdlog::warn("a disk is suspended: {}", error);
  if (state == IsolationState::kHung && !disk.failure) {
    spdlog::error("a disk has failed: {}", error);
    disk.failure = error;
  }
  // An abandoned operation may have taken effect after its error. So no replica continues: each
  // opens its files again, as after a crash of the process.
  if (callbacks_.stop_replicas(disk_index, error) && state == IsolationState::kResumable) {
    spdlog::info("a disk responds again: path={}", get_root_directory(disk));
    disk.isolation->resume_disk();
    disk.is_suspended = false;
  }
}

void ReplicaDisks::submit_probe(size_t disk_index) {
  disks_[disk_index].is_probe_pending = true;
  environment_.get_executor().submit_task(
      kReplicaFilePriority, [this, disk_index, disk = disks_[disk_index]] {
        environment_.get_loop().post_task(std::bind_front(
            &ReplicaDisks::finish_probe, this, disk_index,
            run_probe(environment_.get_file_system(), disk, disk_index == kWalDiskIndex)));
      });
}

Result<ReplicaDisks::ProbeResult> ReplicaDisks::run_probe(FileSystem& file_system, const Disk& disk,
                                                          bool has_wal) {
  const std::string root = get_root_directory(disk);
  ProbeResult result;
  ASSIGN_OR_RETURN(result.free_bytes, file_system.get_free_bytes(root));
  if (has_wal) return result;
  if (const Result<void> written = write_probe_file(file_system, root); !written) {
    if (written.error().code != ErrorCode::kDiskFull) return std::unexpected(written.error());
    result.free_bytes = 0;
  }
  if (!disk.failure) return result;
  auto names = file_system.list_directory(get_parent_directory(disk.host_directory));
  if (!names && names.error().code == ErrorCode::kNotFound) return result;
  ASSIGN_OR_RETURN(result.names, std::move(names));
  return result;
}

void ReplicaDisks::finish_probe(size_t disk_index, const Result<ProbeResult>& result) {
  Disk& disk = disks_[disk_index];
  disk.is_probe_pending = false;
  if (result) {
    disk.free_bytes = result->free_bytes;
    disk.failed_probe_count = 0;
    if (disk.failure) restore_disk(disk_index, result->names);
  } else if (is_disk_failure(result.error()) && !disk.failure &&
             ++disk.failed_probe_count >= kMaxFailedProbeCount) {
    spdlog::error("a disk has failed: {}", result.error());
    disk.failure = result.error();
    callbacks_.stop_replicas(disk_index, result.error());
  }
}

void ReplicaDisks::restore_disk(size_t disk_index, const std::vector<std::string>& names) {
  spdlog::info("a disk is usable again: path={}", get_root_directory(disks_[disk_index]));
  disks_[disk_index].failure.reset();
  for (const std::string& entry : names) {
    const std::optional<DirectoryName> name = parse_directory_name(entry);
    if (!name || !disk_indexes_.try_emplace(*name, disk_index).second) continue;
    // No copy may continue with it, because an earlier removal may still be repeated.
    if (!callbacks_.is_directory_used(*name)) remove_directory(*name);
  }
}

bool ReplicaDisks::is_suspended(DirectoryName name) const {
  IsolatedDisk* const isolation = disks_[find_disk(name)].isolation;
  return isolation != nullptr && isolation->poll_state() != IsolationState::kActive;
}

DiskReport ReplicaDisks::get_report() const {
  DiskReport report{.has_rejected_copy =
                        copy_rejection_time_ && environment_.get_loop().get_monotonic_time() <
                                                    *copy_rejection_time_ + kCopyRejectionLifetime};
  if (!has_several_disks()) return report;
  const std::vector<size_t> counts = count_directories();
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Disk& disk = disks_[index];
    if (!disk.accepts_replicas) continue;
    report.disks.push_back({get_root_directory(disk), disk.failure ? 0 : disk.free_bytes,
                            counts[index], disk.failure});
  }
  return report;
}

uint64_t ReplicaDisks::read_min_free_bytes() const {
  if (!has_several_disks()) {
    return environment_.get_file_system()
        .get_free_bytes(disks_[kWalDiskIndex].host_directory)
        .value_or(UINT64_MAX);
  }
  uint64_t free_bytes = UINT64_MAX;
  for (const auto& [disk, count] : std::views::zip(disks_, count_directories())) {
    if (count != 0 && !disk.failure) free_bytes = std::min(free_bytes, disk.free_bytes);
  }
  return free_bytes;
}

std::string ReplicaDisks::make_path(size_t disk_index, DirectoryName name) const {
  const auto [tablet_id, directory_id] = name;
  return fmt::format(
      "{}/{}",
      get_parent_directory(disks_[disk_index].host_directory, is_system_directory(directory_id)),
      make_directory_name(tablet_id, directory_id));
}

size_t ReplicaDisks::find_disk(DirectoryName name) const {
  if (const auto entry = disk_indexes_.find(name); entry != disk_indexes_.end())
    return entry->second;
  return choose_creation_disk(name.second, {}).value_or(kWalDiskIndex);
}

std::string ReplicaDisks::get_path(DirectoryName name) const {
  return make_path(find_disk(name), name);
}

std::vector<size_t> ReplicaDisks::count_directories() const {
  std::vector<size_t> counts(disks_.size());
  for (const auto& [name, index] : disk_indexes_)
    counts[index] += !is_system_directory(name.second);
  return counts;
}

std::optional<size_t> ReplicaDisks::choose_disk(uint64_t min_free_bytes) const {
  const std::vector<size_t> counts = count_directories();
  // New replicas are empty, so the free space alone would put all of a table's on one disk.
  const auto get_rank = [&](size_t index) {
    return std::pair(disks_[index].failed_probe_count == 0,
                     disks_[index].free_bytes / (counts[index] + 1));
  };
  std::optional<size_t> best_index;
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (!disks_[index].is_usable() || disks_[index].free_bytes < min_free_bytes) continue;
    if (!best_index || get_rank(index) > get_rank(*best_index)) best_index = index;
  }
  return best_index;
}

Result<size_t> ReplicaDisks::choose_creation_disk(DirectoryId directory_id,
                                                  std::string_view linked_path) const {
  if (!has_several_disks() || is_system_directory(directory_id)) return kWalDiskIndex;
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (linked_path.starts_with(disks_[index].host_directory + '/')) return index;
  }
  if (const std::optional<size_t> index = choose_disk(0)) return *index;
  return make_error(ErrorCode::kIoError, "every disk for replicas has failed");
}

Result<size_t> ReplicaDisks::reserve_copy_space(DirectoryId directory_id, uint64_t size_bytes) {
  if (!has_several_disks() || is_system_directory(directory_id)) return kWalDiskIndex;
  if (const std::optional<size_t> index = choose_disk(2 * size_bytes + kMinFreeBytesAfterCopy)) {
    disks_[*index].free_bytes -= size_bytes;
    return *index;
  }
  copy_rejection_time_ = environment_.get_loop().get_monotonic_time();
  return make_error(ErrorCode::kDiskFull, "no disk has space for a copy: size_bytes={}",
                    size_bytes);
}

void ReplicaDisks::remove_directory(DirectoryName name) {
  remove_path_in_background(environment_, kReplicaFilePriority, get_path(name));
  disk_indexes_.erase(name);
}

}  // namespace nyala
