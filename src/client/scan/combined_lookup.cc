#include "client/scan/combined_lookup.h"

#include <algorithm>
#include <ranges>

#include "exec/expression_builder.h"
#include "exec/plan/index_filter.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_sorting.h"

namespace nyala::client_internal {
namespace {

constexpr uint64_t kMaxMemberLimit = 1024;

/// Values of these two physical types are equal exactly if their representations are.
bool is_lookup_equality(const Expression& term, const Schema& schema) {
  if (term.kind != ExpressionKind::kEqual) return false;
  // The operand is a column, or a conversion of one that cannot fail.
  const Expression& operand = term.arguments[0];
  const Expression& constant = term.arguments[1];
  const PhysicalType type = get_physical_type(operand.type);
  return constant.kind == ExpressionKind::kConstant && constant.type == operand.type &&
         !is_null(constant.values[0]) &&
         (type == PhysicalType::kInt64 || type == PhysicalType::kBytes) &&
         exec::has_index_filter(term, schema);
}

/// Returns the first such conjunct, or null. `filter` is an Expression, which may be const.
auto* find_equality(auto& filter, const Schema& schema) {
  const auto terms =
      filter.kind == ExpressionKind::kAnd ? std::span(filter.arguments) : std::span(&filter, 1);
  const auto term = std::ranges::find_if(
      terms, [&](const Expression& candidate) { return is_lookup_equality(candidate, schema); });
  return term == terms.end() ? nullptr : &*term;
}

const Schema& get_schema(const ReadSettings& settings) {
  return settings.plan->get_routes()->table->schema;
}

std::vector<Value> list_values(std::span<BatchedScan* const> members, const Schema& schema) {
  std::vector<Value> values;
  for (const BatchedScan* member : members)
    values.push_back(find_equality(*member->get_plan().filter, schema)->arguments[1].values[0]);
  return values;
}

ScanPlan combine_plans(ScanPlan plan, const std::vector<Value>& values, const Schema& schema) {
  Expression& equality = *find_equality(*plan.filter, schema);
  plan.projections.push_back(equality.arguments[0]);
  equality = make_predicate(ExpressionKind::kIn, {plan.projections.back()});
  equality.values = values;
  // A result with fewer rows is complete.
  plan.limit = *plan.limit * values.size() + 1;
  return plan;
}

/// Returns the first `limit` rows that have `value` in the last column, without that column.
ColumnBatch select_member_rows(const ColumnBatch& rows, const Value& value, const ScanPlan& plan) {
  std::vector<uint32_t> indexes;
  for (uint32_t row = 0; row < rows.row_count && indexes.size() < *plan.limit; ++row) {
    if (rows.columns.back().get_value(row) == view_value(value)) indexes.push_back(row);
  }
  ColumnBatch selected;
  for (const Column& column : rows.columns) selected.columns.emplace_back(column.get_type());
  exec::append_rows(rows, indexes, selected);
  selected.columns.pop_back();
  return selected;
}

}  // namespace

bool CombinedLookup::can_combine(const ScanPlan& plan, const Schema& schema) {
  return is_streaming_plan(plan) && plan.limit && *plan.limit <= kMaxMemberLimit && plan.filter &&
         find_equality(*plan.filter, schema) != nullptr;
}

std::optional<std::string> CombinedLookup::make_key(const ScanPlan& plan, const Schema& schema) {
  if (!can_combine(plan, schema)) return std::nullopt;
  return encode_scan_plan(combine_plans(plan, {Value()}, schema));
}

CombinedLookup::CombinedLookup(Context& context, std::vector<BatchedScan*> members,
                               const ReadSettings& settings, const TabletList& tablets)
    : context_(context),
      members_(std::move(members)),
      values_(list_values(members_, get_schema(settings))),
      tablets_(tablets),
      plan_(combine_plans(members_.front()->get_plan(), values_, get_schema(settings))),
      settings_(settings),
      merger_(plan_) {
  settings_.plan = std::make_shared<const BoundPlan>(settings.plan->get_routes(), plan_);
  settings_.metadata = &metadata_;
}

void CombinedLookup::remove_member(const BatchMember& member) {
  std::ranges::replace_if(
      members_, [&](const BatchMember* entry) { return entry == &member; }, nullptr);
}

void CombinedLookup::add_batched_result(const SharedBytes& partial_result) {
  has_failed_ = has_failed_ || !merger_.add_partial_result(partial_result.get_view());
}

void CombinedLookup::finish_batch(const Result<void>& result, const TabletList& omitted_tablets,
                                  const ScanTiming& timing, const ScanMetadata& metadata) {
  metadata_ = metadata;
  if (!result || has_failed_ || omitted_tablets.empty()) return finish_members(result, timing);
  // Otherwise one slow server would turn each member into a request to every server.
  calls_.emplace(context_, omitted_tablets.copy_tablets(), settings_,
                 [this](const SharedBytes& partial_result) {
                   return merger_.add_partial_result(partial_result.get_view());
                 });
  calls_->start_calls([this, timing](const Result<void>& status) {
    // Any other error may be that of one member's rows.
    const bool is_common_error =
        !status && (status.error().code == ErrorCode::kTimedOut ||
                    status.error().code == ErrorCode::kSnapshotNotConfirmed);
    has_failed_ = !status;
    ScanTiming last_timing = status ? calls_->get_timing() : ScanTiming{};
    last_timing.retry_delay += timing.get_total_time();
    finish_members(is_common_error ? status : Result<void>(), last_timing);
  });
}

void CombinedLookup::finish_members(const Result<void>& result, const ScanTiming& timing) {
  // The last member owns the batch, which owns this object.
  const std::shared_ptr<CombinedLookup> self = shared_from_this();
  std::optional<ColumnBatch> rows;
  if (result && !has_failed_) {
    if (Result<ColumnBatch> merged = merger_.take_result()) rows = *std::move(merged);
  }
  const bool is_complete = rows && rows->row_count < plan_.limit;
  metadata_.share_cpu_time(members_.size());
  for (auto [entry, value] : std::views::zip(members_, values_)) {
    BatchedScan* const member = std::exchange(entry, nullptr);
    if (member == nullptr) continue;
    ColumnBatch member_rows;
    if (rows) member_rows = select_member_rows(*rows, value, member->get_plan());
    if (is_complete || member_rows.row_count == member->get_plan().limit) {
      member->set_final_rows(std::move(member_rows));
      member->finish_batch(result, {}, timing, metadata_);
    } else {
      member->finish_batch(result, tablets_, timing, metadata_);
    }
  }
}

}  // namespace nyala::client_internal
