#include "replication/disk/disk_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace nyala {
namespace {

/// A disk is nearly full below this free space, or below this fraction of its replicas' size.
constexpr uint64_t kLowFreeBytes = uint64_t{1} << 30;
constexpr uint64_t kLowFreeDivisor = 5;
/// Lets the old files be removed and the free space be measured.
constexpr Duration kDelayAfterMove = std::chrono::seconds(2);
constexpr Duration kDelayAfterError = std::chrono::seconds(10);

}  // namespace

std::optional<DiskMove> choose_disk_move(std::span<const ReplicaDisks::Disk> disks,
                                         std::span<const ReplicaSize> replicas) {
  const auto get_usable_bytes = [](const ReplicaDisks::Disk& disk) {
    return disk.is_usable() && disk.failed_probe_count == 0 ? disk.free_bytes : 0;
  };
  const auto target = std::ranges::max_element(disks, {}, get_usable_bytes);
  std::vector<uint64_t> used_bytes(disks.size());
  for (const ReplicaSize& replica : replicas) used_bytes[replica.disk_index] += replica.size_bytes;

  std::optional<DiskMove> best_move;
  std::pair<uint64_t, uint64_t> best_rank;
  for (size_t index = 0; index < replicas.size(); ++index) {
    const auto [disk_index, size_bytes] = replicas[index];
    const ReplicaDisks::Disk& source = disks[disk_index];
    // A replica that runs on a failed disk can still read its files.
    const uint64_t free_bytes = source.is_usable() ? source.free_bytes : 0;
    if (free_bytes >= std::max(kLowFreeBytes, used_bytes[disk_index] / kLowFreeDivisor) ||
        get_usable_bytes(*target) < 2 * (free_bytes + size_bytes) + kLowFreeBytes) {
      continue;
    }
    // The largest replica of the fullest disk.
    const std::pair rank(free_bytes, UINT64_MAX - size_bytes);
    if (best_move && rank >= best_rank) continue;
    best_move = {index, static_cast<size_t>(target - disks.begin())};
    best_rank = rank;
  }
  return best_move;
}

void DiskBalancer::poll_replicas(std::span<HostedReplica* const> replicas) {
  ReplicaDisks& disks = context_.disks;
  if (!disks.has_several_disks() || move_ || context_.is_resigning ||
      context_.loop.get_monotonic_time() < next_move_time_) {
    return;
  }
  std::vector<HostedReplica*> candidates;
  std::vector<ReplicaSize> sizes;
  for (HostedReplica* replica : replicas) {
    const DirectoryName name = replica->get_directory_name();
    if (!replica->is_running() || is_system_directory(name.second)) continue;
    candidates.push_back(replica);
    sizes.push_back({disks.find_disk(name), replica->get_state_machine().get_disk_bytes()});
  }
  const std::optional<DiskMove> choice = choose_disk_move(disks.get_disks(), sizes);
  if (!choice) return;
  HostedReplica& replica = *candidates[choice->replica_index];
  const DirectoryName name(replica.get_tablet_id(),
                           context_.draw_directory_id(/*is_system=*/false));
  disks.assign_directory(name, choice->target_disk_index);
  spdlog::info("moving a replica to another disk: source={} target={}",
               disks.get_path(replica.get_directory_name()), disks.get_path(name));
  move_.emplace(replica, replica.pin_log(), name);
  replica.create_checkpoint(std::bind_front(&DiskBalancer::create_directory, this));
}

void DiskBalancer::create_directory(Result<ReplicaCheckpoint> checkpoint) {
  if (!checkpoint) return finish_move(std::unexpected(checkpoint.error()));
  move_->checkpoint = std::move(checkpoint->checkpoint);
  context_.run_blocking(
      kReplicaFilePriority,
      [this, path = context_.disks.get_path(move_->name)] {
        return CopyDirectory::open_directory(context_.environment.get_file_system(), path,
                                             move_->checkpoint.files);
      },
      [this](Result<CopyDirectory> directory) {
        if (!directory) return finish_move(std::unexpected(directory.error()));
        move_->ranges.assign_range(directory->get_initial_ranges());
        move_->directory = *std::move(directory);
        copy_chunk();
      });
}

void DiskBalancer::copy_chunk() {
  if (!move_->replica.is_pin_valid(move_->log_pin)) {
    return finish_move(make_error(ErrorCode::kCancelled, "the replica has stopped"));
  }
  if (move_->ranges.empty()) return install_checkpoint();
  FileRange& rest = move_->ranges.back();
  const FileRange range{rest.file_index, rest.offset,
                        std::min(rest.size_bytes, context_.copy_throttle.get_chunk_bytes())};
  rest.offset += range.size_bytes;
  rest.size_bytes -= range.size_bytes;
  if (rest.size_bytes == 0) move_->ranges.pop_back();
  context_.run_blocking(
      kReplicaFilePriority,
      [this, range]() -> Result<void> {
        std::string chunk(range.size_bytes, '\0');
        RETURN_IF_ERROR(
            move_->checkpoint.files[range.file_index].file->read_bytes(range.offset, chunk));
        return move_->directory->write_chunk(range.file_index, range.offset, chunk);
      },
      [this, range](const Result<void>& copied) {
        if (!copied) return finish_move(copied);
        const Duration delay = context_.copy_throttle.reserve_bytes(
            CopyThrottle::Direction::kReceive, range.size_bytes,
            context_.loop.get_monotonic_time());
        context_.loop.start_timer(delay, [this] { copy_chunk(); });
      });
}

void DiskBalancer::install_checkpoint() {
  context_.run_blocking(
      kReplicaFilePriority,
      [this, path = context_.disks.get_path(move_->name)]() -> Result<void> {
        RETURN_IF_ERROR(move_->directory->sync_files(context_.environment.get_file_system()));
        return context_.factory.install_checkpoint(move_->name.first, path, move_->checkpoint.index,
                                                   move_->checkpoint.metadata);
      },
      std::bind_front(&DiskBalancer::finish_move, this));
}

void DiskBalancer::finish_move(const Result<void>& result) {
  Move move = *std::move(move_);
  move_.reset();
  next_move_time_ =
      context_.loop.get_monotonic_time() + (result ? kDelayAfterMove : kDelayAfterError);
  const auto [tablet_id, directory_id] = move.name;
  if (result) return move.replica.switch_directory(directory_id, std::move(move.log_pin));
  spdlog::warn("cannot move tablet_id={} to another disk: {}", tablet_id, result.error());
  context_.disks.remove_directory(move.name);
  if (result.error().code == ErrorCode::kCorruption && context_.options.on_damaged_copy) {
    context_.options.on_damaged_copy(tablet_id);
  }
}

}  // namespace nyala
