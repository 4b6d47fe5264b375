// Runs another program to its end.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/result.h"

namespace nyala {

/// Discards the standard output of `arguments`, and fails unless it exits with status 0. Once
/// `is_interrupted` returns true, kills the process and returns kCancelled.
Result<void> run_child_process(
    std::vector<std::string> arguments,
    const std::function<bool()>& is_interrupted = [] { return false; });

}  // namespace nyala
