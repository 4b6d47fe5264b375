#include "io/file/boot_record.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <vector>

#include "common/bytes.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

/// The name of a file is this prefix, which holds the format version, the boot ID and the server
/// ID. Its contents are a BootRecord and the absolute path of the data directory.
constexpr std::string_view kFilePrefix = "boot-record-v2-";
/// Only a machine that creates and deletes clusters all the time has this many.
constexpr size_t kMaxRecordCount = 1024;

std::string read_file(const fs::path& path) {
  std::ifstream stream(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

std::unexpected<Error> make_system_error(std::string_view operation, const std::string& path) {
  return make_error(ErrorCode::kIoError, "{}: path={}: {}", operation, path,
                    std::system_category().message(errno));
}

Result<void> create_private_directory(const std::string& path) {
  mkdir(path.c_str(), S_IRWXU);
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return make_system_error("mkdir", path);
  if (S_ISDIR(status.st_mode) && status.st_uid == geteuid() &&
      (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "path={} is not a directory that only uid={} can write", path, geteuid());
}

void remove_obsolete_records(const std::string& directory, const std::string& boot_id) {
  std::vector<fs::path> current_paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kFilePrefix)) continue;
    if (name.contains(boot_id)) {
      current_paths.push_back(entry->path());
    } else {
      unlink(entry->path().c_str());
    }
  }
  // A data directory that seems absent may be in another container, or in the middle of a restore.
  if (current_paths.size() <= kMaxRecordCount) return;
  for (const fs::path& path : current_paths) {
    const std::string contents = read_file(path);
    if (contents.size() > sizeof(BootRecord) && access(&contents[sizeof(BootRecord)], F_OK) != 0 &&
        errno == ENOENT) {
      unlink(path.c_str());
    }
  }
}

/// A mapping keeps the lock that map_record_copy takes.
bool is_record_unused(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool is_unused = flock(descriptor, LOCK_SH | LOCK_NB) == 0;
  close(descriptor);
  return is_unused;
}

/// Returns 0 for an absent record.
uint64_t read_field(const std::string& contents, size_t offset) {
  uint64_t value = 0;
  if (contents.size() >= sizeof(BootRecord)) std::memcpy(&value, &contents[offset], sizeof value);
  return value;
}

uint64_t read_wal_position(const std::string& contents) {
  return read_field(contents, offsetof(BootRecord, wal_position));
}

std::string get_archive_path(const std::string& path, const std::string& data_directory) {
  return fmt::format("{}-{:016x}", path, hash_bytes(data_directory));
}

/// Keeps the record at `path` as evidence against further images of its data directory.
void archive_record(const std::string& path, const std::string& contents) {
  const std::string archive_path = get_archive_path(path, contents.substr(sizeof(BootRecord)));
  if (read_wal_position(read_file(archive_path)) > read_wal_position(contents)) return;
  unlink(archive_path.c_str());
  if (link(path.c_str(), archive_path.c_str()) != 0) {
    spdlog::warn("{}", make_system_error("archive the boot record", archive_path).error());
  }
}

/// Replaces the file, so that a running copy of the same server cannot write to this record.
Result<std::shared_ptr<BootRecord>> map_record_copy(const std::string& path,
                                                    const std::string& data_directory,
                                                    const DiskState& disk) {
  const bool is_unused = is_record_unused(path);
  std::string contents = read_file(path);
  std::error_code ignored_error;
  const std::string record_path = contents.substr(std::min(contents.size(), sizeof(BootRecord)));
  const std::string last_path = fs::absolute(disk.last_path, ignored_error);
  const bool is_own_record = fs::equivalent(record_path, data_directory, ignored_error);
  const bool is_reached = read_wal_position(contents) <= disk.wal_position;
  if (!record_path.empty() && !(is_own_record && is_reached)) archive_record(path, contents);
  // The record of another directory can prove that this one has all that the ended process wrote.
  // It refutes only images of that directory: a copy that has run does not refute its original.
  const bool is_applicable =
      !record_path.empty() &&
      (is_own_record || (is_unused && (is_reached || record_path == last_path)));
  if (!is_applicable) contents.clear();
  contents.resize(sizeof(BootRecord));
  const bool has_run_last =
      disk.token != 0 && (disk.token == read_field(contents, offsetof(BootRecord, token)) ||
                          disk.token == read_field(contents, offsetof(BootRecord, previous_token)));
  if (const std::string archive_path = get_archive_path(path, last_path);
      !has_run_last && is_record_unused(archive_path)) {
    const uint64_t position =
        std::max(read_wal_position(contents), read_wal_position(read_file(archive_path)));
    std::memcpy(&contents[offsetof(BootRecord, wal_position)], &position, sizeof position);
  }
  contents += fs::absolute(data_directory, ignored_error).string();
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_system_error("create", temporary_path);
  void* address = MAP_FAILED;
  if (flock(descriptor, LOCK_EX) == 0 &&
      write(descriptor, contents.data(), contents.size()) == std::ssize(contents) &&
      rename(temporary_path.c_str(), path.c_str()) == 0) {
    address = mmap(nullptr, sizeof(BootRecord), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  }
  const std::unexpected<Error> error = make_system_error("write and map", path);
  close(descriptor);
  if (address == MAP_FAILED) {
    unlink(temporary_path.c_str());
    return error;
  }
  return std::shared_ptr<BootRecord>(static_cast<BootRecord*>(address),
                                     [](BootRecord* record) { munmap(record, sizeof *record); });
}

}  // namespace

std::string get_default_runtime_directory() { return fmt::format("/dev/shm/nyala-{}", geteuid()); }

Result<std::shared_ptr<BootRecord>> map_boot_record(const std::string& runtime_directory,
                                                    const std::string& data_directory,
                                                    ServerId server_id, const DiskState& disk) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const std::string path =
      fmt::format("{}/{}{}-{:016x}", runtime_directory, kFilePrefix, boot_id, server_id.value);
  const Result<void> created = boot_id.empty()
                                   ? make_error(ErrorCode::kIoError, "cannot read the boot ID")
                                   : create_private_directory(runtime_directory);
  Result<std::shared_ptr<BootRecord>> record = created.and_then([&] {
    remove_obsolete_records(runtime_directory, boot_id);
    return map_record_copy(path, data_directory, disk);
  });
  if (record) return record;
  // A record that missed this process's writes would later prove an old image to be current.
  if (access(path.c_str(), F_OK) == 0 && unlink(path.c_str()) != 0) {
    return make_system_error("remove the boot record", path);
  }
  spdlog::warn("without a boot record, the next start has to reach the other voters: {}",
               record.error());
  return std::make_shared<BootRecord>();
}

}  // namespace nyala
