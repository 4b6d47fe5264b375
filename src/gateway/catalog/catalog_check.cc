#include "client/master_call.h"

#include "gateway/catalog/catalog_check.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <optional>

#include "gateway/backend_client.h"
#include "gateway/catalog/partition_errors.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_filter.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/gateway_transaction.h"
#include "io/backoff.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"

extern "C" {
#include <catalog/namespace.h>
#include <postmaster/postmaster.h>
#include <storage/proc.h>
#include <tcop/tcopprot.h>
#include <utils/guc_tables.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// After this long without an answer, a probe also asks another tablet and the masters.
constexpr Duration kHedgeDelay = 100ms;
constexpr Duration kMaxHedgeDelay = 1s;
constexpr Backoff<Duration> kHedgeBackoff{kHedgeDelay, kMaxHedgeDelay};
constexpr Duration kProbeTimeout = 10s;

/// The current statement, together with the unconfirmed ones before it in its transaction.
struct StatementCheck {
  /// Of the oldest of these statements.
  uint64_t registration_position = 0;
  uint64_t generation = 0;
  /// ClientStatistics::call_count when the current one began.
  uint64_t call_count = 0;
  /// Tells the current statement from the next.
  TimestampTz start_time = 0;
  bool is_confirmed_without_tablet = false;
};

}  // namespace

struct PendingCatalogCheck {
  std::optional<StatementCheck> check;
};

struct CatalogCheckHistory {
  /// The Registration::start_time under which this backend last began a statement.
  TimestampTz known_start_time = 0;
  /// The start time of the last statement whose errors need no probe, even without a
  /// StatementCheck.
  TimestampTz confirmed_start_time = 0;
  /// Selects the table and the tablet of the next probe.
  size_t probe_index = 0;
};

namespace {

CatalogCheckHistory& get_history() { return get_session_context().catalog_checks.get_state(); }

std::optional<StatementCheck>& get_current_check() {
  return get_transaction_context().catalog_check.get_state().check;
}

ClientStatistics get_statistics() {
  return get_backend_client().get_async_client().get_statistics();
}

[[noreturn]] void reject_statement(std::string detail) {
  // With this SQLSTATE, libpq tries the next host of a connection string.
  throw SqlError{.sqlstate = ClientAuthInProgress ? ERRCODE_CANNOT_CONNECT_NOW
                                                  : ERRCODE_T_R_SERIALIZATION_FAILURE,
                 .message = "this gateway cannot show that it has applied all DDL",
                 .detail = std::move(detail),
                 .hint = "Retry, or use another gateway. If this persists, see gateway.log."};
}

bool is_confirmed() {
  return get_current_check()->is_confirmed_without_tablet ||
         get_statistics().last_confirmed_call > get_current_check()->call_count;
}

/// Returns false if the statement has begun already.
bool begin_check() {
  std::optional<StatementCheck>& current_check = get_current_check();
  const TimestampTz start_time = GetCurrentStatementStartTimestamp();
  if (current_check && current_check->start_time == start_time) return false;
  const Registration& registration = get_registration();
  StatementCheck check{.call_count = get_statistics().call_count, .start_time = start_time};
  check.generation = registration.generation;
  check.registration_position = registration.position;
  if (!get_shared_state().is_serving) reject_statement("It is starting or stopping.");
  // No hook runs before the parser, which may have used the catalog from before a catch-up.
  const TimestampTz registration_time = registration.start_time;
  if (std::exchange(get_history().known_start_time, registration_time) != registration_time &&
      start_time <= registration_time) {
    reject_statement("It was still catching up when the statement began.");
  }
  if (current_check && !is_confirmed()) {
    check.generation = current_check->generation;
    check.registration_position = current_check->registration_position;
  }
  current_check = check;
  return true;
}

void begin_statement() {
  // Within a transaction block, PostgreSQL does this only when it takes a new lock.
  if (begin_check()) pg_call([] { AcceptInvalidationMessages(); });
}

/// Returns nullptr if the gateway knows no tablet.
TableHandle find_probe_table() {
  const auto& table_ids = get_registration().probe_table_ids;
  for (size_t offset = 0; offset < table_ids.size(); ++offset) {
    const TableId id{
        table_ids[(MyProcPid + get_history().probe_index + offset) % table_ids.size()]};
    TableHandle table = id ? find_cached_table(id) : nullptr;
    if (table != nullptr && !table->tablets.empty()) return table;
  }
  return nullptr;
}

/// Asks the timestamp tablet at first, and then also the masters, until any has answered.
class GenerationProbe {
 public:
  ~GenerationProbe() {
    for (const OperationId id : operations_) client_.get_async_client().cancel_operation(id);
  }

  void run_probe(Duration timeout = kProbeTimeout) {
    const auto deadline = Clock::now() + timeout;
    for (Duration delay = kHedgeDelay;; delay = kHedgeBackoff.get_next_delay(delay)) {
      if (!ask_tablet()) ask_all_servers();
      if (delay > kHedgeDelay) ask_masters();
      const auto hedge_time = std::min(Clock::now() + delay, deadline);
      const auto is_answered = [&] {
        return is_confirmed() || answers_->is_fenced || answers_->is_confirmed_without_tablet;
      };
      if (!client_.wait_until([&] { return is_answered() || Clock::now() > hedge_time; })) {
        throw_error({ErrorCode::kCancelled, "interrupted while confirming the catalog"});
      }
      get_current_check()->is_confirmed_without_tablet = answers_->is_confirmed_without_tablet;
      if (is_confirmed()) return;
      if (answers_->is_fenced) reject_statement("It has missed DDL, and has not caught up yet.");
      if (Clock::now() > deadline) reject_statement("It reaches neither a tablet nor the masters.");
      ++get_history().probe_index;
    }
  }

 private:
  /// Shared with callbacks that can outlive the probe.
  struct Answers {
    bool is_fenced = false;
    bool is_confirmed_without_tablet = false;
  };

  bool ask_tablet() {
    const TableHandle table = find_probe_table();
    if (table == nullptr) return false;
    operations_.push_back(client_.get_async_client().confirm_generation(
        table, [answers = answers_](const Result<void>& result) {
          answers->is_fenced |= !result && result.error().code == ErrorCode::kStaleCatalog;
        }));
    return true;
  }

  void ask_all_servers() {
    for (const Address& address : list_cached_server_addresses()) {
      operations_.push_back(client_.get_async_client().check_generation(
          address, [answers = answers_](const Result<void>& result) {
            answers->is_fenced |= !result && result.error().code == ErrorCode::kStaleCatalog;
            answers->is_confirmed_without_tablet |= result.has_value();
          }));
    }
  }

  void ask_masters() {
    pb::ReadDdlLogRequest request;
    request.set_after_position(kEndOfDdlLog);
    client_.get_async_client().get_master_client().send_call(
        kReadDdlLogMethod, request, 2 * kMaxHedgeDelay,
        [answers = answers_](const Result<pb::ReadDdlLogResponse>& response) {
          if (!response) return;
          const bool is_current = get_statement_generation() >= response->gateway_fence();
          (is_current ? answers->is_confirmed_without_tablet : answers->is_fenced) = true;
        });
  }

  BlockingClient& client_ = get_backend_client();
  std::shared_ptr<Answers> answers_ = std::make_shared<Answers>();
  std::vector<OperationId> operations_;
};

/// Any other error may stem from a name, privilege, constraint or function that DDL has changed.
bool is_independent_error(int sqlstate) {
  constexpr std::array kCategories = {ERRCODE_CONNECTION_EXCEPTION,
                                      ERRCODE_INVALID_TRANSACTION_STATE,
                                      ERRCODE_INVALID_SQL_STATEMENT_NAME,
                                      ERRCODE_INVALID_CURSOR_NAME,
                                      ERRCODE_SAVEPOINT_EXCEPTION,
                                      ERRCODE_TRANSACTION_ROLLBACK,
                                      ERRCODE_INSUFFICIENT_RESOURCES,
                                      ERRCODE_OPERATOR_INTERVENTION,
                                      ERRCODE_SYSTEM_ERROR,
                                      ERRCODE_INTERNAL_ERROR};
  return std::ranges::contains(kCategories, ERRCODE_TO_CATEGORY(sqlstate));
}

/// PostgreSQL stops the timer of statement_timeout before it reports an error.
Duration get_error_probe_timeout() {
  if (StatementTimeout == 0) return kProbeTimeout;
  return std::clamp<Duration>(std::chrono::milliseconds(StatementTimeout), kMaxHedgeDelay,
                              kProbeTimeout);
}

std::optional<SqlError> confirm_error(int sqlstate) {
  if (is_independent_error(sqlstate) ||
      get_history().confirmed_start_time == GetCurrentStatementStartTimestamp()) {
    return std::nullopt;
  }
  // No transaction may follow that would end the check.
  const absl::Cleanup restore_check = [check = get_current_check()] {
    get_current_check() = check;
  };
  try {
    begin_check();
    if (!is_confirmed()) GenerationProbe().run_probe(get_error_probe_timeout());
  } catch (const SqlError& rejection) {
    return rejection;
  }
  return std::nullopt;
}

/// Implements ErrorFilter.
std::optional<SqlError> filter_error(int sqlstate, std::string_view message) {
  return confirm_error(sqlstate).or_else(
      [&] { return explain_partition_error(sqlstate, message); });
}

// All of the following require PostgreSQL mode.

bool serves_client() { return AmRegularBackendProcess(); }

void confirm_statement() {
  cpp_call([] {
    if (!get_current_check() || get_transaction().is_committed()) return;
    wait_for_visible_ddl();
    if (!is_confirmed()) GenerationProbe().run_probe();
  });
}

void begin_confirmed_statement() {
  cpp_call(begin_statement);
  confirm_statement();
}

/// True for a statement such as SELECT 1, with which pools test their connections.
bool is_independent_of_catalog(const QueryDesc* query) {
  const PlannedStmt* planned = query->plannedstmt;
  const Plan* plan = planned->planTree;
  if (planned->relationOids != NIL || planned->invalItems != NIL || planned->subplans != NIL ||
      nodeTag(plan) != T_Result || plan->lefttree != nullptr || plan->qual != NIL ||
      reinterpret_cast<const ::Result*>(plan)->resconstantqual != nullptr) {
    return false;
  }
  foreach_node(TargetEntry, entry, plan->targetlist) {
    if (!IsA(entry->expr, Const) && !IsA(entry->expr, Param)) return false;
  }
  // The plan has no trace of a function call that the planner has evaluated.
  return query->sourceText != nullptr && strchr(query->sourceText, '(') == nullptr;
}

bool uses_nyala_table(const PlannedStmt* planned) {
  foreach_oid(relation_id, planned->relationOids) {
    if (is_nyala_relation(relation_id)) return true;
  }
  return false;
}

/// Passes rows on to another receiver once the statement is confirmed.
struct CheckingReceiver {
  DestReceiver methods;
  DestReceiver* target;
  bool is_checked;
};

CheckingReceiver make_checking_receiver(DestReceiver* target) {
  const auto receive_row = [](TupleTableSlot* row, DestReceiver* self) {
    auto* receiver = reinterpret_cast<CheckingReceiver*>(self);
    if (!std::exchange(receiver->is_checked, true)) confirm_statement();
    return receiver->target->receiveSlot(row, receiver->target);
  };
  const auto start_receiver = [](DestReceiver* self, int operation, TupleDesc descriptor) {
    DestReceiver* inner = reinterpret_cast<CheckingReceiver*>(self)->target;
    inner->rStartup(inner, operation, descriptor);
  };
  const auto stop_receiver = [](DestReceiver* self) {
    DestReceiver* inner = reinterpret_cast<CheckingReceiver*>(self)->target;
    inner->rShutdown(inner);
  };
  return {{receive_row, start_receiver, stop_receiver, nullptr, target->mydest}, target, false};
}

void run_query(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  QueryDesc* const query = call.query;
  CheckingReceiver receiver = make_checking_receiver(query->dest);
  query->dest = &receiver.methods;
  PG_TRY();
  {
    run_next(call);
  }
  PG_FINALLY();
  {
    query->dest = receiver.target;
  }
  PG_END_TRY();
  confirm_statement();
}

/// The tablets check the rows of a write when they get them, after which no error may follow. Only
/// a write that sends none, or that shows values long before its commit, needs a probe.
void run_write(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  QueryDesc* const query = call.query;
  const uint64_t call_count = cpp_call(get_statistics).call_count;
  run_next(call);
  const bool has_no_rows =
      query->estate->es_processed == 0 && cpp_call(get_statistics).call_count == call_count;
  if (has_no_rows || query->plannedstmt->resultRelations != NIL ||
      (query->plannedstmt->hasReturning && IsTransactionBlock() &&
       !get_transaction().has_deferred_writes())) {
    confirm_statement();
  }
}

bool needs_privilege(const char* setting_name) {
  const config_generic* setting = find_option(setting_name, false, true, DEBUG5);
  return (setting != nullptr && setting->context == PGC_SUSET) ||
         pg_strcasecmp(setting_name, "role") == 0 ||
         pg_strcasecmp(setting_name, "session_authorization") == 0;
}

void check_utility_statement(Node* statement) {
  switch (nodeTag(statement)) {
    case T_ClosePortalStmt:
    case T_DeallocateStmt:
    case T_DiscardStmt:
    case T_ExecuteStmt:
    case T_FetchStmt:
    case T_PrepareStmt:
    case T_TransactionStmt:
    case T_VariableShowStmt:
      return;
    case T_VariableSetStmt: {
      const char* name = castNode(VariableSetStmt, statement)->name;
      if (name == nullptr || !needs_privilege(name)) return;
      break;
    }
    case T_CopyStmt: {
      const CopyStmt* copy = castNode(CopyStmt, statement);
      if (copy->is_from && copy->filename == nullptr) return cpp_call(begin_statement);
      break;
    }
    default:
      break;
  }
  begin_confirmed_statement();
}

/// Only the planner replaces the built-in functions that would use the state of one gateway.
void reject_replaced_function(Oid function_id) {
  const Oid support_id = get_func_support(function_id);
  if (OidIsValid(support_id) &&
      get_func_namespace(support_id) == get_namespace_oid("nyala", true)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("function %s cannot be called with a FunctionCall message",
                   get_func_name(function_id)),
            errhint("Call it in a SELECT statement."));
  }
}

}  // namespace

void confirm_deferred_results() {
  if (IsTransactionBlock()) confirm_statement();
}

void confirm_before_side_effect() { confirm_statement(); }

void confirm_login() { begin_confirmed_statement(); }

bool can_confirm_catalog(Duration timeout) {
  // Asking the masters first leaves idle tablets alone.
  pb::ReadDdlLogRequest request;
  request.set_after_position(kEndOfDdlLog);
  const auto response =
      call_master(get_backend_client(), kReadDdlLogMethod, request, kMaxHedgeDelay);
  if (response) return get_registration().generation >= response->gateway_fence();
  try {
    begin_check();
    GenerationProbe().run_probe(timeout);
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

void confirm_later_errors() { install_error_filter(filter_error); }

void begin_query_check(const ExecutorStartCall& call) {
  if (!serves_client() || is_independent_of_catalog(call.query)) return;
  cpp_call(begin_statement);
  if (!uses_nyala_table(call.query->plannedstmt)) confirm_statement();
}

void confirm_query_results(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  QueryDesc* const query = call.query;
  if (!get_current_check() || is_independent_of_catalog(query)) {
    return run_next(call);
  }
  // FETCH and the protocol's Execute have their own start time, but continue the statement. One
  // that follows FETCH in the same message does not.
  const TimestampTz start_time =
      std::exchange(get_current_check()->start_time, GetCurrentStatementStartTimestamp());
  (query->operation == CMD_SELECT ? run_query : run_write)(call, run_next);
  if (get_current_check()) get_current_check()->start_time = start_time;
}

void confirm_utility_statement(const UtilityCall& call) {
  if (serves_client()) check_utility_statement(call.get_statement());
}

void confirm_function_call_message(Oid function_id) {
  if (debug_query_string != nullptr || !serves_client() || !IsNormalProcessingMode()) return;
  reject_replaced_function(function_id);
  if (!get_current_check()) begin_confirmed_statement();
}

void end_statement_check() {
  const std::optional<StatementCheck>& current_check = get_current_check();
  if (current_check && is_confirmed())
    get_history().confirmed_start_time = current_check->start_time;
}

void mark_statement_confirmed() {
  get_history().confirmed_start_time = GetCurrentStatementStartTimestamp();
}

// A generation that was granted later under the same registration serves as well: the masters have
// waited for this gateway all along.
uint64_t get_statement_generation() {
  const std::optional<StatementCheck>& current_check = get_current_check();
  const Registration& registration = get_registration();
  const uint64_t generation = registration.generation;
  const bool is_stale =
      current_check && current_check->registration_position != registration.position;
  return is_stale ? current_check->generation : generation;
}

}  // namespace nyala
