#include "server/fence/timestamp_tablet.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/fence_record.h"
#include "replication/log/wal_records.h"

namespace nyala {
namespace {

/// No command, descriptor or manifest of a data tablet begins with these bytes.
constexpr std::string_view kPayloadPrefix = "\xFFtime";
constexpr uint32_t kTabletFileFormatVersion = 1;
/// Bounds the replay at a restart.
constexpr uint64_t kMaxUnflushedEntryCount = 1000;

std::string get_file_path(const std::string& directory) { return directory + "/timestamp-tablet"; }

Result<void> write_tablet_file(FileSystem& file_system, const std::string& directory,
                               const pb::TimestampTabletState& state, LogIndex applied_index) {
  pb::TimestampTabletFile file;
  *file.mutable_state() = state;
  file.set_applied_index(applied_index.value);
  RETURN_IF_ERROR(file_system.create_directories(directory));
  return write_metadata_file(file_system, get_file_path(directory), kTabletFileFormatVersion,
                             file.SerializeAsString());
}

class TimestampStateMachine final : public StateMachine {
 public:
  TimestampStateMachine(Environment& environment, std::string directory,
                        const pb::TimestampTabletFile& file,
                        const TimestampTabletFactory::StateCallback& on_open)
      : environment_(environment),
        directory_(std::move(directory)),
        on_open_(on_open),
        state_(file.state()),
        applied_index_{file.applied_index()},
        flushed_index_(applied_index_) {}

  void start_replica(Replica& replica) override {
    replica_ = &replica;
    on_open_(state_);
  }

  void apply_entries(std::span<const LogEntry> entries) override {
    for (const LogEntry& entry : entries) {
      if (entry.kind == EntryKind::kCommand) {
        const auto update = decode_timestamp_state(entry.payload.get_view());
        if (!update) {
          return replica_->report_failure(
              {ErrorCode::kCorruption,
               fmt::format("malformed entry of the timestamp tablet: index={}", entry.index)});
        }
        merge_timestamp_state(state_, *update);
      }
      applied_index_ = entry.index;
    }
    replica_->report_applied(applied_index_);
    if (applied_index_ - flushed_index_ > kMaxUnflushedEntryCount) request_flush();
  }

  LogIndex get_flushed_index() const override { return flushed_index_; }

  void request_flush() override {
    if (applied_index_ == flushed_index_ || std::exchange(is_flushing_, true)) return;
    environment_.get_executor().submit_task(
        TaskPriority::kMaintenance, [this, state = state_, index = applied_index_] {
          Result<void> written =
              write_tablet_file(environment_.get_file_system(), directory_, state, index);
          environment_.get_loop().post_task(
              [this, index, written = std::move(written)] { finish_flush(index, written); });
        });
  }

  void create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) override {
    on_done(Checkpoint{.index = applied_index_, .metadata = encode_timestamp_state(state_)});
  }

  void stop_replica(Task on_stopped) override {
    if (!is_flushing_) return on_stopped();
    on_stopped_ = std::move(on_stopped);
  }

 private:
  void finish_flush(LogIndex index, const Result<void>& written) {
    is_flushing_ = false;
    if (written) {
      flushed_index_ = index;
    } else {
      spdlog::warn("cannot flush the timestamp tablet: {}", written.error());
    }
    if (on_stopped_) std::exchange(on_stopped_, nullptr)();
  }

  Environment& environment_;
  const std::string directory_;
  const TimestampTabletFactory::StateCallback& on_open_;
  pb::TimestampTabletState state_;
  Replica* replica_ = nullptr;
  LogIndex applied_index_;
  LogIndex flushed_index_;
  bool is_flushing_ = false;
  Task on_stopped_;
};

}  // namespace

bool merge_timestamp_state(pb::TimestampTabletState& state,
                           const pb::TimestampTabletState& update) {
  bool has_changed = merge_fence_record(*state.mutable_fence(), update.fence());
  if (update.catalog_version() > state.catalog_version()) {
    state.set_catalog_version(update.catalog_version());
    has_changed = true;
  }
  auto& positions = *state.mutable_master_positions();
  for (const pb::DiskStateReport& position : update.master_positions()) {
    const auto known =
        std::ranges::find(positions, position.server_id(), &pb::DiskStateReport::server_id);
    if (known != positions.end() && known->wal_position() >= position.wal_position()) continue;
    (known == positions.end() ? *positions.Add() : *known) = position;
    has_changed = true;
  }
  return has_changed;
}

std::string encode_timestamp_state(const pb::TimestampTabletState& state) {
  return std::string(kPayloadPrefix) + state.SerializeAsString();
}

std::optional<pb::TimestampTabletState> decode_timestamp_state(std::string_view bytes) {
  if (!bytes.starts_with(kPayloadPrefix)) return std::nullopt;
  auto state = parse_message<pb::TimestampTabletState>(bytes.substr(kPayloadPrefix.size()));
  return state ? std::optional(*std::move(state)) : std::nullopt;
}

bool is_timestamp_replica(Replica& replica) {
  return dynamic_cast<TimestampStateMachine*>(&replica.get_state_machine()) != nullptr;
}

Result<void> TimestampTabletFactory::create_state(TabletId tablet_id, const std::string& directory,
                                                  std::string_view metadata) {
  const auto state = decode_timestamp_state(metadata);
  if (!state) return data_factory_.create_state(tablet_id, directory, metadata);
  Result<void> written = write_tablet_file(environment_.get_file_system(), directory, *state, {});
  // The state has only the fence record, so it needs no file once the server has saved that.
  if (!written && written.error().code == ErrorCode::kDiskFull &&
      state->fence().epoch() <= get_saved_epoch_()) {
    return {};
  }
  return written;
}

Result<void> TimestampTabletFactory::install_checkpoint(TabletId tablet_id,
                                                        const std::string& directory,
                                                        LogIndex index, std::string_view metadata) {
  const auto state = decode_timestamp_state(metadata);
  return state ? write_tablet_file(environment_.get_file_system(), directory, *state, index)
               : data_factory_.install_checkpoint(tablet_id, directory, index, metadata);
}

Result<std::unique_ptr<StateMachine>> TimestampTabletFactory::open_state(
    TabletId tablet_id, const std::string& directory) {
  Result<std::string> contents = read_metadata_file(
      environment_.get_file_system(), get_file_path(directory), kTabletFileFormatVersion);
  if (!contents && contents.error().code == ErrorCode::kNotFound) {
    const auto ids = parse_directory_name(directory.substr(directory.rfind('/') + 1));
    if (!ids || !is_system_directory(ids->second))
      return data_factory_.open_state(tablet_id, directory);
    // It was created on a full disk. The host rejects this state unless the log starts at index 0.
    contents.emplace();
  }
  ASSIGN_OR_RETURN(const auto file, contents.and_then(parse_message<pb::TimestampTabletFile>));
  return std::make_unique<TimestampStateMachine>(environment_, directory, file, on_open_);
}

}  // namespace nyala
