#include "tserver/tablet_registry.h"

#include <algorithm>

#include "common/version_gate.h"

namespace nyala {
namespace {

/// No encoded descriptor begins with it.
constexpr char kSuccessorMetadataKind = '\xFE';

/// How long a client should wait before it sends the same request to the same server.
Duration get_retry_delay(ErrorCode code) {
  switch (code) {
    case ErrorCode::kDiskFull:
      return std::chrono::seconds(1);
    case ErrorCode::kResourceExhausted:
      return std::chrono::milliseconds(50);
    default:
      return {};
  }
}

}  // namespace

TabletRegistry::TabletRegistry(Environment& environment, StorageContext& storage,
                               const MemoryBudget& budget, TabletServerMetrics& metrics,
                               Callbacks callbacks)
    : environment_(environment),
      storage_(storage),
      budget_(budget),
      metrics_(metrics),
      callbacks_(std::move(callbacks)) {}

Result<void> TabletRegistry::create_state(TabletId tablet_id, const std::string& directory,
                                          std::string_view metadata) {
  if (metadata.starts_with(kSuccessorMetadataKind)) {
    const auto parent_id = ByteReader(metadata.substr(2)).read_fixed<TabletId>();
    return TabletState::create_successor_state(storage_, environment_.get_file_system(),
                                               get_linked_directory(metadata), directory, parent_id,
                                               metadata[1]);
  }
  ASSIGN_OR_RETURN(TabletDescriptor descriptor, decode_descriptor(metadata));
  Result<void> created = TabletState::create_state(storage_, environment_.get_file_system(),
                                                   directory, std::move(descriptor));
  if (created || created.error().code != ErrorCode::kDiskFull) return created;
  return unsaved_tablets_.add_tablet(tablet_id, directory, metadata);
}

std::string TabletRegistry::get_linked_directory(std::string_view metadata) const {
  if (!metadata.starts_with(kSuccessorMetadataKind)) return {};
  return std::string(metadata.substr(2 + sizeof(TabletId)));
}

void TabletRegistry::poll_unsaved_tablets(const ReplicaHost& host) {
  unsaved_tablets_.retain_tablets([&](TabletId tablet_id) {
    if (Tablet* tablet = find_tablet(tablet_id)) {
      if (tablet->get_flushed_index()) return false;
      tablet->request_flush();
    }
    const std::optional<ReplicaStatus> status = host.get_replica_status(tablet_id);
    return status && status->state < ReplicaState::kTombstone;
  });
}

Result<void> TabletRegistry::install_checkpoint(TabletId tablet_id, const std::string& directory,
                                                LogIndex index, std::string_view metadata) {
  // The successor of a split has files from the start.
  if (!index && decode_descriptor(metadata)) return create_state(tablet_id, directory, metadata);
  ASSIGN_OR_RETURN(const auto store,
                   TabletStore::install_checkpoint(storage_, directory, metadata));
  ASSIGN_OR_RETURN(const StoreCheckpoint checkpoint, store->get_checkpoint());
  ASSIGN_OR_RETURN(auto record_files, TabletState::list_producer_files(checkpoint.mark));
  RETURN_IF_ERROR(ProducerFiles(environment_.get_file_system(), directory, std::move(record_files))
                      .scrub_files(SIZE_MAX));
  const LogIndex installed_index = checkpoint.mark.applied_index;
  if (installed_index == index) return {};
  return make_error(ErrorCode::kCorruption,
                    "install_checkpoint: tablet_id={} expected_index={} actual_index={}", tablet_id,
                    index, installed_index);
}

Result<std::unique_ptr<StateMachine>> TabletRegistry::open_state(TabletId tablet_id,
                                                                 const std::string& directory) {
  ASSIGN_OR_RETURN(TabletState state,
                   TabletState::open_state(storage_, environment_.get_file_system(), directory,
                                           unsaved_tablets_.find_descriptor(directory)));
  return std::make_unique<Tablet>(environment_, *this, tablet_id, directory, std::move(state));
}

void TabletRegistry::add_tablet(Tablet& tablet) {
  tablets_[tablet.get_tablet_id()] = tablet_index_[tablet.get_tablet_id()] = &tablet;
}

void TabletRegistry::remove_tablet(Tablet& tablet) {
  tablets_.erase(tablet.get_tablet_id());
  tablet_index_.erase(tablet.get_tablet_id());
  long_work_.remove_tablet(tablet.get_tablet_id());
}

void TabletRegistry::handle_long_work_change(Tablet& tablet) {
  if (tablet.has_long_work()) return long_work_.add_tablet(tablet);
  long_work_.remove_tablet(tablet.get_tablet_id());
}

Tablet* TabletRegistry::find_tablet(TabletId tablet_id) {
  const auto entry = tablet_index_.find(tablet_id);
  return entry == tablet_index_.end() ? nullptr : entry->second;
}

void TabletRegistry::handle_schema_change(Tablet& tablet) {
  callbacks_.on_schema_change(tablet.get_tablet_id());
}

double TabletRegistry::get_write_pressure(size_t extra_bytes) const {
  StorageMemoryUsage usage = storage_.get_memory_usage();
  usage.buffer_bytes += extra_bytes;
  return budget_.get_write_pressure(usage, get_tablet_state_bytes());
}

bool TabletRegistry::admit_apply() {
  ++apply_count_;
  const StorageMemoryUsage usage = storage_.get_memory_usage();
  if (const auto [low, high] = std::minmax(usage.buffer_bytes, reported_buffer_bytes_);
      high - low > budget_.get_limit_bytes() / 64) {
    reported_buffer_bytes_ = usage.buffer_bytes;
    callbacks_.on_buffer_change();
  }
  const double pressure = budget_.get_write_pressure(usage, get_tablet_state_bytes());
  if (pressure >= kFlushPressure) callbacks_.on_write_pressure();
  if (get_write_pressure(reserved_apply_bytes_) < kSuspendApplyPressure) return true;
  if (!std::exchange(is_apply_suspended_, true)) metrics_.apply_suspensions.Increment();
  return false;
}

void TabletRegistry::release_apply_memory(size_t size_bytes) {
  reserved_apply_bytes_ -= size_bytes;
  if (is_apply_suspended_) resume_applies();
}

bool TabletRegistry::admit_unwritten_chunk() {
  count_tablet_state();
  return get_tablet_state_bytes() + reserved_apply_bytes_ < budget_.get_limit_bytes() / 8;
}

void TabletRegistry::count_tablet_state() {
  retry_record_bytes_ = held_bytes_ = mark_bytes_ = 0;
  for (const auto& [tablet_id, tablet] : tablets_) {
    retry_record_bytes_ += tablet->get_summary().retry_record_bytes;
    held_bytes_ += tablet->get_summary().held_bytes;
    mark_bytes_ += tablet->get_summary().mark_bytes;
  }
}

// An idle tablet keeps its marks, so all of them together can take twice the budget.
size_t TabletRegistry::get_mark_capacity_bytes() const {
  if (mark_bytes_ < budget_.get_mark_bytes()) return RowMarks::kMaxSizeBytes;
  return std::clamp(budget_.get_mark_bytes() / (tablets_.size() + 1), RowMarks::kMinSizeBytes,
                    RowMarks::kMaxSizeBytes);
}

// Every tablet may split at once, and the parents of several generations are retained.
size_t TabletRegistry::get_inherited_mark_bytes() const {
  return std::max(budget_.get_mark_bytes() / (4 * (tablets_.size() + 1)), RowMarks::kMinSizeBytes);
}

void TabletRegistry::resume_applies() {
  long_work_.resume_tablets();
  if (!is_apply_suspended_ || get_write_pressure(reserved_apply_bytes_) >= kSuspendApplyPressure)
    return;
  is_apply_suspended_ = false;
  // From a random tablet, or the first ones could use up the memory every time.
  const size_t first_index = environment_.get_random().draw_below(tablets_.size());
  const auto first = std::next(tablets_.begin(), static_cast<ptrdiff_t>(first_index));
  for (auto entry = first; entry != tablets_.end(); ++entry) entry->second->resume_apply();
  for (auto entry = tablets_.begin(); entry != first; ++entry) entry->second->resume_apply();
}

std::string encode_successor_metadata(const Tablet& parent, uint32_t half_index) {
  std::string metadata{kSuccessorMetadataKind, static_cast<char>(half_index)};
  ByteWriter(metadata).write_fixed(parent.get_tablet_id());
  return metadata + parent.get_directory();
}

std::optional<TabletError> find_split_error(const Tablet* tablet) {
  const SplitCommand* split = tablet != nullptr ? tablet->find_split() : nullptr;
  if (split == nullptr) return std::nullopt;
  const TabletId tablet_id = tablet->get_tablet_id();
  return TabletError{.tablet_id = tablet_id,
                     .error = {ErrorCode::kNotFound, fmt::format("tablet {} was split", tablet_id)},
                     .first_successor_id = split->first_successor_id};
}

TabletError make_absent_tablet_error(const ReplicaHost& host, TabletId tablet_id) {
  const std::optional<ReplicaStatus> status = host.get_replica_status(tablet_id);
  if (!status || status->state >= ReplicaState::kTombstone) {
    return make_tablet_error(
        tablet_id, {ErrorCode::kNotFound, fmt::format("no replica of tablet {}", tablet_id)});
  }
  return make_tablet_error(
      tablet_id, {ErrorCode::kUnavailable,
                  fmt::format("the replica of tablet {} is starting or being rebuilt", tablet_id)});
}

TabletError make_tablet_error(TabletId tablet_id, Error error, const LeaderHint& leader_hint) {
  const Duration retry_delay = get_retry_delay(error.code);
  return {tablet_id, std::move(error), leader_hint.server_id, leader_hint.address, retry_delay};
}

}  // namespace nyala
