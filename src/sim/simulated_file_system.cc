#include "sim/simulated_file_system.h"

#include "common/check.h"

namespace nyala::sim {
namespace {

std::string_view get_mount(std::string_view path) { return path.substr(0, path.find('/', 1)); }

}  // namespace

class SimulatedFileSystem::SimulatedFile final
    : public File,
      public std::enable_shared_from_this<SimulatedFile> {
 public:
  SimulatedFile(SimulatedFileSystem& file_system, std::string path, std::shared_ptr<Inode> inode,
                OpenMode mode)
      : file_system_(file_system), path_(std::move(path)), inode_(std::move(inode)), mode_(mode) {}

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    RETURN_IF_ERROR(file_system_.draw_error(path_));
    const std::string& contents = inode_->get_contents();
    if (offset > contents.size() || output.size() > contents.size() - offset) {
      return make_error(ErrorCode::kCorruption, "read: the file ends before offset {}",
                        offset + output.size());
    }
    contents.copy(output.data(), output.size(), offset);
    return {};
  }

  Result<void> write_bytes(uint64_t offset, std::string_view bytes) override {
    Task late_effect;
    if (!file_system_.isolated_mounts_.is_empty()) {
      late_effect = [inode = inode_, offset, copy = std::string(bytes)] {
        inode->write_bytes(offset, copy);
      };
    }
    RETURN_IF_ERROR(begin_write(offset + bytes.size(), std::move(late_effect)));
    inode_->write_bytes(offset, bytes);
    return file_system_.draw_error(path_);
  }

  Result<void> sync_data() override {
    ++file_system_.process_->usage.sync_count;
    const Result<void> result = file_system_.begin_mutation(path_);
    if (result) {
      inode_->sync_contents();
    } else if (file_system_.process_->is_alive) {
      inode_->lose_unsynced_changes(file_system_.scheduler_.get_random());
    }
    return result;
  }

  Result<uint64_t> get_size() const override { return inode_->get_contents().size(); }

  Result<void> resize_file(uint64_t size_bytes) override {
    RETURN_IF_ERROR(begin_write(
        size_bytes, [inode = inode_, size_bytes] { inode->resize_contents(size_bytes); }));
    inode_->resize_contents(size_bytes);
    return {};
  }

  void write_durably(uint64_t offset, SharedBytes bytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {
    NYALA_CHECK(offset % kDiskBlockBytes == 0 && bytes.get_size() % kDiskBlockBytes == 0,
                "offset={} size={}", offset, bytes.get_size());
    auto& writes = file_system_.durable_writes_;
    writes.push_back({shared_from_this(), offset, std::move(bytes), std::move(on_durable)});
    if (writes.size() == 1) file_system_.start_durable_write();
  }

 private:
  Result<void> begin_write(uint64_t end_offset, Task late_effect) {
    NYALA_CHECK(mode_ != OpenMode::kRead);
    return file_system_.begin_mutation(
        path_, file_system_.faults_.is_copy_on_write || end_offset > inode_->get_contents().size(),
        std::move(late_effect));
  }

  SimulatedFileSystem& file_system_;
  const std::string path_;
  const std::shared_ptr<Inode> inode_;
  const OpenMode mode_;
};

MountState SimulatedFileSystem::get_mount_state(std::string_view path) const {
  const auto entry = faults_.mount_states.find(get_mount(path));
  return entry != faults_.mount_states.end() ? entry->second : MountState::kHealthy;
}

bool SimulatedFileSystem::is_full(std::string_view path) const {
  return faults_.is_full || get_mount_state(path) == MountState::kFull;
}

Result<uint64_t> SimulatedFileSystem::get_free_bytes(const std::string& path) {
  RETURN_IF_ERROR(isolated_mounts_.begin_operation(get_mount(path)));
  return is_full(path) ? 0 : uint64_t{1} << 40;
}

IsolatedDisk& SimulatedFileSystem::isolate_disk(const std::string& root_directory) {
  return isolated_mounts_.isolate_mount(get_mount(root_directory));
}

Result<void> SimulatedFileSystem::draw_error(std::string_view path) {
  RETURN_IF_ERROR(isolated_mounts_.begin_operation(get_mount(path)));
  if (get_mount_state(path) == MountState::kFailed) {
    return make_error(ErrorCode::kIoError, "injected disk failure: path={}", path);
  }
  if (faults_.error_probability == 0 ||
      !scheduler_.get_random().draw_bool(faults_.error_probability)) {
    return {};
  }
  return make_error(faults_.error_code, "injected file error");
}

Result<void> SimulatedFileSystem::begin_mutation(std::string_view path, bool needs_space,
                                                 Task late_effect) {
  if (process_->is_alive) faults_.on_mutation();
  if (!process_->is_alive) return make_error(ErrorCode::kIoError, "the process has crashed");
  RETURN_IF_ERROR(isolated_mounts_.begin_operation(get_mount(path), std::move(late_effect)));
  if (needs_space && is_full(path)) return make_error(ErrorCode::kDiskFull, "the disk is full");
  if (!faults_.unwritable_path_part.empty() && path.contains(faults_.unwritable_path_part))
    return make_error(ErrorCode::kIoError, "injected write failure: path={}", path);
  return draw_error(path);
}

Result<void> SimulatedFileSystem::run_mutation(std::string_view path,
                                               const std::function<Result<void>()>& mutate) {
  return begin_mutation(path, /*needs_space=*/false, [mutate] { std::ignore = mutate(); })
      .and_then(mutate);
}

void SimulatedFileSystem::start_durable_write() {
  const DurableWrite& write = durable_writes_.front();
  finish_durable_write(write.file->write_bytes(write.offset, write.bytes.get_view()));
}

void SimulatedFileSystem::finish_durable_write(Result<void> result) {
  const Duration delay =
      faults_.is_hung
          ? std::chrono::milliseconds(50)
          : scheduler_.draw_delay(scheduler_.get_options().max_disk_delay) + faults_.write_delay;
  scheduler_.schedule_event(process_, delay, [this, result = std::move(result)]() mutable {
    if (faults_.is_hung) return finish_durable_write(std::move(result));
    DurableWrite write = std::move(durable_writes_.front());
    durable_writes_.pop_front();
    if (result) result = write.file->sync_data();
    if (!durable_writes_.empty()) start_durable_write();
    if (process_->is_alive) write.on_durable(std::move(result));
  });
}

Result<std::shared_ptr<File>> SimulatedFileSystem::open_file(const std::string& path,
                                                             OpenMode mode) {
  std::shared_ptr<Inode> inode = disk_.find_file(path);
  if (mode == OpenMode::kCreate) {
    RETURN_IF_ERROR(begin_mutation(path, /*needs_space=*/false,
                                   [this, path] { std::ignore = disk_.create_file(path); }));
    ASSIGN_OR_RETURN(inode, disk_.create_file(path));
  } else {
    RETURN_IF_ERROR(draw_error(path));
  }
  if (!inode) return make_error(ErrorCode::kNotFound, "file {} does not exist", path);
  return std::make_shared<SimulatedFile>(*this, path, std::move(inode), mode);
}

Result<void> SimulatedFileSystem::rename_file(const std::string& source,
                                              const std::string& target) {
  return run_mutation(source, [=, this] { return disk_.rename_path(source, target); });
}

Result<void> SimulatedFileSystem::link_file(const std::string& source, const std::string& target) {
  if (get_mount(source) != get_mount(target)) {
    return make_error(ErrorCode::kUnsupported, "link across mounts: source={} target={}", source,
                      target);
  }
  return run_mutation(source, [=, this] { return disk_.link_file(source, target); });
}

Result<void> SimulatedFileSystem::remove_path(const std::string& path) {
  return run_mutation(path, [=, this] {
    disk_.remove_path(path);
    return Result<void>();
  });
}

Result<void> SimulatedFileSystem::create_directories(const std::string& path) {
  return run_mutation(path, [=, this] {
    disk_.create_directories(path);
    return Result<void>();
  });
}

Result<void> SimulatedFileSystem::sync_directory(const std::string& path) {
  return run_mutation(path, [=, this] { return disk_.sync_directory(path); });
}

}  // namespace nyala::sim
