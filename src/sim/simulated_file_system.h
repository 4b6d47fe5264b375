// One process's view of a simulated disk, with the machine's disk faults. Internal to src/sim.
#pragma once

#include <deque>

#include "sim/isolated_mounts.h"
#include "sim/scheduler.h"
#include "sim/simulated_disk.h"

namespace nyala::sim {

struct DiskFaults {
  Duration write_delay{};
  bool is_hung = false;
  bool is_full = false;
  bool is_copy_on_write = false;
  ErrorCode error_code = ErrorCode::kIoError;
  double error_probability = 0;
  /// Unless it is empty, every mutation of a path that contains it fails.
  std::string unwritable_path_part;
  /// The default is MountState::kHealthy.
  std::map<std::string, MountState, std::less<>> mount_states;
  /// Runs before each mutating operation, and may crash the process.
  std::function<void()> on_mutation;
  /// See IsolatedMounts::Faults.
  std::function<bool()> should_repeat_poll;
};

class SimulatedFileSystem final : public FileSystem, public DiskIsolator {
 public:
  SimulatedFileSystem(Scheduler& scheduler, std::shared_ptr<EventOwner> process,
                      SimulatedDisk& disk, const DiskFaults& faults)
      : scheduler_(scheduler),
        process_(std::move(process)),
        disk_(disk),
        faults_(faults),
        isolated_mounts_(scheduler, process_,
                         {.is_hung =
                              [this](std::string_view mount) {
                                return get_mount_state(mount) == MountState::kHung;
                              },
                          .should_repeat_poll = faults.should_repeat_poll}) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<void> rename_file(const std::string& source, const std::string& target) override;
  Result<void> link_file(const std::string& source, const std::string& target) override;
  Result<void> remove_path(const std::string& path) override;
  Result<void> create_directories(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    RETURN_IF_ERROR(draw_error(path));
    return disk_.list_directory(path);
  }
  Result<uint64_t> get_free_bytes(const std::string& path) override;
  Result<void> lock_directory(const std::string& path) override { return {}; }
  IsolatedDisk& isolate_disk(const std::string& root_directory) override;

  IsolatedMounts& get_isolated_mounts() { return isolated_mounts_; }
  void discard_durable_writes() { std::exchange(durable_writes_, {}); }

 private:
  class SimulatedFile;
  struct DurableWrite {
    std::shared_ptr<File> file;
    uint64_t offset;
    SharedBytes bytes;
    std::move_only_function<void(Result<void>)> on_durable;
  };

  MountState get_mount_state(std::string_view path) const;
  bool is_full(std::string_view path) const;
  /// Fails with DiskFaults::error_probability, and on a failed, hung or suspended mount.
  Result<void> draw_error(std::string_view path);
  /// Also fails if the process has crashed, or if the operation needs space on a full disk.
  /// See IsolatedMounts for `late_effect`.
  Result<void> begin_mutation(std::string_view path, bool needs_space = false,
                              Task late_effect = nullptr);
  /// Runs `mutate`, which must own what it uses, now or as a late effect.
  Result<void> run_mutation(std::string_view path, const std::function<Result<void>()>& mutate);
  void start_durable_write();
  void finish_durable_write(Result<void> result);

  Scheduler& scheduler_;
  const std::shared_ptr<EventOwner> process_;
  SimulatedDisk& disk_;
  const DiskFaults& faults_;
  IsolatedMounts isolated_mounts_;
  /// The first one is in progress.
  std::deque<DurableWrite> durable_writes_;
};

}  // namespace nyala::sim
