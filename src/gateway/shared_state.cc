#include "gateway/shared_state.h"

#include <sys/mman.h>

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
Registration* registration = nullptr;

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
  void* memory = mmap(nullptr, sizeof(Registration), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("could not map shared memory: %m"));
  registration = new (memory) Registration{};
  previous_request_hook = std::exchange(shmem_request_hook, request_shared_memory);
  previous_startup_hook = std::exchange(shmem_startup_hook, initialize_shared_memory);
}

SharedState& get_shared_state() { return *shared_state; }
Registration& get_registration() { return *registration; }

}  // namespace nyala
