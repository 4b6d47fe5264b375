// Reports the blocks and errors of a task's scan of one tablet.
#pragma once

#include <functional>
#include <memory>

#include "exec/block_directory.h"

namespace nyala {

/// Both functions are called on the threads that use the cursors.
struct CursorObserver {
  std::function<void(size_t row_count)> on_block;
  std::function<void(const Error&)> on_error;
};

/// Returns a directory whose cursors report their blocks and errors to `observer`, or null for a
/// null `directory`.
std::unique_ptr<BlockDirectory> observe_cursors(std::unique_ptr<BlockDirectory> directory,
                                                CursorObserver observer);

}  // namespace nyala
