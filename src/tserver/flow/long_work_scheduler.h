// Decides when the tablets with long work run their next slice.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "tablet/tablet.h"

namespace nyala {

/// See Tablet::has_long_work. Such work is committed, so it cannot be rejected as a write can. It
/// is delayed instead, before its backlog makes the server reject the writes of other tables. It
/// keeps memory between its slices, so only a tablet with a *slot* runs. There is one for each
/// thread, and at least one for each table. Thread ownership: the event loop.
class LongWorkScheduler {
 public:
  /// `get_write_pressure` is TabletRegistry::get_write_pressure.
  LongWorkScheduler(Environment& environment, std::function<double(size_t)> get_write_pressure)
      : environment_(environment), get_write_pressure_(std::move(get_write_pressure)) {}

  void add_tablet(Tablet& tablet);
  /// Passes its slot on. Ignores a tablet that was not added.
  void remove_tablet(TabletId tablet_id);
  /// After false, resume_tablets or remove_tablet later calls Tablet::resume_apply.
  bool admit_slice(const Tablet& tablet);
  /// Call it after each flush and merge, and a few times a second.
  void resume_tablets();
  /// While flushes fail, delayed work waits without a time limit. `withheld_bytes` is the memory
  /// that a flush has released and the maintenance rate limit still withholds.
  void observe_flushes(bool are_failing, size_t withheld_bytes) {
    are_flushes_failing_ = are_failing;
    withheld_bytes_ = withheld_bytes;
  }

  /// True if a tablet has long work of the attempt, and a slice of its table has run recently.
  bool is_advancing(TransactionId id) const;

 private:
  struct TabletEntry {
    Tablet* tablet = nullptr;
    TableId table_id;
    /// These two are from the start of its last slice.
    MonotonicTime slice_time;
    uint64_t row_count = UINT64_MAX;
    /// Its last admit_slice started a slice of an execution.
    bool is_executing = false;
  };

  struct TableEntry {
    size_t slot_count = 0;
    std::list<TabletId> waiting_ids;
    MonotonicTime slice_time;
  };

  void assign_slots();
  /// Returns the least time between two slices of one execution that the write buffers allow.
  Duration get_pressure_delay() const;

  Environment& environment_;
  const std::function<double(size_t)> get_write_pressure_;
  std::map<TabletId, TabletEntry> tablets_;
  std::map<TableId, TableEntry> tables_;
  std::set<TabletId> slot_holder_ids_;
  bool are_flushes_failing_ = false;
  size_t withheld_bytes_ = 0;
};

}  // namespace nyala
