#include "gateway/read/snapshot.h"

#include <algorithm>
#include <charconv>
#include <memory>
#include <vector>

#include "gateway/backend_client.h"
#include "gateway/relation_table.h"

extern "C" {
#include <access/parallel.h>
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

/// The snapshot of a transaction, or of a statement and the statements nested in it.
struct SharedSnapshot {
  std::optional<Snapshot> snapshot;
  /// The snapshot was chosen by a scan, which confirmed only the tablets that it read.
  bool is_adopted = false;
  std::unique_ptr<SnapshotLease> lease;
};

/// Lives as long as its EState, and is listed in `statements` meanwhile.
struct StatementState {
  explicit StatementState(EState* executor_state);
  ~StatementState();

  EState* const executor_state;
  std::shared_ptr<SharedSnapshot> shared;
  std::vector<TableHandle> tables;
  /// One scan, which reads the same tablets whenever it is repeated.
  bool has_single_scan = false;
  /// The statement that calls this one chose `shared`.
  bool is_nested = false;
  /// The tables that will be read at this snapshot are not all known in advance.
  bool needs_all_tables = false;
};

std::vector<StatementState*> statements;
/// The innermost statement that is executing.
EState* running_statement = nullptr;
std::shared_ptr<SharedSnapshot> transaction_snapshot;

char* requested_timestamp_setting = nullptr;
Timestamp requested_timestamp;
char* last_timestamp_setting = nullptr;
Timestamp last_timestamp;

ExecutorStart_hook_type previous_start_hook = nullptr;
ExecutorRun_hook_type previous_run_hook = nullptr;

StatementState::StatementState(EState* executor_state) : executor_state(executor_state) {
  statements.push_back(this);
}

StatementState::~StatementState() { std::erase(statements, this); }

StatementState* find_statement(const EState* executor_state) {
  const auto entry = std::ranges::find(statements, executor_state, &StatementState::executor_state);
  return entry != statements.end() ? *entry : nullptr;
}

const std::shared_ptr<SharedSnapshot>& get_shared_transaction_snapshot() {
  if (!transaction_snapshot) transaction_snapshot = std::make_shared<SharedSnapshot>();
  return transaction_snapshot;
}

/// A plan depends on an object other than a relation if it calls a user-defined function.
bool can_run_nested_statements(const EState* executor_state) {
  return executor_state->es_plannedstmt->invalItems != NIL;
}

StatementState& get_statement(EState* executor_state) {
  if (StatementState* existing = find_statement(executor_state)) return *existing;
  auto& statement =
      *create_in_context<StatementState>(executor_state->es_query_cxt, executor_state);
  statement.needs_all_tables = can_run_nested_statements(executor_state);
  if (requested_timestamp) {
    statement.shared = std::make_shared<SharedSnapshot>(Snapshot{requested_timestamp});
  } else if (IsolationUsesXactSnapshot()) {
    statement.shared = get_shared_transaction_snapshot();
    statement.needs_all_tables = true;
  } else if (running_statement != nullptr && running_statement != executor_state) {
    statement.shared = get_statement(running_statement).shared;
    statement.is_nested = statement.needs_all_tables = true;
  } else {
    statement.shared = std::make_shared<SharedSnapshot>();
  }
  return statement;
}

void take_snapshot(SharedSnapshot& shared, std::vector<TableHandle> tables) {
  BlockingClient& client = get_backend_client();
  if (!shared.snapshot) {
    std::vector<SnapshotTarget> targets;
    for (const TableHandle& table : tables) targets.push_back({table});
    shared.snapshot = get_or_throw(client.get_latest_snapshot(targets));
  }
  shared.lease = client.schedule_lease(std::move(tables), shared.snapshot->timestamp);
}

void take_statement_snapshot(StatementState& statement) {
  SharedSnapshot& shared = *statement.shared;
  if (shared.lease) return;
  take_snapshot(shared, statement.needs_all_tables ? open_all_tables() : statement.tables);
  last_timestamp = shared.snapshot->timestamp;
}

/// True while a cursor's portal starts. Time may pass before its first fetch.
bool is_opening_cursor() {
  return ActivePortal != nullptr && ActivePortal->status == PORTAL_DEFINED &&
         ActivePortal->visible && ActivePortal->name[0] != '\0';
}

void start_executor(QueryDesc* query, int flags) {
  (previous_start_hook != nullptr ? previous_start_hook : standard_ExecutorStart)(query, flags);
  if (!is_opening_cursor()) return;
  if (find_statement(query->estate) != nullptr || can_run_nested_statements(query->estate)) {
    cpp_call([&] { take_statement_snapshot(get_statement(query->estate)); });
  }
}

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_count) {
  EState* const caller = running_statement;
  // A statement without scans passes its caller's snapshot on to the statements that it calls.
  if (caller == nullptr || find_statement(query->estate) != nullptr) {
    running_statement = query->estate;
  }
  PG_TRY();
  {
    (previous_run_hook != nullptr ? previous_run_hook : standard_ExecutorRun)(query, direction,
                                                                              row_count);
  }
  PG_FINALLY();
  {
    running_statement = caller;
  }
  PG_END_TRY();
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE) {
    transaction_snapshot.reset();
  }
}

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  Timestamp timestamp;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), timestamp.value);
  const bool is_valid = error == std::errc{} && end == text.end() && timestamp <= kMaxTimestamp;
  return is_valid ? std::optional(timestamp) : std::nullopt;
}

bool check_requested_timestamp(char** text, void** /*extra*/, GucSource /*source*/) {
  if (parse_timestamp(*text)) return true;
  GUC_check_errdetail(
      "Expected a value of nyala.last_snapshot_timestamp or "
      "nyala.last_commit_timestamp, or 0 for the latest snapshot.");
  return false;
}

void assign_requested_timestamp(const char* text, void* /*extra*/) {
  requested_timestamp = parse_timestamp(text).value_or(Timestamp{});
}

const char* show_last_timestamp() { return psprintf(UINT64_FORMAT, last_timestamp.value); }

}  // namespace

void install_snapshot_hooks() {
  DefineCustomStringVariable("nyala.snapshot_timestamp",
                             "The timestamp at which queries read, or 0 for the latest.", nullptr,
                             &requested_timestamp_setting, "0", PGC_USERSET, GUC_EXPLAIN,
                             check_requested_timestamp, assign_requested_timestamp, nullptr);
  DefineCustomStringVariable(
      "nyala.last_snapshot_timestamp", "The timestamp at which the session last read.", nullptr,
      &last_timestamp_setting, "0", PGC_INTERNAL, GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr,
      nullptr, show_last_timestamp);
  previous_start_hook = std::exchange(ExecutorStart_hook, start_executor);
  previous_run_hook = std::exchange(ExecutorRun_hook, run_executor);
  RegisterXactCallback(handle_transaction_event, nullptr);
}

void register_scan(EState* statement, const TableHandle& table, bool is_parameterized) {
  if (IsParallelWorker()) {
    throw_unsupported("a parallel worker cannot read a Nyala table",
                      "Declare the function that reads the table PARALLEL RESTRICTED.");
  }
  StatementState& state = get_statement(statement);
  state.has_single_scan = state.tables.empty() && !is_parameterized;
  if (!std::ranges::contains(state.tables, table)) state.tables.push_back(table);
}

std::optional<Snapshot> get_scan_snapshot(EState* statement) {
  StatementState& state = get_statement(statement);
  SharedSnapshot& shared = *state.shared;
  if (!state.has_single_scan || state.needs_all_tables || shared.is_adopted) {
    take_statement_snapshot(state);
  }
  if (!shared.snapshot) return std::nullopt;
  last_timestamp = shared.snapshot->timestamp;
  if (state.is_nested && shared.is_adopted) {
    return Snapshot{last_timestamp, std::make_shared<const std::vector<TabletId>>()};
  }
  return shared.snapshot;
}

void adopt_scan_timestamp(EState* statement, Timestamp timestamp) {
  if (!timestamp) return;
  SharedSnapshot& shared = *get_statement(statement).shared;
  shared.snapshot = Snapshot{timestamp};
  shared.is_adopted = true;
  last_timestamp = timestamp;
}

std::optional<Snapshot> get_transaction_snapshot() {
  if (!IsolationUsesXactSnapshot()) return std::nullopt;
  SharedSnapshot& shared = *get_shared_transaction_snapshot();
  if (!shared.snapshot) take_snapshot(shared, open_all_tables());
  return shared.snapshot;
}

}  // namespace nyala
