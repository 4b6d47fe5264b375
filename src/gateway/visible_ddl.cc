#include "gateway/visible_ddl.h"

#include <algorithm>
#include <chrono>
#include <span>

#include "gateway/backend_client.h"
#include "gateway/shared_state.h"

extern "C" {
#include <utils/array.h>
#include <utils/fmgrprotos.h>
}

namespace nyala {
namespace {

constexpr auto kMaxWait = std::chrono::seconds(10);
constexpr int kPollMicroseconds = 1000;

/// Requires PostgreSQL mode.
bool is_blocking_catalog_worker() {
  ArrayType* blockers = DatumGetArrayTypeP(
      DirectFunctionCall1(pg_blocking_pids, Int32GetDatum(get_shared_state().catalog_worker_pid)));
  const std::span pids(reinterpret_cast<const int32*>(ARR_DATA_PTR(blockers)),
                       ArrayGetNItems(ARR_NDIM(blockers), ARR_DIMS(blockers)));
  const bool is_blocking = std::ranges::contains(pids, MyProcPid);
  pfree(blockers);
  return is_blocking;
}

}  // namespace

void wait_for_visible_ddl() {
  const Timestamp commit_time =
      get_backend_client().get_async_client().get_statistics().catalog_commit_time;
  const auto is_applied = [&] {
    return get_registration().applied_commit_time >= commit_time.value;
  };
  if (is_applied()) return;
  const auto deadline = std::chrono::steady_clock::now() + kMaxWait;
  do {
    if (pg_call(is_blocking_catalog_worker) || std::chrono::steady_clock::now() > deadline) {
      throw SqlError{.sqlstate = ERRCODE_T_R_SERIALIZATION_FAILURE,
                     .message = "could not serialize access because of concurrent DDL",
                     .detail =
                         "The statement has read rows of a transaction whose DDL this "
                         "gateway has not applied yet.",
                     .hint = "Retry the transaction."};
    }
    pg_call([] {
      pg_usleep(kPollMicroseconds);
      CHECK_FOR_INTERRUPTS();
    });
  } while (!is_applied());
}

}  // namespace nyala
