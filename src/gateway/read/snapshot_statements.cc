#include "gateway/read/snapshot_statements.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <fstream>
#include <optional>
#include <vector>

#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/snapshot.h"

extern "C" {
#include <utils/fmgrprotos.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// {0} is the library.
constexpr char kBootstrapSql[] = R"(
CREATE FUNCTION nyala.pg_export_snapshot() RETURNS text LANGUAGE c AS {0}, 'nyala_export_snapshot';
UPDATE pg_proc SET prosupport = 'nyala.replace_function_call'::regproc
  WHERE oid = 'pg_catalog.pg_export_snapshot'::regproc;
)";

/// The characters that "-<gateway ID>-<timestamp>" adds to PostgreSQL's identifier.
constexpr size_t kSuffixLength = 34;

struct ExportedSnapshot {
  uint64_t gateway_id = 0;
  Timestamp timestamp;
};

std::optional<ExportedSnapshot> parse_identifier(std::string_view identifier) {
  const std::vector<std::string_view> fields = absl::StrSplit(identifier, '-');
  ExportedSnapshot snapshot;
  const bool is_valid = fields.size() == 5 && fields[3].size() == 16 && fields[4].size() == 16 &&
                        absl::SimpleHexAtoi(fields[3], &snapshot.gateway_id) &&
                        absl::SimpleHexAtoi(fields[4], &snapshot.timestamp.value) &&
                        snapshot.timestamp <= kMaxTimestamp;
  return is_valid ? std::optional(snapshot) : std::nullopt;
}

/// PostgreSQL keeps this file until the exporting transaction ends, and ignores appended lines.
std::string get_export_path(const char* local_identifier) {
  return fmt::format("pg_snapshots/{}", local_identifier);
}

std::string format_timestamp_line(Timestamp timestamp) {
  return fmt::format("nyala_timestamp:{}", timestamp.value);
}

/// Records that no client has chosen `timestamp`. A client can edit the identifier.
void record_exported_timestamp(const char* local_identifier, Timestamp timestamp) {
  const std::string path = get_export_path(local_identifier);
  std::ofstream file(path, std::ios::app);
  if (file << format_timestamp_line(timestamp) << '\n' << std::flush) return;
  throw SqlError{.sqlstate = ERRCODE_IO_ERROR,
                 .message = fmt::format("could not write to file \"{}\"", path)};
}

bool is_exported_timestamp(const char* local_identifier, Timestamp timestamp) {
  std::ifstream file(get_export_path(local_identifier));
  for (std::string line; std::getline(file, line);) {
    if (line == format_timestamp_line(timestamp)) return true;
  }
  return false;
}

/// Makes the checks of ImportSnapshot that do not need the exporting session.
void begin_remote_import() {
  if (FirstSnapshotSet || GetTopTransactionIdIfAny() != InvalidTransactionId ||
      IsSubTransaction()) {
    ereport(ERROR, errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
            errmsg("SET TRANSACTION SNAPSHOT must be called before any query"));
  }
  if (!IsolationUsesXactSnapshot()) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a snapshot-importing transaction must have isolation level SERIALIZABLE or "
                   "REPEATABLE READ"));
  }
  GetTransactionSnapshot();
}

void set_transaction_snapshot(const char* identifier, bool is_top_level) {
  WarnNoTransactionBlock(is_top_level, "SET TRANSACTION");
  const auto snapshot = cpp_call([&] { return parse_identifier(identifier); });
  if (!snapshot) {
    ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("invalid snapshot identifier: \"%s\"", identifier));
  }
  Oid chooser_id = GetUserId();
  if (snapshot->gateway_id == get_shared_state().reader_id) {
    const char* local_identifier = pnstrdup(identifier, strlen(identifier) - kSuffixLength);
    ImportSnapshot(local_identifier);
    if (cpp_call([&] { return is_exported_timestamp(local_identifier, snapshot->timestamp); }))
      chooser_id = InvalidOid;
  } else {
    begin_remote_import();
  }
  cpp_call([&] { import_snapshot(snapshot->timestamp, chooser_id); });
}

/// Returns nullptr unless `statement` is SET TRANSACTION SNAPSHOT.
const char* find_imported_identifier(Node* statement) {
  if (!IsA(statement, VariableSetStmt)) return nullptr;
  const VariableSetStmt* assignment = castNode(VariableSetStmt, statement);
  if (assignment->kind != VAR_SET_MULTI || assignment->is_local ||
      strcmp(assignment->name, "TRANSACTION SNAPSHOT") != 0) {
    return nullptr;
  }
  return strVal(&linitial_node(A_Const, assignment->args)->val);
}

}  // namespace

void run_snapshot_statement(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  if (const char* identifier = find_imported_identifier(call.get_statement())) {
    return set_transaction_snapshot(identifier, call.context == PROCESS_UTILITY_TOPLEVEL);
  }
  const bool is_lock = IsA(call.get_statement(), LockStmt);
  run_next(call);
  if (is_lock) cpp_call(lease_locked_tables);
}

std::string make_snapshot_bootstrap_sql(const std::string& quoted_library_path) {
  return fmt::format(kBootstrapSql, quoted_library_path);
}

extern "C" {

PG_FUNCTION_INFO_V1(nyala_export_snapshot);
Datum nyala_export_snapshot(PG_FUNCTION_ARGS) {
  const char* local_identifier = TextDatumGetCString(pg_export_snapshot(fcinfo));
  const Timestamp timestamp = cpp_call(export_snapshot);
  cpp_call([&] {
    if (!has_chosen_snapshot()) record_exported_timestamp(local_identifier, timestamp);
  });
  return CStringGetTextDatum(psprintf("%s-%016" PRIX64 "-%016" PRIX64, local_identifier,
                                      get_shared_state().reader_id, timestamp.value));
}

}  // extern "C"

}  // namespace nyala
