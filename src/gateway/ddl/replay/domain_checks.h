// A domain's constraint can fail in a replay although it has held in the original statement: it can
// depend on the session or the time, or call a function that the worker rejects. Requires C++ mode.
#pragma once

#include <functional>

namespace nyala {

/// Runs `step`. If that fails with an error that is not transient, undoes it, and runs it again
/// while the condition of every domain's CHECK constraint is TRUE.
void retry_without_domain_checks(const std::function<void()>& step);

}  // namespace nyala
