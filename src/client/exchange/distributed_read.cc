#include "client/exchange/distributed_read.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "client/context.h"
#include "client/table_scanner.h"

namespace nyala::client_internal {
namespace {

constexpr int kMaxLostInputCount = 6;
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(50);
constexpr uint32_t kPassGrowthFactor = 4;
constexpr uint32_t kMaxPassCount = 256;
/// Producing this much has taken the servers longer than a short scan may.
constexpr uint64_t kLongQueryBytesPerServer = 32 << 20;

StageOptions count_servers_and_tablets(Context& context, const DistributedPlan& plan) {
  absl::flat_hash_set<const RemoteServer*> leaders;
  size_t tablet_count = 0;
  for (const TableHandle& table : list_tables(plan)) {
    tablet_count = std::max(tablet_count, table->tablets.size());
    for (const auto& tablet : context.router.resolve_table(table)->tablets) {
      leaders.insert(tablet->leader);
    }
  }
  return {.server_count = std::max<size_t>(leaders.size(), 1), .tablet_count = tablet_count};
}

}  // namespace

DistributedRead::DistributedRead(Context& context, DistributedPlan plan, ScanOptions options,
                                 StateOverflow overflow, Callback<ColumnBatch> on_result)
    : context_(context),
      plan_(std::move(plan)),
      scan_options_(std::move(options)),
      stage_options_(count_servers_and_tablets(context, plan_)),
      attempt_timer_(context.scheduler),
      on_result_(std::move(on_result)) {
  stage_options_.exchange_threshold = scan_options_.exchange_threshold;
  stage_options_.overflows[kRootOperator] = overflow;
  schedule_attempt();
}

void DistributedRead::schedule_attempt(Duration delay) {
  stop_stages();
  attempt_timer_.start_timer(delay, [this] { start_attempt(); });
}

void DistributedRead::start_attempt() {
  Result<std::vector<Stage>> stages = plan_stages(plan_, stage_options_);
  if (!stages) return finish_read(std::unexpected(std::move(stages).error()));
  stages_ = *std::move(stages);
  results_.resize(stages_.size());
  pass_index_ = stage_index_ = 0;
  start_stage();
}

StageRequest DistributedRead::make_request() {
  StagePlan& plan = stages_[stage_index_].plan;
  if (plan.output) plan.output->pass_index = pass_index_ % plan.output->pass_count;
  StageRequest request{.stage = SharedBytes(encode_stage_plan(plan)), .is_long = is_long_};
  if (plan.output) request.exchange_id = results_[stage_index_]->get_exchange_id();
  for (const size_t index : stages_[stage_index_].inputs) {
    request.inputs.push_back(results_[index]->describe_location());
  }
  return request;
}

void DistributedRead::start_stage() {
  ++summary_.stage_count;
  const Stage& stage = stages_[stage_index_];
  const Pass pass = stage.is_divided ? Pass{pass_index_, stage_options_.pass_count} : Pass{};
  results_[stage_index_] = std::make_unique<StageResult>(context_);
  if (stage.table != nullptr) return start_tablet_stage(pass);
  const size_t source_index = stage.inputs[0];
  uint64_t input_bytes = 0;
  for (size_t index = 0; index < stage.inputs.size(); ++index) {
    if (!stage.plan.is_input_partitioned(index)) continue;
    input_bytes += results_[stage.inputs[index]]->get_output_bytes();
  }
  partition_stage_ = std::make_unique<PartitionStageRead>(
      context_,
      assign_partitions(*results_[source_index], *stages_[source_index].plan.output, pass,
                        input_bytes, scan_options_.exchange_threshold),
      make_request(), *results_[stage_index_],
      [this](const Result<void>& result) { finish_stage(result); });
}

void DistributedRead::start_tablet_stage(Pass pass) {
  const Stage& stage = stages_[stage_index_];
  ScanOptions options = scan_options_;
  options.is_snapshot_leased = true;
  tablet_stage_ = std::make_unique<TableScanner>(
      context_, stage.table, stage.table_plan, std::move(options),
      [this, pass](const std::vector<RemoteTablet*>& tablets, const ReadSettings& settings) {
        return std::make_unique<TabletStageRead>(context_, tablets, settings, pass, make_request(),
                                                 *results_[stage_index_]);
      });
  tablet_stage_->read_batch([this](const Result<std::optional<ColumnBatch>>& batch) {
    finish_stage(batch.transform([](const auto&) {}));
  });
}

void DistributedRead::finish_stage(const Result<void>& result) {
  tablet_stage_.reset();
  partition_stage_.reset();
  if (!result) return handle_failure(result.error());
  Result<bool> is_usable = consume_result();
  if (!is_usable) return finish_read(std::unexpected(std::move(is_usable).error()));
  if (!*is_usable) return;
  for (const size_t index : stages_[stage_index_].inputs) results_[index].reset();
  if (++stage_index_ == stages_.size()) {
    stage_index_ = 0;
    if (++pass_index_ == stage_options_.pass_count) return finish_read(merger_->take_result());
  }
  start_stage();
}

Result<bool> DistributedRead::consume_result() {
  const Stage& stage = stages_[stage_index_];
  const StageResult& result = *results_[stage_index_];
  summary_.output_bytes += result.get_output_bytes();
  is_long_ |= result.get_output_bytes() > kLongQueryBytesPerServer * stage_options_.server_count;
  if (stage.broadcast_join_id && result.get_output_bytes() > result.get_max_input_bytes()) {
    stage_options_.partitioned_joins.insert(*stage.broadcast_join_id);
    schedule_attempt();
    return false;
  }
  std::optional<ScanMerger> output_merger;
  std::optional<ScanMerger>& merger = stage.plan.output ? output_merger : merger_;
  if (!merger) merger.emplace(stage.plan.plan, context_.options.max_merge_bytes);
  for (const StageResult::Part& part : result.get_parts()) {
    const std::string_view partial_result = part.response.partial_result.get_view();
    if (stage.plan.output && partial_result.empty()) continue;
    RETURN_IF_ERROR(merger->add_partial_result(partial_result));
  }
  if (merger->get_overflow() == StateOverflow::kNone) return true;
  StateOverflow& overflow = stage_options_.overflows[stage.aggregation_id];
  if (merger->get_overflow() <= overflow) {
    return make_error(ErrorCode::kCorruption, "a stage reports an overflow that it cannot have");
  }
  overflow = merger->get_overflow();
  schedule_attempt();
  return false;
}

void DistributedRead::handle_failure(Error error) {
  spdlog::debug("stage {} of {} failed: pass_count={}: {}", stage_index_ + 1, stages_.size(),
                stage_options_.pass_count, error);
  if (is_lost_input_error(error)) {
    if (lost_input_count_ < kMaxLostInputCount) {
      return schedule_attempt(kFirstRetryDelay * ((1 << lost_input_count_++) - 1));
    }
    error.code = ErrorCode::kLimitExceeded;
  } else if (error.code == ErrorCode::kLimitExceeded) {
    const Stage& stage = stages_[stage_index_];
    is_long_ = true;
    if (stage.broadcast_join_id) {
      stage_options_.partitioned_joins.insert(*stage.broadcast_join_id);
      return schedule_attempt();
    }
    // Passes divide the buckets, but not the hash table of one.
    for (const Stage& other : stages_) {
      if (!other.bucket_join_id || stage_options_.pass_count == 1) continue;
      stage_options_.partitioned_joins.insert(*other.bucket_join_id);
    }
    if (stage.shrinks_with_passes && stage_options_.pass_count < kMaxPassCount) {
      stage_options_.pass_count *= kPassGrowthFactor;
      return schedule_attempt(kFirstRetryDelay);
    }
  }
  finish_read(std::unexpected(std::move(error)));
}

void DistributedRead::stop_stages() {
  tablet_stage_.reset();
  partition_stage_.reset();
  results_.clear();
  merger_.reset();
}

void DistributedRead::finish_read(Result<ColumnBatch> result) {
  stop_stages();
  std::exchange(on_result_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal
