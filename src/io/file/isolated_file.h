// A file on an isolated disk. Internal to src/io.
#pragma once

#include "io/file/disk_threads.h"

namespace nyala {

/// Returns a File that runs the operations of `file` on `threads`, except for reads from the
/// kernel's page cache. It must not outlive `threads`.
std::shared_ptr<File> isolate_file(std::shared_ptr<File> file, DiskThreads& threads);

}  // namespace nyala
