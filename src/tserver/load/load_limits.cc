#include "tserver/load/load_limits.h"

#include "tserver/load/load_file_transfer.h"

namespace nyala {

LoadLimits choose_load_limits(const MemoryBudget& budget, const StorageOptions& storage,
                              size_t min_build_bytes) {
  const size_t limit_bytes = budget.get_limit_bytes();
  const size_t rowset_row_count = budget.fit_storage_options(storage).max_rowset_row_count;
  const size_t block_count = std::max<size_t>(rowset_row_count / storage.rows_per_block, 1);
  return {.max_held_bytes = limit_bytes / 8,
          .max_running_bytes = limit_bytes / 16,
          .min_build_bytes = min_build_bytes,
          .max_build_bytes = limit_bytes / 32,
          .max_build_row_count = block_count * storage.rows_per_block,
          .chunk_bytes = std::min<size_t>(limit_bytes / 1024, LoadFileTransfer::kMaxChunkBytes)};
}

}  // namespace nyala
