// Saves checkpoints of the local catalog on the masters, and loads one when the gateway starts.
// Requires C++ mode, in the catalog worker, outside a transaction. See
// journal/design/catalog-checkpoints.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "common/result.h"

namespace nyala {

/// Identifies the catalog that precedes all DDL. Call it last in the bootstrap's transaction.
void record_catalog_baseline();

class Checkpointer {
 public:
  Checkpointer();

  /// Installs the masters' checkpoint and advances the applied position, unless an entry has been
  /// applied. A checkpoint that fails verification changes nothing. Fails if no master answers.
  Result<void> load_checkpoint();
  /// Requires that the gateway has caught up with the log. Logs its failures.
  void save_checkpoint_if_due(const std::function<void()>& on_progress);

 private:
  Result<void> save_checkpoint(const std::function<void()>& on_progress);

  uint64_t baseline_id_ = 0;
  bool has_read_checkpoint_ = false;
  /// The masters' checkpoint could not be installed, and must be replaced.
  bool has_rejected_checkpoint_ = false;
  /// Of the last one that was loaded or saved.
  size_t checkpoint_bytes_ = 0;
  /// No checkpoint is due at this applied position.
  uint64_t checked_position_ = 0;
  std::chrono::steady_clock::time_point next_check_time_;
};

}  // namespace nyala
