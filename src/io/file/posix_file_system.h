// The real FileSystem. Internal to src/io.
#pragma once

#include <memory>

#include "io/file_system.h"
#include "io/runtime/thread_pool.h"

namespace nyala {

/// File::write_durably runs on `durable_writer`, which must have one thread, and completes on
/// `loop`.
std::unique_ptr<FileSystem> create_posix_file_system(EventLoop& loop, ThreadPool& durable_writer);

}  // namespace nyala
