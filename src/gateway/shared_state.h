// The shared memory of one gateway. PostgreSQL resets it when a backend crashes.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/ids.h"
#include "gateway/postgres.h"

namespace nyala {

struct SharedState {
  /// Tables whose IDs are congruent share a slot, which costs only accuracy and cache reloads.
  struct TableSlot {
    /// Increases after the table's cache file has changed.
    std::atomic<uint64_t> generation;
    std::atomic<uint64_t> row_count;
  };

  TableSlot& get_table_slot(TableId id) { return table_slots[id.value % table_slots.size()]; }

  /// Identifies this gateway to the masters as a reader of the DDL log.
  uint64_t reader_id = 0;
  /// The local catalog includes at least this position of the DDL log.
  std::atomic<uint64_t> applied_position;
  /// The backend that is committing DDL, or 0. It holds the DDL lock until its tablets are ready.
  std::atomic<int> committing_pid;
  /// Serializes the writers of the table cache.
  LWLock* table_cache_lock = nullptr;
  std::array<TableSlot, 16384> table_slots;
};

void install_shared_state_hooks();
SharedState& get_shared_state();

}  // namespace nyala
