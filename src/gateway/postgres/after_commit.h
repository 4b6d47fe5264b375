// Runs code once other sessions see the catalog changes of the committing transaction.
#pragma once

#include <cstdint>

#include "gateway/postgres.h"

namespace nyala {

/// Call it at most once per Function, at XACT_EVENT_COMMIT. Neither it nor Function raises an
/// error.
template <void (*Function)(uint64_t)>
void call_after_commit(uint64_t argument) {
  // PostgreSQL sends the invalidation messages after this event, and then resets the context. An
  // allocation could fail.
  static MemoryContextCallback callback{
      .func = [](void* pointer) { Function(DatumGetUInt64(PointerGetDatum(pointer))); }};
  callback.arg = DatumGetPointer(UInt64GetDatum(argument));
  MemoryContextRegisterResetCallback(TopTransactionContext, &callback);
}

}  // namespace nyala
