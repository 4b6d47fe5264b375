#include "client/master_call.h"

#include "gateway/catalog/visible_ddl.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/query_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/after_commit.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/snapshot.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"

extern "C" {
#include <utils/array.h>
#include <utils/fmgrprotos.h>
}

namespace nyala {
namespace {

constexpr auto kMaxWait = std::chrono::seconds(10);
constexpr int kPollMicroseconds = 1000;
constexpr auto kMasterPollInterval = std::chrono::milliseconds(500);

}  // namespace

struct TransactionCatalogUses {
  /// Of the transaction's write statements, without repetitions.
  std::vector<CatalogUse> write_uses;
  /// From the planning of a statement until its start.
  std::optional<CatalogVersion> planning_version;
  /// Set if the transaction has committed DDL. It is 0 if that has no rows.
  std::optional<Timestamp> own_commit_time;
  bool is_plan_stale = false;
};

namespace {

TransactionCatalogUses& get_uses() { return get_transaction_context().catalog_uses.get_state(); }

Timestamp get_observed_commit_time() {
  return get_backend_client().get_async_client().get_statistics().catalog_commit_time;
}

/// Returns UINT64_MAX if the masters do not answer.
uint64_t fetch_last_position() {
  pb::ReadDdlLogRequest request;
  request.set_after_position(kEndOfDdlLog);
  return call_master(get_backend_client(), kReadDdlLogMethod, request, kMasterPollInterval)
      .transform(&pb::ReadDdlLogResponse::last_position)
      .value_or(UINT64_MAX);
}

void wait_until_applied(Timestamp commit_time) {
  AppliedCommits& commits = get_registration().applied_commits;
  if (commits.get_last_time() >= commit_time) return;
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t last_position = UINT64_MAX;
  while (commits.get_last_time() < commit_time) {
    // The log lacks the entry of a commit only after the masters were recovered from an old disk.
    if (get_shared_state().applied_position >= last_position)
      return commits.add_commit(commit_time);
    const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
    get_uses().is_plan_stale = pg_call(is_blocking_catalog_worker);
    if (get_uses().is_plan_stale || elapsed_time > kMaxWait) {
      throw_concurrent_ddl(
          "The transaction uses rows of another, whose DDL this gateway has not applied yet.");
    }
    if (last_position == UINT64_MAX && elapsed_time > kMasterPollInterval) {
      last_position = fetch_last_position();
    }
    pg_call([] {
      pg_usleep(kPollMicroseconds);
      CHECK_FOR_INTERRUPTS();
    });
  }
}

/// Requires that the gateway has applied the commits through `commit_time`.
void check_catalog_use(CatalogUse& use, Timestamp commit_time) {
  if (use.get_commit_time() < commit_time &&
      get_registration().applied_commits.may_have_commit(use.get_commit_time(), commit_time) &&
      !use.revalidate_objects()) {
    get_uses().is_plan_stale = true;
    throw_concurrent_ddl(
        "The transaction uses rows of another, which has changed a privilege, role, function or "
        "type that it depends on.");
  }
}

void record_write(CatalogUse use) {
  if (std::ranges::any_of(get_uses().write_uses,
                          std::bind_front(&CatalogUse::has_same_objects, &use)))
    return;
  use.copy_permissions(TopTransactionContext);
  get_uses().write_uses.push_back(std::move(use));
}

void publish_catalog_commit(uint64_t commit_time) {
  announce_catalog_change();
  get_registration().applied_commits.add_commit({commit_time});
}

bool is_write(const PlannedStmt* planned) {
  return planned->commandType != CMD_SELECT || planned->hasModifyingCTE;
}

}  // namespace

PlannedStmt* record_planning_version(const PlannerCall& call, NextPlanner plan_next) {
  const CatalogVersion version = cpp_call(refresh_catalog_version);
  PlannedStmt* planned = plan_next(call);
  get_uses().planning_version = version;
  return planned;
}

void record_catalog_use(const ExecutorStartCall& call, NextStep<ExecutorStartCall> run_next) {
  const QueryDesc* query = call.query;
  const PlannedStmt* planned = query->plannedstmt;
  // A cached plan is valid for the invalidations that the backend has processed so far.
  const bool is_cached = !get_uses().planning_version;
  CatalogVersion version =
      std::exchange(get_uses().planning_version, {}).value_or(get_catalog_version());
  cpp_call([&] {
    if (CatalogUse(version, planned, NIL).revalidate_objects(is_cached))
      version = get_catalog_version();
    if (is_write(planned) && planned->invalItems != NIL) record_write({version, planned, NIL});
  });
  run_next(call);
  cpp_call([&] {
    const auto use = std::make_shared<CatalogUse>(version, planned, planned->permInfos);
    get_query_context(query->estate).catalog_use = use;
    // A cursor or a transaction takes its snapshot here, after the check of its privileges.
    if (find_statement_timestamp(query->estate)) use->check_access();
  });
}

void record_write_permissions(List* permissions) {
  foreach_node(RTEPermissionInfo, permission, permissions) {
    if ((permission->requiredPerms & (ACL_INSERT | ACL_UPDATE | ACL_DELETE)) == 0) continue;
    cpp_call([&] { record_write({get_catalog_version(), nullptr, permissions}); });
    break;
  }
}

void throw_concurrent_ddl(std::string detail) {
  throw SqlError{.sqlstate = ERRCODE_T_R_SERIALIZATION_FAILURE,
                 .message = "could not serialize access because of concurrent DDL",
                 .detail = std::move(detail),
                 .hint = "Retry the transaction."};
}

bool is_blocking_catalog_worker() {
  ArrayType* blockers = DatumGetArrayTypeP(
      DirectFunctionCall1(pg_blocking_pids, Int32GetDatum(get_shared_state().catalog_worker_pid)));
  const std::span pids(reinterpret_cast<const int32*>(ARR_DATA_PTR(blockers)),
                       ArrayGetNItems(ARR_NDIM(blockers), ARR_DIMS(blockers)));
  const bool is_blocking = std::ranges::contains(pids, MyProcPid);
  pfree(blockers);
  return is_blocking;
}

void wait_for_visible_ddl() { wait_until_applied(get_observed_commit_time()); }

void check_read_catalog(Timestamp snapshot) {
  const Timestamp commit_time =
      std::min(get_observed_commit_time(), snapshot ? snapshot : kMaxTimestamp);
  wait_until_applied(commit_time);
  for (const StatementContext& context : list_statement_contexts()) {
    if (const QueryContext* query = find_query_context(context.running_query)) {
      check_catalog_use(*query->catalog_use, commit_time);
    }
  }
}

Timestamp check_write_catalog() {
  get_uses().is_plan_stale = false;
  const Timestamp commit_time = get_observed_commit_time();
  wait_until_applied(commit_time);
  Timestamp applied_time = get_registration().applied_commits.get_last_time();
  for (CatalogUse& use : get_uses().write_uses) {
    check_catalog_use(use, commit_time);
    // This saves a rejection. A changed object matters only if the DDL's transaction shares a
    // tablet.
    if (use.get_commit_time() < applied_time) use.revalidate_objects();
    applied_time = std::min(applied_time, use.get_commit_time());
  }
  return std::max(applied_time, commit_time);
}

void check_unapplied_ddl() {
  const uint64_t last_position = fetch_last_position();
  const auto deadline = std::chrono::steady_clock::now() + kMaxWait;
  while (last_position != UINT64_MAX && get_shared_state().applied_position < last_position &&
         std::chrono::steady_clock::now() < deadline) {
    if (pg_call(is_blocking_catalog_worker)) {
      mark_plan_stale();
      throw_concurrent_ddl("The definition of a written table has changed.");
    }
    pg_call([] {
      pg_usleep(kPollMicroseconds);
      CHECK_FOR_INTERRUPTS();
    });
  }
}

bool has_stale_plan() { return get_uses().is_plan_stale; }

void mark_plan_stale() { get_uses().is_plan_stale = true; }

void clear_write_uses() {
  get_uses().write_uses.clear();
  get_uses().is_plan_stale = false;
}

bool has_later_catalog_commit(Timestamp applied_catalog_time) {
  return get_observed_commit_time() > applied_catalog_time;
}

bool is_write_running() {
  return std::ranges::any_of(list_statement_contexts(), [](const StatementContext& context) {
    // The abort of a subtransaction may have freed the query.
    return find_query_context(context.running_query) != nullptr &&
           is_write(context.running_query->es_plannedstmt);
  });
}

void record_own_catalog_commit(Timestamp commit_time) { get_uses().own_commit_time = commit_time; }

void publish_own_catalog_commit() {
  if (const std::optional<Timestamp> commit_time = get_uses().own_commit_time)
    call_after_commit<publish_catalog_commit>(commit_time->value);
}

}  // namespace nyala
