// A read-only File whose contents are in memory.
#pragma once

#include "io/file_system.h"

namespace nyala {

/// Its methods that write return kUnsupported.
std::shared_ptr<File> make_memory_file(std::string contents);

}  // namespace nyala
