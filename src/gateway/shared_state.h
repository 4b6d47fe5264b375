// The shared memory of one gateway.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "client/routing/avoidance_table.h"
#include "client/view/view_metrics.h"
#include "common/ids.h"
#include "gateway/catalog/applied_commits.h"
#include "gateway/monitoring/scan_thread_metrics.h"
#include "gateway/monitoring/statement_counters.h"
#include "gateway/postgres.h"
#include "gateway/statement_admission.h"

extern "C" {
#include <datatype/timestamp.h>
}

namespace nyala {

/// The gateway's standing with the masters, which outlasts the crash of a backend. See
/// master/gateway/gateway_registry.h.
struct Registration {
  static void raise_value(std::atomic<uint64_t>& value, uint64_t minimum) {
    uint64_t known = value;
    while (known < minimum && !value.compare_exchange_weak(known, minimum)) {
    }
  }
  void record_definitions(uint64_t entry_position) {
    raise_value(definition_position, entry_position);
  }

  /// See ClientOptions::cluster_pin.
  std::atomic<uint64_t> cluster_id;
  /// The SharedState::reader_id under which `generation` was granted.
  std::atomic<uint64_t> reader_id;
  /// The catalog version at the registration. It changes before `generation` does.
  std::atomic<uint64_t> position;
  /// When the local catalog had reached `position`.
  std::atomic<TimestampTz> start_time;
  std::atomic<uint64_t> generation;
  /// The latest definitions that were committed locally. A crash can lose them.
  std::atomic<uint64_t> definition_position;
  /// A restarted catalog worker must register again before the gateway serves, because the previous
  /// one has left the cluster or has held remote locks.
  std::atomic<bool> must_register;
  /// See pb::ReadDdlLogRequest.
  std::atomic<uint64_t> applied_request_id;
  /// The replay has skipped a statement, or could not define an object as it was logged.
  std::atomic<bool> has_failed_definition;
  /// Of the last entry of which the replay has skipped a statement, or 0.
  std::atomic<uint64_t> skipped_position;
  AppliedCommits applied_commits;
  /// See get_catalog_timestamp.
  std::atomic<uint64_t> catalog_timestamp;
  /// The masters have made this gateway the primary.
  std::atomic<bool> is_primary;
  /// Some tables with tablets, or 0, through which a statement can confirm the generation.
  std::array<std::atomic<uint64_t>, 17> probe_table_ids;
};

/// PostgreSQL resets it when a backend crashes.
struct SharedState {
  /// Tables whose IDs are congruent share a slot, which costs only accuracy and cache reloads.
  struct TableSlot {
    /// Increases after the table's cache file has changed.
    std::atomic<uint64_t> generation;
    std::atomic<uint64_t> row_count;
  };

  /// See ddl/ddl_priority.h.
  struct DdlLockUse {
    enum class Priority : uint8_t { kUnprivileged, kOwner, kSuperuser };

    std::atomic<Priority> priority;
    /// Of the holders that the session's wait ends.
    std::atomic<Priority> max_ended_priority;
    std::atomic<bool> is_waiting;
    /// Of the wait, or else of holding the lock.
    std::atomic<std::chrono::steady_clock::time_point> start_time;
  };

  TableSlot& get_table_slot(TableId id) { return table_slots[id.value % table_slots.size()]; }
  /// Increases when another gateway locks the sequence, which discards this gateway's block of it.
  /// Sequences whose IDs are congruent share a count, which costs only a gap in their values.
  std::atomic<uint64_t>& get_sequence_lock_count(uint64_t cluster_sequence_id) {
    return sequence_lock_counts[cluster_sequence_id % sequence_lock_counts.size()];
  }

  /// Identifies this gateway to the masters as a reader of the DDL log.
  uint64_t reader_id = 0;
  /// The local catalog includes at least this position of the DDL log.
  std::atomic<uint64_t> applied_position;
  /// The local catalog is complete enough for Registration::generation.
  std::atomic<bool> is_serving;
  /// The backend that is committing DDL, or 0. It holds the DDL lock until its entry is in force.
  std::atomic<int> committing_pid;
  std::atomic<int> catalog_worker_pid;
  /// When the catalog worker began to apply its current entry, or the clock's epoch without one.
  std::atomic<std::chrono::steady_clock::time_point> replay_start_time;
  /// The catalog worker waits for a session that waits for it, and must release its locks.
  std::atomic<bool> must_replay_yield;
  /// The greatest commit timestamp of this gateway's marks. See StatementMarks.
  std::atomic<uint64_t> last_mark_timestamp;
  /// When a write of this gateway last found a table reserved by another transaction.
  std::atomic<std::chrono::steady_clock::time_point> last_table_wait_time;
  /// Serializes the writers of the table cache.
  LWLock* table_cache_lock = nullptr;
  AvoidanceTable avoidance_table;
  AdmissionState admission;
  StatementCounters statement_counters;
  /// GatewayMetrics resets the counts that it has taken over.
  ViewMetrics view_metrics;
  ScanThreadMetrics scan_thread_metrics;
  /// See drain.h. 0 before that.
  std::atomic<TimestampTz> drain_start_time;
  std::array<TableSlot, 16384> table_slots;
  std::array<std::atomic<uint64_t>, 16384> sequence_lock_counts;
  /// By ProcNumber. See pb::SessionCounts.
  std::array<std::atomic<uint64_t>, 16384> session_role_hashes;
  std::array<std::atomic<Oid>, 16384> session_role_ids;
  std::atomic<uint64_t> session_count_sequence;
  /// By ProcNumber.
  std::array<DdlLockUse, 16384> ddl_lock_uses;
};

/// These three run in the postmaster, whose children inherit the memory. They require PostgreSQL
/// mode. The last runs again after the crash of a backend.
void create_registration();
void request_shared_state();
void initialize_shared_state();

SharedState& get_shared_state();
Registration& get_registration();

}  // namespace nyala
