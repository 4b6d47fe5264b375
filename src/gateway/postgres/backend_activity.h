// Lets other threads of a backend find out whether it is idle.
#pragma once

#include <chrono>
#include <functional>

namespace nyala {

/// The result samples the backend's state, and returns false once all samples of `idle_timeout`
/// have found it waiting for its client without a new statement. One thread at a time may call it.
std::function<bool()> make_activity_check(std::chrono::steady_clock::duration idle_timeout);

}  // namespace nyala
