#include "gateway/read/executor/recoverable_call.h"

#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <utils/resowner.h>
}

namespace nyala {

bool try_in_subtransaction(absl::FunctionRef<void()> function) {
  return pg_call([&] {
    const MemoryContext caller_context = CurrentMemoryContext;
    const ResourceOwner caller_owner = CurrentResourceOwner;
    ErrorData* volatile error = nullptr;
    BeginInternalSubTransaction(nullptr);
    MemoryContextSwitchTo(caller_context);
    PG_TRY();
    {
      function();
      ReleaseCurrentSubTransaction();
    }
    PG_CATCH();
    {
      MemoryContextSwitchTo(caller_context);
      error = CopyErrorData();
      FlushErrorState();
      RollbackAndReleaseCurrentSubTransaction();
    }
    PG_END_TRY();
    MemoryContextSwitchTo(caller_context);
    CurrentResourceOwner = caller_owner;
    if (error != nullptr &&
        ERRCODE_TO_CATEGORY(error->sqlerrcode) == ERRCODE_OPERATOR_INTERVENTION) {
      ReThrowError(error);
    }
    return error == nullptr;
  });
}

}  // namespace nyala
