// The running tablets of one server, and the memory that their write buffers may use.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "tablet/tablet.h"
#include "tserver/flow/apply_batcher.h"
#include "tserver/flow/long_work_scheduler.h"
#include "tserver/flow/memory_budget.h"
#include "tserver/maintenance/unsaved_tablets.h"
#include "tserver/tserver_metrics.h"

namespace nyala {

/// Thread ownership: the event loop, except as StateMachineFactory says.
class TabletRegistry final : public StateMachineFactory, public TabletOwner {
 public:
  struct Callbacks {
    std::function<void(TabletId)> on_schema_change;
    /// See TabletOwner::handle_unresolved_state.
    std::function<void(Tablet&)> on_unresolved_state;
    /// Runs before an apply while the write pressure is at least kFlushPressure.
    std::function<void()> on_write_pressure;
    /// Runs each time the write buffers have grown or shrunk by 1/64 of the memory limit.
    std::function<void()> on_buffer_change;
    /// See TabletOwner::request_split.
    std::function<bool()> request_split;
    /// See TabletOwner::submit_bulk_apply.
    std::function<void(Task)> submit_bulk_apply;
  };

  TabletRegistry(Environment& environment, StorageContext& storage, const MemoryBudget& budget,
                 TabletServerMetrics& metrics, Callbacks callbacks);

  Result<void> create_state(TabletId tablet_id, const std::string& directory,
                            std::string_view metadata) override;
  Result<void> install_checkpoint(TabletId tablet_id, const std::string& directory, LogIndex index,
                                  std::string_view metadata) override;
  Result<std::unique_ptr<StateMachine>> open_state(TabletId tablet_id,
                                                   const std::string& directory) override;
  std::string get_linked_directory(std::string_view metadata) const override;

  void add_tablet(Tablet& tablet) override;
  void remove_tablet(Tablet& tablet) override;
  /// Returns null unless the replica is running.
  Tablet* find_tablet(TabletId tablet_id) override;
  void handle_schema_change(Tablet& tablet) override;
  void handle_unresolved_state(Tablet& tablet) override { callbacks_.on_unresolved_state(tablet); }
  bool admit_apply() override;
  void reserve_apply_memory(size_t size_bytes) override { reserved_apply_bytes_ += size_bytes; }
  void release_apply_memory(size_t size_bytes) override;
  bool admit_unwritten_chunk() override;
  void handle_long_work_change(Tablet& tablet) override;
  bool admit_long_slice(const Tablet& tablet) override { return long_work_.admit_slice(tablet); }
  void submit_bulk_apply(Task task) override { callbacks_.submit_bulk_apply(std::move(task)); }
  bool should_batch_apply() override { return small_applies_.should_batch_apply(); }
  void submit_small_apply(Task work, Task on_done) override {
    small_applies_.submit_apply(std::move(work), std::move(on_done));
  }
  bool request_split() override { return callbacks_.request_split(); }

  const absl::btree_map<TabletId, Tablet*>& get_tablets() const { return tablets_; }
  UnsavedTablets& get_unsaved_tablets() { return unsaved_tablets_; }
  /// Requests the first flush of each unsaved tablet, and forgets those that need none any more.
  void poll_unsaved_tablets(const ReplicaHost& host);
  LongWorkScheduler& get_long_work() { return long_work_; }
  /// Returns the pressure of the write buffers if they had `extra_bytes` more.
  double get_write_pressure(size_t extra_bytes = 0) const;
  /// Recounts the retry records and the held work of every tablet.
  void count_tablet_state();
  /// Resumes suspended applies if the pressure allows it.
  void resume_applies();
  size_t get_held_bytes() const { return held_bytes_; }
  /// Returns how many bytes of row marks a tablet may pass to each of its successors.
  size_t get_inherited_mark_bytes() const;
  /// Returns the value for TransactionCommand::max_mark_bytes.
  size_t get_mark_capacity_bytes() const;
  size_t get_tablet_state_bytes() const { return retry_record_bytes_ + held_bytes_; }
  size_t get_retry_record_bytes() const { return retry_record_bytes_; }
  /// The number of admit_apply calls.
  uint64_t get_apply_count() const { return apply_count_; }

 private:
  Environment& environment_;
  StorageContext& storage_;
  const MemoryBudget& budget_;
  TabletServerMetrics& metrics_;
  const Callbacks callbacks_;
  absl::btree_map<TabletId, Tablet*> tablets_;
  /// The same, for lookups. Its order differs between runs.
  absl::flat_hash_map<TabletId, Tablet*> tablet_index_;
  ApplyBatcher small_applies_{environment_};
  UnsavedTablets unsaved_tablets_{environment_.get_file_system()};
  LongWorkScheduler long_work_{environment_,
                               std::bind_front(&TabletRegistry::get_write_pressure, this)};
  size_t retry_record_bytes_ = 0;
  size_t held_bytes_ = 0;
  size_t mark_bytes_ = 0;
  size_t reserved_apply_bytes_ = 0;
  /// The size of the write buffers when on_buffer_change last ran.
  size_t reported_buffer_bytes_ = 0;
  uint64_t apply_count_ = 0;
  bool is_apply_suspended_ = false;
};

/// Returns the `metadata` with which TabletRegistry::create_state creates one half of a split
/// tablet.
std::string encode_successor_metadata(const Tablet& parent, uint32_t half_index);

/// Returns the rejection of any request for the rows of `tablet`, if that is split. It may be null.
std::optional<TabletError> find_split_error(const Tablet* tablet);
/// Returns the error for a tablet that has no running replica on `host`.
TabletError make_absent_tablet_error(const ReplicaHost& host, TabletId tablet_id);

TabletError make_tablet_error(TabletId tablet_id, Error error, const LeaderHint& leader_hint = {});

}  // namespace nyala
