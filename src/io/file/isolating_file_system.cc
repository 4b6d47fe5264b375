#include "io/file/isolating_file_system.h"

#include <algorithm>
#include <filesystem>

#include "io/file/isolated_file.h"

namespace nyala {

IsolatedDisk& IsolatingFileSystem::isolate_disk(const std::string& root_directory) {
  const std::scoped_lock lock(mutex_);
  const auto disk = std::ranges::find(disks_, root_directory, &DiskThreads::get_root_directory);
  return disk != disks_.end() ? *disk : disks_.emplace_back(root_directory, poll_interval_);
}

void IsolatingFileSystem::stop_threads() {
  const std::shared_lock lock(mutex_);
  for (DiskThreads& disk : disks_) disk.stop_threads();
}

DiskThreads* IsolatingFileSystem::find_disk(std::string_view path) {
  const std::shared_lock lock(mutex_);
  DiskThreads* best_disk = nullptr;
  for (DiskThreads& disk : disks_) {
    const std::string& root = disk.get_root_directory();
    if (is_path_within(path, root) &&
        (best_disk == nullptr || root.size() > best_disk->get_root_directory().size())) {
      best_disk = &disk;
    }
  }
  return best_disk;
}

template <typename Method>
auto IsolatingFileSystem::run_operation(Method method, const std::string& path,
                                        const auto&... arguments) {
  DiskThreads* const disk = find_disk(path);
  if (disk == nullptr) return (base_.*method)(path, arguments...);
  return disk->run_operation(DeviceAccess::kPossible,
                             std::bind_front(method, &base_, path, arguments...));
}

Result<std::shared_ptr<File>> IsolatingFileSystem::open_file(const std::string& path,
                                                             OpenMode mode) {
  DiskThreads* const disk = find_disk(path);
  if (disk == nullptr) return base_.open_file(path, mode);
  return disk->run_operation(DeviceAccess::kPossible, [=, this] {
    return base_.open_file(path, mode).transform([&](std::shared_ptr<File> file) {
      return isolate_file(std::move(file), *disk);
    });
  });
}

Result<void> IsolatingFileSystem::rename_file(const std::string& source,
                                              const std::string& target) {
  return run_operation(&FileSystem::rename_file, source, target);
}

Result<void> IsolatingFileSystem::link_file(const std::string& source, const std::string& target) {
  // Otherwise one disk's threads could wait for another disk.
  if (find_disk(source) != find_disk(target)) {
    return make_error(ErrorCode::kUnsupported, "link across disks: source={} target={}", source,
                      target);
  }
  return run_operation(&FileSystem::link_file, source, target);
}

Result<void> IsolatingFileSystem::remove_path(const std::string& path) {
  // As one operation, the removal of a large tree could exceed the watchdog's limit.
  const auto is_tree = [path]() -> Result<bool> {
    std::error_code ignored_error;
    return std::filesystem::is_directory(std::filesystem::symlink_status(path, ignored_error));
  };
  if (DiskThreads* const disk = find_disk(path);
      disk != nullptr && disk->run_operation(DeviceAccess::kPossible, is_tree).value_or(false)) {
    for (const std::string& name : list_directory(path).value_or(std::vector<std::string>())) {
      RETURN_IF_ERROR(remove_path(fmt::format("{}/{}", path, name)));
    }
  }
  return run_operation(&FileSystem::remove_path, path);
}

Result<void> IsolatingFileSystem::create_directories(const std::string& path) {
  return run_operation(&FileSystem::create_directories, path);
}

Result<void> IsolatingFileSystem::sync_directory(const std::string& path) {
  return run_operation(&FileSystem::sync_directory, path);
}

Result<std::vector<std::string>> IsolatingFileSystem::list_directory(const std::string& path) {
  return run_operation(&FileSystem::list_directory, path);
}

Result<uint64_t> IsolatingFileSystem::get_free_bytes(const std::string& path) {
  // Servers call this regularly, and another device may have been mounted since the last call.
  if (DiskThreads* const disk = find_disk(path)) disk->find_device();
  return run_operation(&FileSystem::get_free_bytes, path);
}

Result<void> IsolatingFileSystem::lock_directory(const std::string& path) {
  return run_operation(&FileSystem::lock_directory, path);
}

}  // namespace nyala
