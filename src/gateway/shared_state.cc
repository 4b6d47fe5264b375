#include "gateway/shared_state.h"

#include <sys/mman.h>

#include <new>

#include "gateway/context/backend_context.h"

extern "C" {
#include <storage/lwlock.h>
#include <storage/shmem.h>
}

namespace nyala {
namespace {

constexpr char kName[] = "nyala";

}  // namespace

void request_shared_state() {
  RequestAddinShmemSpace(sizeof(SharedState));
  RequestNamedLWLockTranche(kName, 1);
}

void initialize_shared_state() {
  bool is_present = false;
  auto* shared_state = new (ShmemInitStruct(kName, sizeof(SharedState), &is_present)) SharedState{};
  get_process_context().shared_state = shared_state;
  shared_state->table_cache_lock = &GetNamedLWLockTranche(kName)->lock;
  if (!pg_strong_random(&shared_state->reader_id, sizeof shared_state->reader_id)) {
    ereport(FATAL, errmsg("could not generate the gateway's reader ID"));
  }
}

void create_registration() {
  void* memory = mmap(nullptr, sizeof(Registration), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("could not map shared memory: %m"));
  get_process_context().registration = new (memory) Registration{};
}

SharedState& get_shared_state() { return *get_process_context().shared_state; }
Registration& get_registration() { return *get_process_context().registration; }

}  // namespace nyala
