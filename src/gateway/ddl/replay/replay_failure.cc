#include "gateway/ddl/replay/replay_failure.h"

#include <optional>

#include "gateway/context/backend_context.h"
#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/migration/restored_locks.h"
#include "gateway/ddl/statement/temporary_objects.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"

extern "C" {
#include <catalog/pg_depend_d.h>
#include <storage/lmgr.h>
}

namespace nyala {
namespace {

enum class SkipPolicy : uint8_t {
  kNever,
  /// If the step fails in the same way without any temporary object.
  kAfterProbe,
  kAlways,
};

}  // namespace

struct ReplayFailures {
  SkipPolicy skip_policy = SkipPolicy::kNever;
  std::vector<LockInstanceData> failed_step_locks;
};

namespace {

ReplayFailures& get_failures() { return get_process_context().replay_failures.get_state(); }

/// Changes nothing.
bool fails_without_temporary_objects(const std::function<void()>& step, const SqlError& error) {
  // This is also the error of a catalog row that a session has changed concurrently.
  if (error.sqlstate == ERRCODE_INTERNAL_ERROR) return false;
  bool has_same_error = false;
  catch_permanent_error([&] {
    // No temporary object can be dropped before the check below.
    pg_call([] { LockRelationOid(DependRelationId, ShareLock); });
    drop_temporary_objects(list_temporary_objects());
    const std::optional<SqlError> repeated_error = catch_permanent_error(step);
    has_same_error = repeated_error && repeated_error->message == error.message &&
                     list_temporary_objects().empty();
    throw SqlError{.message = "the probe is rolled back"};
  });
  restore_worker_role();
  return has_same_error;
}

}  // namespace

void reset_replay_failures(bool is_isolated) {
  get_failures().skip_policy = is_isolated ? SkipPolicy::kAlways : SkipPolicy::kNever;
}

bool try_replay_step(const std::string& consequence, const std::function<void()>& step) {
  const std::optional<SqlError> error =
      catch_permanent_error(step, [] { get_failures().failed_step_locks = list_object_locks(); });
  restore_worker_role();
  if (!error) return true;
  if (get_failures().skip_policy == SkipPolicy::kNever ||
      (get_failures().skip_policy == SkipPolicy::kAfterProbe &&
       !fails_without_temporary_objects(step, *error))) {
    throw SqlError(*error);
  }
  log_error(consequence, *error);
  return false;
}

void remove_replay_obstacles() {
  if (!get_shared_state().is_serving) {
    const uint64_t session_count = execute_sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL) "
        "WHERE backend_type = 'client backend' AND datid IS NOT NULL");
    if (session_count > 0) return;
    drop_orphaned_objects();
    get_failures().skip_policy = SkipPolicy::kAlways;
    return;
  }
  if (drop_orphaned_objects()) return;
  const std::vector<TemporaryObject> objects = list_temporary_objects();
  std::set<int> pids = find_dependent_sessions(objects, get_failures().failed_step_locks);
  if (pids.empty() && get_failures().skip_policy == SkipPolicy::kNever) {
    get_failures().skip_policy = SkipPolicy::kAfterProbe;
  } else if (pids.empty()) {
    for (const TemporaryObject& object : objects) pids.insert(object.session_pid);
    pids.erase(0);
  }
  for (const int pid : pids) terminate_session(pid);
}

}  // namespace nyala
