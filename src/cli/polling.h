// Waiting, in commands that run outside an event loop.
#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

namespace nyala {

/// Calls `is_done` until it returns true or `timeout` has elapsed, and returns its last result. The
/// interval grows with the time waited, from 2 to 200 milliseconds.
template <class Predicate>
bool poll_until(std::chrono::nanoseconds timeout, Predicate is_done) {
  using namespace std::chrono_literals;
  const auto start_time = std::chrono::steady_clock::now();
  while (!is_done()) {
    const std::chrono::nanoseconds elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= timeout) return false;
    std::this_thread::sleep_for(std::clamp<std::chrono::nanoseconds>(elapsed / 20, 2ms, 200ms));
  }
  return true;
}

}  // namespace nyala
