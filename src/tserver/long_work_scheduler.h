// Decides when the tablets with long work run their next slice.
#pragma once

#include <list>
#include <map>
#include <set>

#include "tablet/tablet.h"

namespace nyala {

/// See Tablet::has_long_work. Such work is committed, so it cannot be refused as a write can. It is
/// delayed instead, before its backlog makes the server refuse the writes of other tables. It keeps
/// memory between its slices, so only a tablet with a *slot* runs. There is one for each thread,
/// and at least one for each table. Thread ownership: the event loop.
class LongWorkScheduler {
 public:
  explicit LongWorkScheduler(Environment& environment) : environment_(environment) {}

  void add_tablet(Tablet& tablet);
  /// Passes its slot on. Ignores a tablet that was not added.
  void remove_tablet(TabletId tablet_id);
  /// After false, resume_tablets or remove_tablet later calls Tablet::resume_apply.
  bool admit_slice(const Tablet& tablet, double write_pressure);
  /// Call it after each flush and merge, and a few times a second.
  void resume_tablets();
  /// While flushes fail, delayed work waits without a time limit.
  void set_flushes_failing(bool are_flushes_failing) { are_flushes_failing_ = are_flushes_failing; }

  /// True if a tablet has long work of the attempt, and a slice of its table has run recently.
  bool is_advancing(TransactionId id) const;

 private:
  struct TabletEntry {
    Tablet* tablet = nullptr;
    TableId table_id;
    /// These two are from the start of its last slice.
    MonotonicTime slice_time;
    uint64_t row_count = UINT64_MAX;
  };

  struct TableEntry {
    size_t slot_count = 0;
    std::list<TabletId> waiting_ids;
    MonotonicTime slice_time;
  };

  void assign_slots();

  Environment& environment_;
  std::map<TabletId, TabletEntry> tablets_;
  std::map<TableId, TableEntry> tables_;
  std::set<TabletId> slot_holder_ids_;
  bool are_flushes_failing_ = false;
};

}  // namespace nyala
