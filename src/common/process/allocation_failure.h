// Gives the allocations that bypass operator new its reaction to a lack of memory.
#pragma once

#include <new>

namespace nyala {

/// Returns if the allocation should be repeated. Throws std::bad_alloc without a new-handler.
inline void handle_allocation_failure() {
  const std::new_handler handler = std::get_new_handler();
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

/// Returns the first result of `allocate` that is not null.
template <class Allocate>
auto* repeat_allocation(Allocate allocate) {
  while (true) {
    if (auto* object = allocate()) [[likely]]
      return object;
    handle_allocation_failure();
  }
}

}  // namespace nyala
