// Makes writes, flushes and merges decode and encode their pages one at a time while memory is
// short.
#pragma once

#include <mutex>

#include "storage/cache/shared_context.h"

namespace nyala::storage {

/// The scope of a unit of work on the current thread, such as the flush of one block. Within it,
/// the thread must not acquire a store's writer_mutex or wait for other work.
class AllocationScope {
 public:
  /// Has no effect within another scope.
  explicit AllocationScope(SharedContext& context);
  AllocationScope(const AllocationScope&) = delete;
  ~AllocationScope();

  /// Call it before allocating about `size_bytes`, without a store's mutex. Within a scope, it
  /// evicts to keep the heap within its limit. If that fails, it waits until every other scope for
  /// which that has failed has ended.
  static void prepare_allocation(size_t size_bytes);

 private:
  SharedContext& context_;
  std::unique_lock<std::mutex> lock_;
  /// The argument of the last prepare_allocation.
  MemoryCharge announcement_{context_.announced_memory};
};

}  // namespace nyala::storage
