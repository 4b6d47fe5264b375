// The tables on which simulated clients run transactions, and the reads of them.
#pragma once

#include <optional>
#include <vector>

#include "client/client.h"
#include "simulation/ledger_history.h"
#include "simulation/scenario.h"

namespace nyala::simulation {

inline constexpr ColumnId kBalanceColumn{2};
inline constexpr ColumnId kLedgerVersionColumn{3};
inline constexpr ColumnId kLabelColumn{4};

/// Outlives the client processes.
struct Ledger {
  explicit Ledger(uint64_t seed);

  /// The last table is truncated and altered during the run. Its rows are not checked.
  std::vector<CreateTable> make_definitions() const;
  const TableHandle& get_scratch_table() const { return tables.back(); }
  /// Returns the bucket of `key`.
  /// The result is equal for two keys only if no split can separate them.
  HashPosition find_tablet(const LedgerKey& key) const;

  bool is_enabled = false;
  std::vector<uint32_t> bucket_counts;
  int64_t key_count = 0;
  Duration mean_interval{};
  size_t max_write_count = 0;
  /// The share of transactions that need no vote.
  double unchecked_share = 0;
  bool changes_catalog = false;
  size_t max_buffer_bytes = 0;

  std::vector<TableHandle> tables;
  LedgerHistory history;
};

/// Fills the timestamp and the rows of `read` from the latest snapshot. With `shares_snapshot`, it
/// takes the snapshot in a request of its own, which several tables require.
void read_ledger(Client& client, const Ledger& ledger, LedgerRead read, bool shares_snapshot,
                 ReplicaPreference preference, Callback<LedgerRead> on_done);

/// Sets the commit timestamp of each transaction whose outcome is unknown and whose marker is in
/// `final_read`.
void find_commit_timestamps(Client& client, Ledger& ledger, const LedgerRead& final_read,
                            Callback<void> on_done);

/// Returns a batch with the key column only.
WriteBatch make_ledger_batch(WriteSpec spec, int64_t key);

}  // namespace nyala::simulation
