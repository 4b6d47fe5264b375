#include "gateway/context/settings.h"

#include <charconv>
#include <climits>
#include <optional>
#include <string_view>

#include "client/client.h"
#include "client/transaction.h"
#include "common/process/machine_resources.h"
#include "gateway/context/backend_context.h"
#include "gateway/postgres.h"

extern "C" {
#include <utils/plancache.h>
}

extern "C" {
#include <nodes/miscnodes.h>
#include <utils/fmgrprotos.h>
#include <utils/plancache.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

GatewaySettings settings;

/// Prepared statements must follow the setting too.
void assign_pushdown_setting(bool is_enabled, void* /*extra*/) {
  if (is_enabled != settings.is_pushdown_enabled) ResetPlanCache();
}

void assign_distribution_setting(int row_count, void* /*extra*/) {
  if (row_count != settings.distributed_query_rows) ResetPlanCache();
}

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  Timestamp timestamp;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), timestamp.value);
  const bool is_valid = error == std::errc{} && end == text.end() && timestamp <= kMaxTimestamp;
  return is_valid ? std::optional(timestamp) : std::nullopt;
}

/// Returns the last timestamp of the microsecond that a timestamptz denotes.
std::optional<Timestamp> parse_time(char* text) {
  ErrorSaveContext errors{.type = T_ErrorSaveContext};
  Datum value = 0;
  if (!DirectInputFunctionCallSafe(timestamptz_in, text, InvalidOid, -1,
                                   reinterpret_cast<Node*>(&errors), &value)) {
    return std::nullopt;
  }
  const Int128 unix_time =
      DatumGetTimestampTz(value) + Int128{POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE} * USECS_PER_DAY;
  const Int128 timestamp = (unix_time + 1) * (1 << kLogicalBits) - 1;
  if (timestamp <= 0 || timestamp > kMaxTimestamp.value) return std::nullopt;
  return Timestamp{static_cast<uint64_t>(timestamp)};
}

/// Replaces a time by its timestamp, which depends on no later clock or time zone.
bool check_snapshot_timestamp(char** text, void** /*extra*/, GucSource /*source*/) {
  if (parse_timestamp(*text)) return true;
  if (const std::optional<Timestamp> timestamp = parse_time(*text)) {
    guc_free(*text);
    *text = guc_strdup(LOG, psprintf(UINT64_FORMAT, timestamp->value));
    return *text != nullptr;
  }
  GUC_check_errdetail(
      "Expected a time, a value of nyala.last_snapshot_timestamp or "
      "nyala.last_commit_timestamp, or 0 for the latest snapshot.");
  return false;
}

void assign_snapshot_timestamp(const char* text, void* /*extra*/) {
  const Timestamp timestamp = parse_timestamp(text).value_or(Timestamp{});
  // See check_snapshot_function.
  if (timestamp && timestamp != settings.snapshot_timestamp) ResetPlanCache();
  settings.snapshot_timestamp = timestamp;
}

/// Enough for large batches on the servers, and for a long round trip.
int get_default_statement_limit() {
  constexpr size_t kStatementsPerCpu = 64;
  constexpr size_t kMinLimit = 512;
  return static_cast<int>(std::max(kMinLimit, kStatementsPerCpu * get_available_cpu_count()));
}

int get_default_socket_thread_count() {
  constexpr size_t kCpusPerThread = 4;
  constexpr size_t kMaxThreadCount = 4;
  return static_cast<int>(std::min(get_available_cpu_count() / kCpusPerThread, kMaxThreadCount));
}

void define_cluster_settings() {
  DefineCustomIntVariable("nyala.max_active_statements",
                          "The number of running statements from which new ones wait.", nullptr,
                          &settings.max_active_statements, get_default_statement_limit(), 1,
                          INT_MAX, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("nyala.socket_threads",
                          "The threads for each scan thread's connections to tablet servers.",
                          nullptr, &settings.socket_thread_count, get_default_socket_thread_count(),
                          0, 64, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "nyala.view_cache_size", "The memory for the maintained results of repeated queries.",
      nullptr, &settings.view_cache_kibibytes,
      static_cast<int>(std::min<size_t>(get_available_memory_bytes() / 8 >> 10, INT_MAX)), 0,
      INT_MAX, PGC_POSTMASTER, GUC_UNIT_KB, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "nyala.view_min_rows", "The rows that a repeated query must read to get a maintained result.",
      nullptr, &settings.view_min_row_count, static_cast<int>(ViewCacheOptions().min_row_count), 0,
      INT_MAX, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "nyala.reviewed_ddl_position",
      "The position of the DDL log up to which skipped statements cause no warning.", nullptr,
      &settings.reviewed_ddl_position, 0, 0, INT_MAX, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomStringVariable("nyala.master_addresses", "The masters, as host:port,host:port.",
                             nullptr, &settings.master_addresses, "", PGC_POSTMASTER, 0, nullptr,
                             nullptr, nullptr);
  DefineCustomStringVariable("nyala.http_address", "The host:port of /health and /metrics.",
                             nullptr, &settings.http_address, "", PGC_POSTMASTER, 0, nullptr,
                             nullptr, nullptr);
  DefineCustomBoolVariable("nyala.is_http_insecure",
                           "Whether other machines get those pages without TLS and a password.",
                           nullptr, &settings.is_http_insecure, false, PGC_POSTMASTER, 0, nullptr,
                           nullptr, nullptr);
  DefineCustomBoolVariable("nyala.is_primary_gateway",
                           "Whether this gateway serves the cluster's advisory locks, "
                           "notifications and transaction IDs.",
                           nullptr, &settings.is_primary_gateway, false, PGC_POSTMASTER, 0, nullptr,
                           nullptr, nullptr);
}

void define_read_settings() {
  DefineCustomBoolVariable(
      "nyala.enable_pushdown",
      "Evaluates filters, aggregates and limits on the tablet servers instead of the gateway.",
      nullptr, &settings.is_pushdown_enabled, true, PGC_USERSET, GUC_EXPLAIN, nullptr,
      assign_pushdown_setting, nullptr);
  DefineCustomIntVariable("nyala.distributed_query_rows",
                          "A query runs on the tablet servers as a whole if the gateway would "
                          "receive this many rows. -1 turns that off.",
                          nullptr, &settings.distributed_query_rows, 20'000, -1, INT_MAX,
                          PGC_USERSET, GUC_EXPLAIN, nullptr, assign_distribution_setting, nullptr);
  DefineCustomBoolVariable(
      "nyala.prefer_followers", "Sends scans to follower replicas instead of leaders.", nullptr,
      &settings.prefers_followers, false, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  // It spares a query the wait for the slowest server, and is off because the query can then miss
  // another session's commit. See journal/design/max-staleness.md.
  DefineCustomIntVariable("nyala.max_staleness",
                          "A query may miss the commits of other sessions within this time.",
                          nullptr, &settings.max_staleness_ms, 0, 0, INT_MAX, PGC_USERSET,
                          GUC_UNIT_MS | GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "nyala.scan_cache", "Lets tablet servers reuse the aggregates of unchanged blocks.", nullptr,
      &settings.allows_scan_cache, true, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomStringVariable(kSnapshotTimestampSetting,
                             "The timestamp at which queries read, or 0 for the latest.", nullptr,
                             &settings.texts.snapshot_timestamp, "0", PGC_USERSET, GUC_EXPLAIN,
                             check_snapshot_timestamp, assign_snapshot_timestamp, nullptr);
}

void define_commit_settings() {
  DefineCustomIntVariable("nyala.commit_timeout",
                          "The time for which a write is retried before it fails.", nullptr,
                          &settings.commit_timeout_ms, 30'000, 1, INT_MAX, PGC_USERSET, GUC_UNIT_MS,
                          nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      kAtomicCommitSetting, "If off, a transaction of blind writes commits each row by itself.",
      nullptr, &settings.is_atomic_commit, true, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "nyala.dump_tombstones", "If off, pg_dump omits the versions of deleted rows.", nullptr,
      &settings.dumps_tombstones, true, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("nyala.max_transaction_rows",
                          "The greatest number of rows that a transaction writes and checks, or 0.",
                          nullptr, &settings.max_transaction_rows, 0, 0, INT_MAX, PGC_USERSET, 0,
                          nullptr, nullptr, nullptr);
}

const char* format_number(uint64_t value) { return psprintf(UINT64_FORMAT, value); }

void define_read_only_setting(const char* name, const char* description, char** text,
                              GucShowHook show_value) {
  DefineCustomStringVariable(name, description, nullptr, text, "0", PGC_INTERNAL,
                             GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr,
                             show_value);
}

}  // namespace

void define_settings() {
  define_cluster_settings();
  define_read_settings();
  define_commit_settings();
  define_read_only_setting(
      "nyala.last_snapshot_timestamp", "The timestamp at which the session last read.",
      &settings.texts.last_snapshot_timestamp,
      [] { return format_number(get_session_context().last_snapshot_timestamp.value); });
  define_read_only_setting(
      "nyala.last_commit_timestamp", "The greatest commit timestamp of this session's writes.",
      &settings.texts.last_commit_timestamp,
      [] { return format_number(get_session_context().last_commit_timestamp.value); });
  define_read_only_setting("nyala.conflict_count",
                           "The number of this session's commits that a conflict has aborted.",
                           &settings.texts.conflict_count,
                           [] { return format_number(get_session_context().conflict_count); });
  MarkGUCPrefixReserved("nyala");
}

const GatewaySettings& get_settings() { return settings; }

}  // namespace nyala
