#include "gateway/monitoring/statement_recorder.h"

#include <absl/strings/numbers.h>

#include <ctime>
#include <utility>

#include "client/blocking_client.h"
#include "client/work_account.h"
#include "gateway/backend_client.h"
#include "gateway/context/backend_context.h"
#include "gateway/monitoring/statement_counters.h"
#include "gateway/monitoring/statement_sums.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "server/monitoring/literal_masking.h"

extern "C" {
#include <libpq/protocol.h>
#include <mb/pg_wchar.h>
#include <parser/parser.h>
#include <storage/ipc.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <storage/shmem.h>
#include <tcop/tcopprot.h>
#include <utils/backend_status.h>
}

namespace nyala {

struct StatementMemory {
  StatementSums sums;
  /// By ProcNumber: the process ID while has_standard_strings is true.
  std::array<std::atomic<int>, 16384> standard_string_pids;
};

struct StatementRecord {
  using Clock = std::chrono::steady_clock;

  enum class State : uint8_t {
    kIdle,
    /// A Parse message has been answered. Its time belongs to the next statement of the request.
    kParsed,
    kRunning,
    kCompleted,
  };
  struct Shape {
    /// Of the text with its literals.
    uint64_t source_hash = 0;
    uint64_t query_id = 0;
    std::string query;
  };

  bool is_enabled = false;
  bool has_standard_strings = true;
  State state = State::kIdle;
  /// Spares a prepared statement its normalization.
  std::array<Shape, 32> shapes;
  /// These three are valid while the state is kRunning or kCompleted.
  const Shape* shape = nullptr;
  StatementSums::Statement statement;
  Clock::time_point start_time;
  /// Later than that if a Parse message has preceded the statement.
  Clock::time_point first_hook_time;
  /// The start of its wait for admission, until that has ended.
  std::optional<Clock::time_point> admission_start_time;
  /// The calls of record_held_completion whose CommandComplete is due, and the key of the last.
  size_t held_completion_count = 0;
  uint64_t held_key = 0;
  /// The process's CPU time at the end of the last statement.
  Duration cpu_time{};
};

namespace {

using Clock = StatementRecord::Clock;
using enum StatementRecord::State;

constexpr char kMemoryName[] = "nyala statements";
/// The rest of a longer text is not read. It is most likely a long list of values.
constexpr size_t kMaxSourceBytes = 64 << 10;
/// The words of such a statement may be values whose quotes are missing.
constexpr std::string_view kSyntaxErrorText = "(syntax error)";

StatementRecord& get_record() { return get_session_context().statement_record.get_state(); }
StatementMemory& get_memory() { return *get_process_context().statement_memory; }

Duration read_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// A prepared statement may have been parsed under any earlier value of the setting.
void observe_string_setting(StatementRecord& record) {
  record.has_standard_strings &= standard_conforming_strings;
  auto& pids = get_memory().standard_string_pids;
  const int pid = record.has_standard_strings ? MyProcPid : 0;
  if (std::cmp_less(MyProcNumber, pids.size()) && pids[MyProcNumber] != pid)
    pids[MyProcNumber] = pid;
}

const StatementRecord::Shape& find_shape(StatementRecord& record, std::string_view source) {
  if (source.size() > kMaxSourceBytes)
    source = source.substr(0, pg_mbcliplen(source.data(), kMaxSourceBytes + 1, kMaxSourceBytes));
  const uint64_t source_hash = hash_bytes(source, record.has_standard_strings) | 1;
  StatementRecord::Shape& shape = record.shapes[source_hash / 2 % record.shapes.size()];
  if (shape.source_hash != source_hash) {
    shape.query = normalize_statement(source, record.has_standard_strings, kMaxHistoryQueryBytes);
    shape.query_id = compute_query_id(shape.query);
    shape.source_hash = source_hash;
  }
  return shape;
}

void finish_admission(StatementRecord& record) {
  if (const auto start_time = std::exchange(record.admission_start_time, std::nullopt))
    record.statement.counters.admission_wait += Clock::now() - *start_time;
}

void finish_statement(StatementRecord& record) {
  record.state = kIdle;
  finish_admission(record);
  const WorkAccount account = std::exchange(get_backend_client().get_work_account(), {});
  WorkCounters& counters = record.statement.counters;
  counters.call_count = 1;
  counters.max_time = counters.total_time = Clock::now() - record.start_time;
  const Duration cpu_time = read_cpu_time();
  counters.gateway_cpu_time = cpu_time - std::exchange(record.cpu_time, cpu_time);
  counters.server_cpu_time = account.server_cpu_time;
  counters.transferred_bytes = account.transferred_bytes;
  counters.snapshot_wait = account.slowest_call.snapshot_wait;
  counters.queue_wait = account.slowest_call.queue_wait;
  counters.slowest_call_time = account.slowest_call.duration;
  get_memory().sums.add_statement(record.statement, record.shape->query,
                                  account.slowest_call.server);
}

void set_origin(StatementSums::Statement& statement, uint64_t group_id) {
  const std::array<uint64_t, 3> identity = {statement.query_id, statement.role_id, group_id};
  statement.key = hash_bytes({reinterpret_cast<const char*>(identity.data()), sizeof identity},
                             get_shared_state().reader_id);
  get_backend_client().get_work_account().origin = {statement.query_id, statement.key, group_id};
}

void begin_statement(StatementRecord& record, std::string_view source) {
  if (record.state == kCompleted) finish_statement(record);
  const bool follows_parse = std::exchange(record.state, kIdle) == kParsed;
  const WorkCounters counters = follows_parse ? record.statement.counters : WorkCounters();
  observe_string_setting(record);
  record.shape = &find_shape(record, source);
  record.statement = {
      .query_id = record.shape->query_id, .role_id = GetOuterUserId(), .counters = counters};
  set_origin(record.statement, 0);
  record.admission_start_time = record.first_hook_time = Clock::now();
  if (!follows_parse) record.start_time = record.first_hook_time;
  record.state = kRunning;
}

/// Without a text, the hook belongs to the commit of the last statement.
bool can_begin_statement(const StatementRecord& record) {
  return record.is_enabled && record.state != kRunning && debug_query_string != nullptr;
}

void record_error(StatementRecord& record, int sqlstate) {
  // The error precedes all hooks of its statement.
  if (can_begin_statement(record) && std::exchange(record.held_completion_count, 0) == 0) {
    start_statement_timer();
    begin_statement(record, sqlstate == ERRCODE_SYNTAX_ERROR
                                ? kSyntaxErrorText
                                : std::string_view(debug_query_string));
  }
  if (record.state != kRunning && record.state != kCompleted) return;
  WorkCounters& counters = record.statement.counters;
  counters.error_count = 1;
  counters.rejection_count = ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_INSUFFICIENT_RESOURCES;
  counters.last_sqlstate = sqlstate;
  record.state = kCompleted;
}

void record_completion(StatementRecord& record, std::string_view tag) {
  if (record.held_completion_count > 0) {
    --record.held_completion_count;
    if (record.held_key != record.statement.key) return;
  } else if (record.state == kRunning) {
    record.state = kCompleted;
  }
  tag = tag.substr(0, tag.find('\0'));
  if (uint64_t row_count = 0; absl::SimpleAtoi(tag.substr(tag.rfind(' ') + 1), &row_count))
    record.statement.counters.row_count += row_count;
}

void record_abandoned_statement(int, Datum) {
  StatementRecord& record = get_record();
  if (record.state == kRunning) {
    record_error(record, ERRCODE_CONNECTION_FAILURE);
    count_statement_error();
  }
  if (record.state == kCompleted) finish_statement(record);
  stop_statement_timer();
}

}  // namespace

void request_statement_memory() { RequestAddinShmemSpace(sizeof(StatementMemory)); }

void initialize_statement_memory() {
  bool is_present = false;
  get_process_context().statement_memory =
      new (ShmemInitStruct(kMemoryName, sizeof(StatementMemory), &is_present)) StatementMemory{};
}

StatementSums& get_statement_sums() { return get_memory().sums; }

void start_statement_recording() {
  cpp_call(get_backend_client);
  get_record().is_enabled = true;
  get_record().cpu_time = read_cpu_time();
  before_shmem_exit(record_abandoned_statement, 0);
}

void begin_analyzed_statement(const ParseState* state, const Query* query) {
  StatementRecord& record = get_record();
  if (!can_begin_statement(record) || state->p_sourcetext != debug_query_string) return;
  std::string_view source = debug_query_string;
  if (query->stmt_location >= 0 && std::cmp_less(query->stmt_location, source.size()))
    source = source.substr(query->stmt_location, query->stmt_len > 0 ? query->stmt_len : SIZE_MAX);
  cpp_call([&] { begin_statement(record, source); });
}

void begin_statement_record() {
  StatementRecord& record = get_record();
  if (can_begin_statement(record)) cpp_call([&] { begin_statement(record, debug_query_string); });
}

bool begin_function_call_record() {
  if (debug_query_string != nullptr || MyBEEntry == nullptr ||
      MyBEEntry->st_state != STATE_FASTPATH)
    return false;
  StatementRecord& record = get_record();
  if (!record.is_enabled || record.state == kRunning) return false;
  cpp_call([&] { begin_statement(record, "(function call)"); });
  return true;
}

std::optional<Duration> assign_statement_group(Oid group_role_id, uint64_t group_id) {
  StatementRecord& record = get_record();
  if (record.state != kRunning) return std::nullopt;
  if (std::exchange(record.statement.group_role_id, group_role_id) != group_role_id)
    set_origin(record.statement, group_id);
  return Clock::now() - record.first_hook_time;
}

void record_admission() { finish_admission(get_record()); }

void record_held_completion() {
  StatementRecord& record = get_record();
  ++record.held_completion_count;
  record.held_key = record.statement.key;
  if (record.state == kRunning) record.state = kCompleted;
}

void observe_reply(char type, std::string_view body) {
  if (type == PqMsg_DataRow || type == PqMsg_CopyData) return;
  StatementRecord& record = get_record();
  if (!record.is_enabled) return;
  switch (type) {
    case PqMsg_ParseComplete:
      if (record.state == kRunning && record.held_completion_count == 0) record.state = kParsed;
      return;
    case PqMsg_CommandComplete:
    case PqMsg_PortalSuspended:
      observe_string_setting(record);
      return record_completion(record, body);
    case PqMsg_FunctionCallResponse:
      observe_string_setting(record);
      return record_completion(record, {});
    case PqMsg_ErrorResponse:
      return record_error(record, geterrcode());
    case PqMsg_ReadyForQuery:
      observe_string_setting(record);
      record.held_completion_count = 0;
      if (record.state == kCompleted) return finish_statement(record);
      record.state = kIdle;
      return;
    default:
      return;
  }
}

bool has_standard_strings(int pid) {
  const PGPROC* process = BackendPidGetProc(pid);
  const auto& pids = get_memory().standard_string_pids;
  return process != nullptr && std::cmp_less(GetNumberFromPGProc(process), pids.size()) &&
         pids[GetNumberFromPGProc(process)] == pid;
}

}  // namespace nyala
