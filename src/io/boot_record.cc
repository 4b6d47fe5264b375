#include "io/boot_record.h"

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

uint64_t read_wal_position(const std::string& contents) {
  uint64_t position = 0;
  std::memcpy(&position, &contents[offsetof(BootRecord, wal_position)], sizeof position);
  return position;
}

/// Replaces the file, so that a running copy of the same server cannot write to this record.
Result<std::shared_ptr<BootRecord>> map_record_copy(const std::string& path,
                                                    const std::string& data_directory,
                                                    uint64_t wal_position,
                                                    const std::string& last_path) {
  const bool is_unused = is_record_unused(path);
  std::string contents = read_file(path);
  std::error_code ignored_error;
  const std::string record_path = contents.substr(std::min(contents.size(), sizeof(BootRecord)));
  // The record of another directory can prove that this one has all that the ended process wrote.
  // It refutes only images of that directory: a copy that has run does not refute its original.
  const bool is_applicable =
      !record_path.empty() &&
      (fs::equivalent(record_path, data_directory, ignored_error) ||
       (is_unused && (read_wal_position(contents) <= wal_position ||
                      record_path == fs::absolute(last_path, ignored_error))));
  if (!is_applicable) contents.clear();
  contents.resize(sizeof(BootRecord));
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
                                                    ServerId server_id, uint64_t wal_position,
                                                    const std::string& last_path) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const std::string path =
      fmt::format("{}/{}{}-{:016x}", runtime_directory, kFilePrefix, boot_id, server_id.value);
  const Result<void> created = boot_id.empty()
                                   ? make_error(ErrorCode::kIoError, "cannot read the boot ID")
                                   : create_private_directory(runtime_directory);
  Result<std::shared_ptr<BootRecord>> record = created.and_then([&] {
    remove_obsolete_records(runtime_directory, boot_id);
    return map_record_copy(path, data_directory, wal_position, last_path);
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
