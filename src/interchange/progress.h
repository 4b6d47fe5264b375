// How a long operation reports to its caller.
#pragma once

#include <functional>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Both functions run on the operation's calling thread.
struct ProgressObserver {
  /// `fraction` is the finished part of `stage`, from 0 to 1. An error cancels the operation.
  std::function<Result<void>(std::string_view stage, double fraction)> report_progress;
  /// Receives a fact that the user should know, such as that lines were skipped.
  std::function<void(std::string_view)> report_notice;
};

}  // namespace nyala
