#include "client/scan/table_scanner.h"

#include <algorithm>

#include "client/context.h"
#include "client/outdated_handles.h"
#include "client/scan/partial_limit.h"
#include "client/scan/snapshot_coverage.h"
#include "common/data/hidden_key.h"
#include "exec/aggregate/top_groups.h"
#include "exec/plan/index_filter.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"

namespace nyala::client_internal {
namespace {

/// A plan that returns at most this many rows is read with one request per server.
constexpr uint64_t kMaxMergedRowCount = 4096;
/// An index lookup that returns more rows starts again as a row stream.
constexpr uint64_t kMaxLookupRowCount = 256;
/// Decoding a larger plan would delay the coordinator's other scans.
constexpr size_t kMaxForwardedPlanBytes = 64 << 10;
/// Equals the servers' default of ReplicaHostOptions::max_client_clock_lead.
constexpr Duration kMaxSnapshotLead = std::chrono::milliseconds(500);
constexpr Duration kMinFetchDelay = std::chrono::milliseconds(1);

bool needs_stream(const ScanPlan& plan) {
  return is_streaming_plan(plan) && !(plan.limit && *plan.limit <= kMaxMergedRowCount) &&
         !(plan.keys && plan.keys->size() <= kMaxMergedRowCount);
}

/// Lists the keys of a plan whose filter names a few, so that it needs no stream, and neither the
/// pruning of tablets nor their servers derive the keys again.
void list_filtered_keys(ScanPlan& plan, const Schema& schema) {
  if (plan.keys || !plan.filter || !validate_scan_plan(plan, schema)) return;
  KeySelection selection = derive_key_selection(plan, schema);
  if (selection.keys && selection.keys->size() <= kMaxMergedRowCount) {
    plan.keys = std::move(selection.keys);
  }
}

bool is_index_lookup(const ScanPlan& plan, const Schema& schema) {
  return !plan.keys && !plan.limit && plan.filter && validate_scan_plan(plan, schema) &&
         exec::has_index_filter(plan.filter, schema);
}

ColumnBatch copy_leading_rows(const ColumnBatch& batch, size_t row_count) {
  ColumnBatch result{.row_count = row_count};
  for (const Column& column : batch.columns) {
    Column& copy = result.columns.emplace_back(column.get_type());
    for (size_t row = 0; row < row_count; ++row) copy.append_value(column.get_value(row));
  }
  return result;
}

bool is_scan_part(const ScanOptions& options) {
  return options.first_tablet.origin_id || options.end_tablet != ScanOptions().end_tablet;
}

bool has_plan_types(const ColumnBatch& batch, const ScanPlan& plan, const ScanOptions& options) {
  std::vector<Type> types = get_output_types(plan);
  if (options.changes) types.push_back({TypeKind::kText});
  return std::ranges::equal(batch.columns, types, [](const Column& column, Type type) {
    return get_physical_type(column.get_type()) == get_physical_type(type);
  });
}

}  // namespace

std::string describe_scan(const Table& table) { return "scan of table " + table.name; }

TableScanner::TableScanner(Context& context, TableHandle table, Result<ScanPlan> plan,
                           ScanOptions options)
    : context_(context),
      table_(std::move(table)),
      options_(std::move(options)),
      fetch_timer_(context.scheduler),
      lease_timer_(context.scheduler),
      timeout_timer_(context.scheduler) {
  if (const Result<void> checked = context_.router.check_cluster(*table_); !checked)
    plan = std::unexpected(checked.error());
  if (plan && options_.changes && !is_streaming_plan(*plan))
    plan = make_error(ErrorCode::kUnsupported, "a scan of changes cannot aggregate or sort");
  if (!plan) {
    error_ = std::move(plan).error();
    return;
  }
  plan_ = *std::move(plan);
  // The bounds of a part are those of the tablets in its handle.
  const TableRoutes& routes = is_scan_part(options_) ? *context_.router.adopt_splits(table_)
                                                     : *context_.router.resolve_table(table_);
  list_filtered_keys(plan_, routes.table->schema);
  // Only its old values identify an updated row that has no primary key.
  if (options_.changes && has_hidden_key(table_->schema))
    options_.changes->includes_replaced_rows = true;
  uses_stream_ = options_.changes || needs_stream(plan_);
  if (uses_stream_ && !options_.changes && is_index_lookup(plan_, routes.table->schema)) {
    plan_.limit = kMaxLookupRowCount + 1;
    has_tentative_limit_ = true;
    uses_stream_ = false;
  }
  if (!options_.snapshot && !options_.changes) {
    staleness_ = context_.timestamps.get_recent_snapshots().make_bound(options_.max_staleness,
                                                                       options_.min_timestamp);
  }
  may_forward_ = context_.coordinators && !is_scan_part(options_) &&
                 !options_.expects_large_result && plan_.limit.value_or(0) <= kMaxMergedRowCount;
  start_scan();
}

Duration TableScanner::get_retry_timeout() const {
  const Duration timeout = options_.timeout.value_or(context_.options.default_timeout);
  return std::max(timeout - initial_wait_, timeout / 4);
}

// A scan without tablets asks no server that could reveal that the routes are stale.
bool TableScanner::may_miss_tablets() const {
  return tablets_.empty() && (table_->partition_schema.range_key_index || is_scan_part(options_));
}

void TableScanner::verify_routes(Task on_verified) {
  is_preparing_ = true;
  pb::GetTableRequest request;
  request.set_table_id(table_->id.value);
  context_.router.fetch_table(
      request, get_retry_timeout(),
      lifetime_.guard_callback(
          [this, on_verified = std::move(on_verified)](const Result<TableHandle>& table) mutable {
            if (error_) return;
            if (!table) return fail_scan(table.error());
            has_verified_routes_ = true;
            on_verified();
          }));
}

// Until a chosen timestamp is issued, a new range can get rows at or below it. The fetch has no
// minimum, because one that the voters reject would also stall the client's other fetches.
void TableScanner::verify_snapshot_routes() {
  if (options_.snapshot->issued || options_.snapshot->confirmed_tablets)
    return verify_routes([this] { start_scan(); });
  is_preparing_ = true;
  const auto on_fetched = [this](const Result<void>& fetched) {
    if (!fetched) return handle_read_failure(fetched.error());
    const Timestamp timestamp = options_.snapshot->timestamp;
    const Timestamp issued_timestamp = choice_->get_issued_timestamp().timestamp;
    if (timestamp <= issued_timestamp) return verify_routes([this] { start_scan(); });
    if (timestamp > add_duration(issued_timestamp, kMaxSnapshotLead)) {
      return fail_scan({ErrorCode::kInvalidArgument,
                        fmt::format("the snapshot is too far in the future: snapshot={} latest={}",
                                    timestamp, issued_timestamp)});
    }
    const Duration lead = get_physical_time(timestamp) - get_physical_time(issued_timestamp);
    fetch_timer_.start_timer(std::max(lead, kMinFetchDelay), [this] { verify_snapshot_routes(); });
  };
  choice_ =
      std::make_unique<SnapshotChoice>(context_, TabletSet{{bound_plan_->get_routes()}},
                                       get_retry_timeout(), SnapshotChecks::kNone, on_fetched);
}

Result<void> TableScanner::check_names(const Table& newest) const {
  // A gateway resolves names in its own catalog.
  if (context_.options.get_gateway_generation) return {};
  const Timestamp snapshot = options_.snapshot           ? options_.snapshot->timestamp
                             : delivered_row_count_ != 0 ? timestamp_
                                                         : kMaxTimestamp;
  RETURN_IF_ERROR(check_table_name(*table_, newest, snapshot));
  // check_change_interval rejects an earlier start.
  const Timestamp since = options_.changes ? options_.changes->since : Timestamp();
  if ((since ? since : snapshot) < newest.name_reuse_time || !newest.name_reuse_time) return {};
  return check_column_names(*table_, newest, get_referenced_columns(plan_));
}

Result<void> TableScanner::bind_plan() {
  const RoutesHandle& routes = context_.router.resolve_table(table_);
  RETURN_IF_ERROR(check_names(*routes->table));
  ASSIGN_OR_RETURN(tablets_, select_tablets(*routes, &plan_));
  plan_.allows_group_pruning = is_prunable_plan(plan_);
  if (is_scan_part(options_)) {
    tablets_ = tablets_.exclude_tablets([&](const RemoteTablet* tablet) {
      const TabletPosition position{tablet->origin_id, tablet->subbucket.get_first_offset()};
      return position < options_.first_tablet || position >= options_.end_tablet;
    });
  }
  bound_plan_ = std::make_shared<const BoundPlan>(routes, plan_);
  return {};
}

Result<void> TableScanner::check_snapshot(const Snapshot& snapshot) const {
  if (options_.changes) {
    RETURN_IF_ERROR(check_change_interval(context_, *table_, *bound_plan_->get_routes(), options_,
                                          snapshot.timestamp));
  }
  return check_snapshot_coverage(context_, *table_, *bound_plan_->get_routes(), snapshot, tablets_,
                                 options_.ignores_removed_ranges);
}

void TableScanner::start_scan() {
  stop_reading();
  Result<void> result = bind_plan();
  if (result && options_.snapshot) {
    if (may_miss_tablets() && !has_verified_routes_) return verify_snapshot_routes();
    const size_t tablet_count = tablets_.size();
    skip_later_tablets(*bound_plan_->get_routes(), *options_.snapshot, tablets_);
    // A coordinator gets only the snapshot's timestamp.
    may_forward_ &= tablets_.size() == tablet_count;
    result = check_snapshot(*options_.snapshot);
  }
  if (!result) return fail_scan(std::move(result).error());
  if (staleness_) {
    const Table& table = *bound_plan_->get_routes()->table;
    staleness_->min_timestamp =
        std::max({staleness_->min_timestamp, table.earliest_snapshot, table.name_reuse_time});
  }
  if (!forward_scan()) start_permitted_read();
}

void TableScanner::start_permitted_read() {
  if (may_read_view() && (!acquire_permit(/*is_for_view=*/true) || read_view())) return;
  if (!tablets_.empty() && !acquire_permit(/*is_for_view=*/false)) return;
  issued_ = options_.snapshot && options_.snapshot->issued ? *options_.snapshot->issued
                                                           : IssuedTimestamp{};
  if (options_.snapshot) {
    return start_reading(SnapshotMode::kAtTimestamp, options_.snapshot->timestamp);
  }
  if (!read_stale_snapshot()) choose_snapshot();
}

bool TableScanner::read_stale_snapshot() {
  const std::optional<StalenessBound> bound = std::exchange(staleness_, std::nullopt);
  if (!bound || tablets_.empty()) return false;
  const auto snapshot = context_.timestamps.get_recent_snapshots().choose_snapshot(*bound);
  if (!snapshot) return false;
  issued_ = *snapshot;
  start_reading(SnapshotMode::kAtTimestamp, issued_.timestamp);
  return true;
}

bool TableScanner::forward_scan() {
  if (!may_forward_ || uses_stream_ || tablets_.empty()) return false;
  SharedBytes encoded_plan = bound_plan_->get_encoded_plan();
  if (encoded_plan.get_size() == 0) encoded_plan = SharedBytes(encode_scan_plan(plan_));
  if (encoded_plan.get_size() > kMaxForwardedPlanBytes) return false;
  if (options_.snapshot) {
    timestamp_ = options_.snapshot->timestamp;
    schedule_lease();
  }
  forwarded_read_ = std::make_unique<ForwardedRead>(
      context_, bound_plan_->get_routes()->table, plan_, std::move(encoded_plan), options_,
      staleness_, std::bind_front(&TableScanner::handle_forwarded_read, this));
  return true;
}

void TableScanner::handle_forwarded_read(ForwardedResult result) {
  if (result.status != ForwardedScanStatus::kFinished) {
    may_forward_ = result.status == ForwardedScanStatus::kNewerTable;
    return start_scan();
  }
  timestamp_ = result.timestamp;
  timing_ = std::move(result.timing);
  metadata_.add_metadata(result.metadata);
  result.rows ? finish_scan(*std::move(result.rows)) : fail_scan(std::move(result.rows).error());
}

bool TableScanner::may_read_view() const {
  // A view loads its first rows from all tablets that the plan can read.
  return options_.allows_views && !uses_stream_ && !is_scan_part(options_) && !tablets_.empty() &&
         options_.replica_preference == ReplicaPreference::kLeader && !context_.coordinators;
}

bool TableScanner::acquire_permit(bool is_for_view) {
  if (permit_) return true;
  ReadKind kind = classify_scan(*table_, tablets_, plan_, bound_plan_->uses_index());
  kind.has_waited = initial_wait_ != Duration();
  permit_ = request_permit(
      context_, is_for_view ? classify_view_read(kind) : kind, may_reject_scan(context_, options_),
      [this, start_time = context_.scheduler.get_time()](const Result<void>& granted) {
        const Duration wait = context_.scheduler.get_time() - start_time;
        initial_wait_ += wait;
        timing_.snapshot_choice += wait;
        is_preparing_ = false;
        granted ? start_permitted_read() : fail_scan(granted.error());
      });
  is_preparing_ = !permit_->is_granted();
  if (is_preparing_ && options_.snapshot) {
    timestamp_ = options_.snapshot->timestamp;
    schedule_lease();
  }
  return !is_preparing_;
}

bool TableScanner::read_view() {
  options_.allows_views = false;
  ViewCache::Lookup lookup = context_.views.find_view(
      {bound_plan_->get_routes(), tablets_, plan_, options_.snapshot, staleness_},
      [this, start_time = context_.scheduler.get_time()](std::optional<ViewResult> result) {
        handle_view_result(std::move(result), start_time);
      });
  view_token_ = std::move(lookup.token);
  if (lookup.waits_for_build) permit_->record_backlog();
  if (!lookup.is_waiting) permit_.reset();
  return is_preparing_ = lookup.is_waiting;
}

void TableScanner::handle_view_result(std::optional<ViewResult> result, MonotonicTime start_time) {
  const Duration wait = context_.scheduler.get_time() - start_time;
  // The tablets would not answer either, and reading the others would add to an overload.
  if (result && result->timeout_error && !options_.timeout)
    return fail_scan(*std::move(result->timeout_error));
  if (!result || result->timeout_error) {
    initial_wait_ += wait;
    permit_.reset();
    return start_scan();
  }
  timestamp_ = result->timestamp;
  timing_ = std::move(result->timing);
  // The round may have begun later than the scan, and the view has worked after it.
  const Duration view_wait = std::max(wait - timing_.get_total_time(), Duration());
  timing_.queue_wait += view_wait;
  permit_->record_success({}, wait - view_wait);
  metadata_.add_metadata(result->metadata);
  finish_scan(std::move(result->rows));
}

void TableScanner::choose_snapshot() {
  if (tablets_.empty()) return start_choice();
  const RemoteServer* leader = tablets_.front()->leader;
  if (options_.changes || options_.replica_preference != ReplicaPreference::kLeader ||
      context_.servers.is_avoided(*leader) ||
      !std::ranges::all_of(tablets_,
                           [&](const auto* tablet) { return tablet->leader == leader; })) {
    return join_round();
  }
  start_reading(SnapshotMode::kLatest, {});
}

void TableScanner::join_round() {
  if (uses_stream_ || !is_batchable_plan(context_, *bound_plan_)) return start_choice();
  is_preparing_ = true;
  round_waiter_ = context_.rounds.join_next_round(
      [this, start_time = context_.scheduler.get_time()](RoundPacer::RoundHandle round) {
        round_wait_ = context_.scheduler.get_time() - start_time;
        timing_.snapshot_choice += round_wait_;
        round_ = std::move(round);
        start_choice();
      });
}

void TableScanner::start_choice() {
  stop_reading();
  is_preparing_ = true;
  // Without checks, the choice needs a tablet only to find the table.
  TabletSet sample{{bound_plan_->get_routes()}};
  if (!tablets_.empty()) sample.tablets.push_back(tablets_.front());
  choice_ = std::make_unique<SnapshotChoice>(
      context_, std::move(sample), get_retry_timeout(), SnapshotChecks::kNone,
      [this, start_time = context_.scheduler.get_time()](const Result<void>& result) {
        timing_.snapshot_choice += context_.scheduler.get_time() - start_time;
        if (!result) return handle_read_failure(result.error());
        issued_ = choice_->get_issued_timestamp();
        stop_reading();
        if (may_miss_tablets()) return verify_routes([this] { read_verified_routes(); });
        start_reading(SnapshotMode::kAtTimestamp, issued_.timestamp);
      });
}

// The routes are newer than the snapshot, so a range that existed at it is in them or was dropped.
void TableScanner::read_verified_routes() {
  stop_reading();
  if (const Result<void> bound = bind_plan(); !bound) return fail_scan(bound.error());
  if (!tablets_.empty() ||
      bound_plan_->get_routes()->table->earliest_snapshot > issued_.timestamp) {
    return choose_snapshot();
  }
  start_reading(SnapshotMode::kAtTimestamp, issued_.timestamp);
}

void TableScanner::start_reading(SnapshotMode snapshot_mode, Timestamp timestamp) {
  if (options_.changes && !options_.snapshot) {
    if (const Result<void> checked = check_snapshot({timestamp}); !checked)
      return fail_scan(checked.error());
  }
  timestamp_ = timestamp;
  ReadSettings settings{
      bound_plan_,         snapshot_mode, timestamp,        options_.replica_preference,
      get_retry_timeout(), issued_,       options_.changes, &metadata_};
  settings.origin = options_.origin;
  const bool is_snapshot_fixed = snapshot_mode == SnapshotMode::kAtTimestamp && !tablets_.empty();
  // The consumer may not run the loop again for a long time, so a timer would not do for a scan
  // that cannot start again at a later snapshot.
  if (is_snapshot_fixed && options_.snapshot) {
    schedule_lease();
  } else if (is_snapshot_fixed) {
    lease_timer_.start_timer(describe_lease(context_, {table_}, timestamp).delay,
                             [this] { schedule_lease(); });
  }
  if (uses_stream_ && !tablets_.empty()) {
    stream_ = std::make_unique<RowStream>(
        context_, settings, tablets_.copy_tablets(), options_.is_incremental,
        [this](const Result<void>& result) { handle_stream_progress(result); });
    return;
  }
  const std::optional<uint64_t> partial_limit =
      std::exchange(may_lower_limit_, false) && is_snapshot_fixed
          ? choose_partial_limit(context_, plan_, *bound_plan_->get_routes()->table, tablets_)
          : std::nullopt;
  if (partial_limit) {
    ScanPlan partial_plan = plan_;
    partial_plan.limit = partial_limit;
    settings.plan = std::make_shared<const BoundPlan>(bound_plan_->get_routes(), partial_plan);
  }
  merged_read_ = std::make_unique<MergedRead>(context_, tablets_, settings, plan_, partial_limit);
  merged_read_->start_calls([this](const Result<void>& result) { handle_merged_read(result); });
}

void TableScanner::handle_merged_read(const Result<void>& result) {
  round_.reset();
  if (!result) return handle_read_failure(result.error());
  timestamp_ = merged_read_->get_timestamp();
  timing_.snapshot_choice = std::exchange(timing_, merged_read_->get_timing()).snapshot_choice;
  if (permit_) {
    // The scans of a shared loop are not sequential, even if they are rare.
    if (!context_.offloads_large_results) permit_->record_cpu_time(metadata_.cpu_time);
    permit_->record_success(timing_.queue_wait + round_wait_,
                            timing_.snapshot_wait + timing_.retry_delay);
  }
  merged_read_->finish_merge([this](Result<MergedRows> merged) {
    if (!merged) return handle_read_failure(merged.error());
    merged->next_plan ? start_next_round(*merged->next_plan) : finish_scan(std::move(merged->rows));
  });
}

void TableScanner::finish_scan(ColumnBatch rows) {
  permit_.reset();
  if (has_tentative_limit_ && rows.row_count == plan_.limit) return restart_as_stream();
  if (rows.row_count > 0) merged_result_ = std::move(rows);
  stop_reading();
  deliver_batch();
}

void TableScanner::restart_as_stream() {
  if (std::exchange(has_tentative_limit_, false)) plan_.limit.reset();
  uses_stream_ = true;
  start_scan();
}

// `plan` is right only at this snapshot, so plan_ stays as it is, for start_scan to use another.
void TableScanner::start_next_round(const ScanPlan& plan) {
  plan_.allows_group_pruning = false;
  bound_plan_ = std::make_shared<const BoundPlan>(bound_plan_->get_routes(), plan);
  merged_read_.reset();
  start_reading(SnapshotMode::kAtTimestamp, timestamp_);
}

void TableScanner::handle_stream_progress(const Result<void>& result) {
  if (!result) return handle_read_failure(result.error());
  if (const auto permit = std::exchange(permit_, nullptr)) permit->record_success({}, {});
  timestamp_ = stream_->get_timestamp();
  if (stream_->needs_more_reads()) schedule_lease();
  deliver_batch();
}

void TableScanner::handle_read_failure(const Error& error) {
  if (error.code == ErrorCode::kSnapshotNotConfirmed && !options_.snapshot &&
      delivered_row_count_ == 0) {
    // A second round's plan is right only at its own snapshot.
    bound_plan_ = std::make_shared<const BoundPlan>(bound_plan_->get_routes(), plan_);
    return start_choice();
  }
  if (error.code == ErrorCode::kLimitExceeded && !uses_stream_ && is_streaming_plan(plan_)) {
    return restart_as_stream();  // The rows are too large for one response.
  }
  // A read of the latest state that was delayed past the history window can read a later one.
  if (error.code == ErrorCode::kSnapshotTooOld && !options_.snapshot && delivered_row_count_ == 0 &&
      !std::exchange(has_replaced_snapshot_, true)) {
    return start_scan();
  }
  if (error.code != ErrorCode::kSchemaMismatch) return fail_scan(error);
  if (delivered_row_count_ == 0) return start_scan();

  // The stream continues under the new version. It needs no tablet of a new range: those start
  // after the old tablets have changed their version, and one of these served the snapshot before.
  Result<void> result = bind_plan();
  if (result) result = check_snapshot({timestamp_});
  if (result) result = stream_->resume_reading(bound_plan_);
  if (!result) fail_scan(std::move(result).error());
}

void TableScanner::schedule_lease() {
  lease_timer_.cancel_timer();
  if (!lease_ && !options_.is_snapshot_leased) lease_ = start_lease(timestamp_);
  if (!earlier_lease_ && options_.changes && options_.changes->since)
    earlier_lease_ = start_lease(options_.changes->since);
}

std::unique_ptr<SnapshotLease> TableScanner::start_lease(Timestamp timestamp) {
  LeaseDescription lease = describe_lease(context_, {table_}, timestamp);
  if (tablets_.size() < bound_plan_->get_routes()->tablets.size()) {
    lease.tablets.emplace();
    for (const RemoteTablet* tablet : tablets_) lease.tablets->push_back(tablet->origin_id);
    std::ranges::sort(*lease.tablets);
  }
  return context_.start_lease(std::move(lease));
}

void TableScanner::stop_reading() {
  is_preparing_ = false;
  round_waiter_.reset();
  choice_.reset();
  fetch_timer_.cancel_timer();
  merged_read_.reset();
  forwarded_read_.reset();
  stream_.reset();
  lease_.reset();
  earlier_lease_.reset();
  lease_timer_.cancel_timer();
}

void TableScanner::fail_scan(Error error) {
  if (error.code == ErrorCode::kSnapshotTooOld && lease_) {
    if (const auto cause = lease_->find_limit_error()) error.message += ": " + cause->message;
  }
  stop_reading();
  permit_.reset();
  view_token_.reset();
  round_.reset();
  merged_result_.reset();
  error_ = add_context(error, describe_scan(*table_)).error();
  deliver_batch();
}

std::optional<TableScanner::BatchResult> TableScanner::poll_batch() {
  if (error_) return std::unexpected(*error_);
  if (!stream_ && !has_finished_reading()) return std::nullopt;
  std::optional<BatchResult> batch =
      stream_ ? poll_stream() : BatchResult(std::exchange(merged_result_, std::nullopt));
  if (batch && *batch) context_.timestamps.get_recent_snapshots().record_read(timestamp_);
  if (!batch || !*batch || tablets_.empty()) return batch;
  const Result<void> checked = check_populated_state(context_, *bound_plan_->get_routes());
  if (checked) return batch;
  stop_reading();
  error_ = checked.error();
  return std::unexpected(*error_);
}

std::optional<TableScanner::BatchResult> TableScanner::poll_stream() {
  BatchResult batch = stream_->take_batch();
  while (batch && *batch && (*batch)->row_count == 0) batch = stream_->take_batch();
  if (batch && *batch && !has_plan_types(**batch, plan_, options_)) {
    batch = make_error(ErrorCode::kCorruption, "a chunk does not have the columns of the plan");
  }
  if (!batch) {
    stop_reading();
    error_ = batch.error();
    return batch;
  }
  if (!*batch && !stream_->is_finished()) return std::nullopt;
  if (*batch) {
    if (plan_.limit && (*batch)->row_count > *plan_.limit - delivered_row_count_) {
      *batch = copy_leading_rows(**batch, *plan_.limit - delivered_row_count_);
    }
    delivered_row_count_ += (*batch)->row_count;
  }
  if (stream_->is_finished() || plan_.limit == delivered_row_count_) stop_reading();
  return batch;
}

void TableScanner::read_batch(Callback<std::optional<ColumnBatch>> on_batch) {
  on_batch_ = std::move(on_batch);
  if (stream_ || has_finished_reading()) {
    context_.scheduler.get_loop().post_task(lifetime_.guard_callback([this] { deliver_batch(); }));
  }
  if (!options_.timeout) return;
  timeout_timer_.start_timer(*options_.timeout, [this] {
    fail_scan(
        {ErrorCode::kTimedOut, fmt::format("no rows within the timeout: timeout_ms={}",
                                           *options_.timeout / std::chrono::milliseconds(1))});
  });
}

void TableScanner::deliver_batch() {
  if (!on_batch_) return;
  std::optional<BatchResult> batch = poll_batch();
  if (!batch) return;
  timeout_timer_.cancel_timer();
  std::exchange(on_batch_, nullptr)(*std::move(batch));
}

RowCollector::RowCollector(Context& context, TableHandle table, Result<ScanPlan> plan,
                           ScanOptions options, Callback<ScanResult> on_result)
    : scanner_(context, std::move(table), std::move(plan), std::move(options)),
      on_result_(std::move(on_result)) {
  read_batch();
}

void RowCollector::read_batch() {
  scanner_.read_batch([this](TableScanner::BatchResult first_batch) {
    std::optional<TableScanner::BatchResult> batch = std::move(first_batch);
    for (; batch && *batch && **batch; batch = scanner_.poll_batch()) {
      result_.batches.push_back(***std::move(batch));
    }
    if (!batch) return read_batch();
    result_.timestamp = scanner_.get_timestamp();
    result_.announced_key_bits = scanner_.get_metadata().announced_key_bits;
    std::exchange(on_result_,
                  nullptr)(batch->transform([this](const auto&) { return std::move(result_); }));
  });
}

}  // namespace nyala::client_internal
