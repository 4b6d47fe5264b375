// Tells which tablet an error of a task's scan came from.
#pragma once

#include <functional>
#include <memory>

#include "exec/block_directory.h"

namespace nyala {

/// Returns a directory like `directory`, whose cursors pass each error to `on_error`, on any
/// thread. It is null if `directory` is.
std::unique_ptr<BlockDirectory> observe_errors(std::unique_ptr<BlockDirectory> directory,
                                               std::function<void(const Error&)> on_error);

}  // namespace nyala
