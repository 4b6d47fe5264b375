#include "ingest/postgres/postgres_source.h"

#include "ingest/postgres/ingest_session.h"
#include "ingest/postgres/source_lock.h"

namespace nyala {
namespace {

constexpr auto kRetryDelay = std::chrono::milliseconds(500);
constexpr auto kNoticeInterval = std::chrono::seconds(30);

Result<void> run_sessions(const IngestSessionContext& context, uint64_t stream_id) {
  ASSIGN_OR_RETURN(const SourceLock lock, SourceLock::acquire_lock(context.source, stream_id));
  if (context.options.removes_stream) return remove_stream(context);
  while (!context.ingest.is_stop_requested()) RETURN_IF_ERROR(run_session(context));
  return {};
}

}  // namespace

Result<void> ingest_from_postgres(const IngestContext& context, const PostgresOptions& options) {
  const std::string stream_name =
      "postgres:" + (options.stream_name.empty() ? options.publication_name : options.stream_name);
  ASSIGN_OR_RETURN(const auto sink, ChangeSink::create_sink(context, stream_name));
  ASSIGN_OR_RETURN(const TableHandle position_table, sink->open_table(kPositionTableName));
  // Several clusters can follow one publication.
  const uint64_t stream_id = hash_bytes(stream_name, position_table->cluster_id.value);
  const IngestSessionContext session_context{
      .ingest = context,
      .options = options,
      .sink = *sink,
      .source = {"source", options.source_dsn, context.is_stop_requested},
      .gateway = {"gateway", options.gateway_dsn, context.is_stop_requested},
      .names = ObjectNames(stream_id)};
  std::string last_message;
  MonotonicTime last_notice_time;
  while (true) {
    Result<void> result = run_sessions(session_context, stream_id);
    if (result || !needs_new_session(result.error())) return result;
    if (context.is_stop_requested())
      return make_error(ErrorCode::kCancelled, "interrupted by a signal");
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (result.error().message != last_message || now > last_notice_time + kNoticeInterval) {
      last_message = result.error().message;
      last_notice_time = now;
      context.report_notice("retrying: " + last_message);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace nyala
