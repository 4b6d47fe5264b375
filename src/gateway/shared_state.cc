#include "gateway/shared_state.h"

#include <new>
#include <utility>

extern "C" {
#include <storage/ipc.h>
#include <storage/lwlock.h>
#include <storage/shmem.h>
}

namespace nyala {
namespace {

constexpr char kName[] = "nyala";

shmem_request_hook_type previous_request_hook = nullptr;
shmem_startup_hook_type previous_startup_hook = nullptr;
SharedState* shared_state = nullptr;

void request_shared_memory() {
  if (previous_request_hook != nullptr) previous_request_hook();
  RequestAddinShmemSpace(sizeof(SharedState));
  RequestNamedLWLockTranche(kName, 1);
}

/// Runs in the postmaster, whose children inherit the pointer.
void initialize_shared_memory() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  bool is_present = false;
  shared_state = new (ShmemInitStruct(kName, sizeof(SharedState), &is_present)) SharedState{};
  shared_state->table_cache_lock = &GetNamedLWLockTranche(kName)->lock;
  if (!pg_strong_random(&shared_state->reader_id, sizeof shared_state->reader_id)) {
    ereport(FATAL, errmsg("could not generate the gateway's reader ID"));
  }
}

}  // namespace

void install_shared_state_hooks() {
  previous_request_hook = std::exchange(shmem_request_hook, request_shared_memory);
  previous_startup_hook = std::exchange(shmem_startup_hook, initialize_shared_memory);
}

SharedState& get_shared_state() { return *shared_state; }

}  // namespace nyala
