#include "storage/allocation_scope.h"

namespace nyala::storage {
namespace {

constinit thread_local AllocationScope* current_scope = nullptr;

}  // namespace

AllocationScope::AllocationScope(SharedContext& context)
    : context_(context), lock_(context.shortage_mutex, std::defer_lock) {
  if (current_scope == nullptr) current_scope = this;
}

AllocationScope::~AllocationScope() {
  if (current_scope == this) current_scope = nullptr;
}

void AllocationScope::prepare_allocation(size_t size_bytes) {
  if (current_scope == nullptr) return;
  SharedContext& context = current_scope->context_;
  current_scope->announcement_.set_bytes(size_bytes);
  context.evict_excess();
  if (current_scope->lock_ || !context.has_excess_heap()) return;
  current_scope->announcement_.set_bytes(0);
  current_scope->lock_.lock();
  current_scope->announcement_.set_bytes(size_bytes);
  context.evict_excess();
}

}  // namespace nyala::storage
