// The hooks for the start of the postmaster and of a session.
#include "gateway/catalog/catalog_check.h"
#include "gateway/connection_limit.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/replay_conflict.h"
#include "gateway/groups/group_slots.h"
#include "gateway/hooks/hooks.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/shared_state.h"
#include "gateway/write/retry/client_protocol.h"

extern "C" {
#include <libpq/auth.h>
#include <storage/ipc.h>
}

namespace nyala {
namespace {

void dispatch_shared_memory_request() {
  previous_hook<shmem_request_hook>();
  request_shared_state();
  request_statement_memory();
  request_group_memory();
}

void dispatch_shared_memory_startup() {
  previous_hook<shmem_startup_hook>();
  initialize_shared_state();
  initialize_statement_memory();
  initialize_group_memory();
}

void dispatch_authentication(Port* port, int status) {
  previous_hook<ClientAuthentication_hook>(port, status);
  // The other checks need a catalog that has caught up.
  check_gateway_ready();
  // Also after a rejection, which may stem from a stale password.
  if (status != STATUS_EOF) confirm_login();
  confirm_later_errors();
  // The limit comes from the catalog that was just confirmed.
  if (status == STATUS_OK) check_connection_limit(port->user_name);
  accept_replay_conflicts();
  if (status != STATUS_OK) return;
  intercept_replies();
  start_statement_recording();
}

}  // namespace

void install_process_hooks() {
  install_hook<shmem_request_hook>(dispatch_shared_memory_request);
  install_hook<shmem_startup_hook>(dispatch_shared_memory_startup);
  install_hook<ClientAuthentication_hook>(dispatch_authentication);
}

}  // namespace nyala
