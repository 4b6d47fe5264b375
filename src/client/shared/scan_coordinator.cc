#include "client/shared/scan_coordinator.h"

#include <absl/strings/strip.h>

#include "client/context.h"
#include "client/scan/table_scanner.h"
#include "common/limits.h"
#include "exec/plan/plan_codec.h"

namespace nyala::client_internal {
namespace {

/// The encoding of larger rows may exceed kMaxMessageBytes.
constexpr size_t kMaxRowBytes = kMaxMessageBytes / 2;
/// Encoding more takes the event loop longer than handing it to the executor.
constexpr size_t kMaxInlineRowBytes = 48 << 10;
/// These two are for ScanCoordinator::has_many_unused_tables.
constexpr size_t kTableCountPerCheck = 512;
constexpr Duration kMinUnusedDuration = std::chrono::minutes(10);

ClientOptions make_coordinator_options(ClientOptions options, const uint64_t& generation) {
  options.shared_client.reset();
  // The forwarding client has rewritten the plan, and checked its names.
  options.trusts_sql_values = true;
  options.get_gateway_generation = [&generation] { return generation; };
  return options;
}

ScanOptions make_scan_options(const ForwardedScanRequest& request) {
  ScanOptions options{.timeout = request.timeout, .may_reject = request.may_reject};
  options.origin = request.origin;
  options.max_staleness = request.max_staleness;
  options.min_timestamp = request.min_timestamp;
  if (request.prefers_followers) options.replica_preference = ReplicaPreference::kFollower;
  if (!request.snapshot) return options;
  options.snapshot = Snapshot{*request.snapshot};
  if (request.issued.timestamp)
    options.snapshot->issued = std::make_shared<IssuedTimestamp>(request.issued);
  options.is_snapshot_leased = true;
  return options;
}

SharedBytes encode_response(ForwardedScanResponse response, const ColumnBatch& rows) {
  if (rows.row_count > 0) {
    std::string encoded;
    encoded.reserve(get_size_bytes(rows));
    ByteWriter writer(encoded);
    write_column_batch(writer, rows);
    response.rows = SharedBytes(std::move(encoded));
  }
  return SharedBytes(encode_message(response));
}

}  // namespace

ScanCoordinator::ScanCoordinator(Environment& environment, ClientOptions options)
    : client_(environment, make_coordinator_options(std::move(options), generation_)) {
  get_context().offloads_large_results = true;
  get_context().timestamps.get_recent_snapshots().ignore_own_operations();
}

void ScanCoordinator::handle_call(const CallHandle& call) {
  if (const Result<void> started = start_scan(call); !started) call->send_error(started.error());
}

ScanLoad ScanCoordinator::get_load() const {
  return {scans_.size(), client_.context_->admission.get_waiting_count()};
}

Result<TableHandle> ScanCoordinator::find_newest_table(const ForwardedScanRequest& request) {
  const MonotonicTime now = get_context().scheduler.get_time();
  if (request.table) {
    ASSIGN_OR_RETURN(const TableHandle table, request.table->decode_fields());
    const bool is_new = tables_.insert_or_assign(request.table_id, KnownTable{table, now}).second;
    if (is_new && tables_.size() % kTableCountPerCheck == 0) {
      const size_t unused_count = std::ranges::count_if(tables_, [&](const auto& entry) {
        return now - entry.second.last_use_time > kMinUnusedDuration;
      });
      has_many_unused_tables_ = unused_count > tables_.size() / 2;
    }
  }
  const auto entry = tables_.find(request.table_id);
  if (entry == tables_.end()) return nullptr;
  entry->second = {client_.get_newest_table(entry->second.table), now};
  return entry->second.table;
}

bool ScanCoordinator::adopt_generation(uint64_t generation) {
  if (generation == 0) return true;
  if (generation < generation_ && !scans_.empty()) return false;
  generation_ = generation;
  return true;
}

Result<void> ScanCoordinator::start_scan(const CallHandle& call) {
  ASSIGN_OR_RETURN(const auto request,
                   decode_message<ForwardedScanRequest>(std::exchange(call->request, {})));
  ASSIGN_OR_RETURN(const TableHandle table, find_newest_table(request));
  if (!table || TableVersion::get_version(*table) < request.table_version) {
    send_status(*call, ForwardedScanStatus::kNeedsTable);
  } else if (TableVersion::get_version(*table) > request.table_version) {
    send_status(*call, ForwardedScanStatus::kNewerTable, table.get());
  } else if (!adopt_generation(request.generation)) {
    send_status(*call, ForwardedScanStatus::kDeclined);
  } else {
    ASSIGN_OR_RETURN(ScanPlan plan, decode_scan_plan(request.plan.get_view()));
    const auto scan = scans_.insert(scans_.end(), {.call = call, .table = table});
    if (!request.snapshot) scan->initial_call_count = get_context().servers.get_call_count();
    scan->scanner = client_.open_scanner(table, std::move(plan), make_scan_options(request));
    call->on_cancel = [this, scan] { scans_.erase(scan); };
    read_batch(scan);
  }
  return {};
}

void ScanCoordinator::read_batch(ScanIterator scan) {
  scan->scanner->read_batch([this, scan](Result<std::optional<ColumnBatch>> batch) {
    if (!batch) return finish_scan(scan, std::move(batch).error());
    if (!*batch) return finish_scan(scan, std::nullopt);
    // A scan whose rows are too large for one response per server has become a row stream.
    if (scan->rows || get_size_bytes(**batch) > kMaxRowBytes) {
      send_status(*scan->call, ForwardedScanStatus::kDeclined);
      scans_.erase(scan);
      return;
    }
    scan->rows = *std::move(batch);
    read_batch(scan);
  });
}

void ScanCoordinator::finish_scan(ScanIterator position, std::optional<Error> error) {
  Scan scan = std::move(*position);
  scans_.erase(position);
  scan.call->on_cancel = nullptr;
  const TableHandle newest = client_.get_newest_table(scan.table);
  if (TableVersion::get_version(*newest) != TableVersion::get_version(*scan.table))
    return send_status(*scan.call, ForwardedScanStatus::kNewerTable, newest.get());
  // The forwarding client adds the name in its own handle.
  if (error) error->message = absl::StripPrefix(error->message, describe_scan(*scan.table) + ": ");
  const Context& context = get_context();
  ForwardedScanResponse response{
      .error = std::move(error),
      .timestamp = scan.scanner->get_timestamp(),
      .timing = scan.scanner->get_timing(),
      .metadata = scan.scanner->get_metadata(),
      .server_clock = context.clock.find_recent_clock().value_or(Timestamp{}),
      .generation = generation_,
      .is_confirmed = scan.initial_call_count &&
                      context.servers.get_last_confirmed_call() > *scan.initial_call_count};
  ColumnBatch rows = scan.rows && !response.error ? *std::move(scan.rows) : ColumnBatch{};
  send_rows(std::move(scan.call), std::move(response), std::move(rows));
}

void ScanCoordinator::send_rows(CallHandle call, ForwardedScanResponse response, ColumnBatch rows) {
  Environment& environment = get_context().environment;
  const uint64_t cluster_id = *get_context().options.cluster_pin;
  if (get_size_bytes(rows) <= kMaxInlineRowBytes)
    return call->send_response(encode_response(std::move(response), rows), cluster_id);
  environment.get_executor().submit_task(
      TaskPriority::kShortScan, [&loop = environment.get_loop(), call = std::move(call), cluster_id,
                                 response = std::move(response), rows = std::move(rows)] mutable {
        loop.post_task([call = std::move(call), cluster_id,
                        encoded = encode_response(std::move(response), rows)] {
          call->send_response(encoded, cluster_id);
        });
      });
}

void ScanCoordinator::send_status(MultiplexedCall& call, ForwardedScanStatus status,
                                  const Table* table) {
  ForwardedScanResponse response{.status = status};
  if (table != nullptr) response.table = EncodedTable::encode_fields(*table);
  call.send_response(SharedBytes(encode_message(response)), *get_context().options.cluster_pin);
}

}  // namespace nyala::client_internal
