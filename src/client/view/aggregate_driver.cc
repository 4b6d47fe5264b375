#include "client/view/aggregate_driver.h"

#include <algorithm>

#include "client/context.h"
#include "exec/view/aggregate_view.h"
#include "protocol/view_protocol.h"

namespace nyala::client_internal {
namespace {

/// The view of a distinct count would bring all values to this client, and each hit would count
/// them again on one thread. Beyond this state on one server, a distributed query is faster.
constexpr size_t kMaxDistinctBuildBytes = 8 << 20;

size_t get_max_build_bytes(const ScanPlan& plan, const exec::ViewOptions& options) {
  return std::ranges::contains(plan.aggregates, AggregateKind::kCountDistinct, &Aggregate::kind)
             ? std::min(options.memory_limit_bytes, kMaxDistinctBuildBytes)
             : options.memory_limit_bytes;
}

exec::AggregateView& cast_view(exec::View& view) { return static_cast<exec::AggregateView&>(view); }

}  // namespace

AggregateDriver::AggregateDriver(Context& context, std::shared_ptr<MarginLoader> margins,
                                 std::shared_ptr<const exec::ViewPlan> plan,
                                 const exec::ViewOptions& options, Observer& observer)
    : ViewDriver(context, margins->get_feed(), std::move(plan), options, observer),
      margins_(std::move(margins)) {
  suspend_queue();
}

void AggregateDriver::start_subscription(const IssuedTimestamp& snapshot) {
  ViewDriver::start_subscription(snapshot);
  if (!is_stopped()) start_build();
}

void AggregateDriver::add_step(const std::shared_ptr<FeedStep>& step) {
  ViewDriver::add_step(step);
  if (is_stale()) skip_steps();
}

void AggregateDriver::enqueue_read(std::unique_ptr<ViewRead> read) {
  ViewDriver::enqueue_read(std::move(read));
  if (is_stale() && has_queued_reads()) start_build();
}

void AggregateDriver::handle_gap() {
  origin_ = get_snapshot();
  phase_ = Phase::kStale;
  suspend_queue();
  skip_steps();
  margin_loads_.clear();
  is_advancing_ = false;
  retry_margin_reads();
  if (is_stale() && has_queued_reads()) start_build();
}

void AggregateDriver::start_build() {
  phase_ = Phase::kBuilding;
  skip_steps();
  const IssuedTimestamp& target = get_snapshot();
  const bool is_reversed = origin_ && origin_->timestamp > target.timestamp;
  const ScanPlan plan = cast_view(get_view()).start_build();
  BuildViewRequest request{.max_state_bytes = get_max_build_bytes(plan, options_)};
  if (origin_) {
    request.earlier_timestamp = std::min(origin_->timestamp, target.timestamp);
    context_.views.get_metrics().add_count(ViewCounter::kCatchUps);
  }
  build_ = std::make_unique<PartialResultRead>(
      context_, feed_->get_tablets().tablets,
      feed_->make_read_settings(plan, is_reversed ? *origin_ : target, &metadata_),
      [this, is_reversed](const SharedBytes& result) -> Result<void> {
        submit_update([result, is_reversed](exec::View& view) {
          return cast_view(view).add_build_result(result.get_view(), is_reversed);
        });
        return {};
      },
      kBuildViewMethod,
      [request](ScanRequest scan) mutable {
        request.scan = std::move(scan);
        return encode_message(request);
      });
  build_->start_calls([this](const Result<void>& result) {
    if (!result) return handle_failure(Error(result.error()));
    build_.reset();
    submit_update([](exec::View& view) { return cast_view(view).finish_build(); },
                  [this] {
                    origin_.reset();
                    phase_ = Phase::kCurrent;
                    resume_queue();
                  });
  });
}

void AggregateDriver::handle_failure(const Error& cause) {
  if (!std::exchange(origin_, std::nullopt) || !is_building()) return fail_view(cause);
  context_.views.get_metrics().add_count(ViewCounter::kFailedCatchUps);
  margin_loads_.clear();
  replace_view();
  start_build();
}

void AggregateDriver::advance_bounds(BoundPositions positions) {
  if (phase_ != Phase::kCurrent || std::exchange(is_advancing_, true)) return;
  enqueue_update([positions = std::move(positions)](
                     exec::View& view) { return cast_view(view).advance_bounds(positions); },
                 [this] { is_advancing_ = false; });
}

void AggregateDriver::inspect_view() {
  exec::AggregateView& view = cast_view(get_view());
  needs_refresh_ = view.needs_refresh();
  adjoining_values_.resize(get_plan()->get_bounds().size());
  for (size_t index = 0; index < adjoining_values_.size(); ++index) {
    adjoining_values_[index] = view.get_adjoining_values(index);
  }
  for (const exec::MarginRequest& request : view.take_margin_requests()) {
    const auto has_first_value = [&](const auto& entry) {
      return entry.second.column.column == request.column.column &&
             entry.second.values.contains_bounds({request.first_value, request.first_value});
    };
    if (std::ranges::none_of(margin_loads_, has_first_value)) {
      is_requesting_ = true;
      margins_->start_load(request, get_last_snapshot());
      is_requesting_ = false;
    }
  }
}

std::span<const Expression> AggregateDriver::accept_margin_load(uint64_t load_id,
                                                                const exec::MarginRequest& request,
                                                                Timestamp snapshot) {
  // Each acceptance adds columns to the load.
  bool is_useful = is_requesting_;
  for (size_t index = 0; index < adjoining_values_.size(); ++index) {
    const int64_t value =
        request.is_rising ? adjoining_values_[index].max : adjoining_values_[index].min;
    is_useful |= get_plan()->get_bounds()[index].column->column == request.column.column &&
                 request.values.contains_bounds({value, value});
  }
  if (!is_useful || is_stopped() || is_stale() || get_last_snapshot().timestamp != snapshot) {
    return {};
  }
  margin_loads_.emplace(load_id, request);
  enqueue_update([load_id, request](exec::View& view) -> Result<void> {
    cast_view(view).start_margin_load(load_id, request);
    return {};
  });
  return get_columns();
}

void AggregateDriver::finish_margin_load(uint64_t load_id,
                                         std::shared_ptr<const exec::MarginRows> rows) {
  if (!margin_loads_.contains(load_id)) return;
  enqueue_update(
      [load_id, rows = std::move(rows)](exec::View& view) -> Result<void> {
        cast_view(view).finish_margin_load(load_id, rows);
        return {};
      },
      [this, load_id] {
        margin_loads_.erase(load_id);
        retry_margin_reads();
      });
}

void AggregateDriver::wait_for_margin(std::unique_ptr<ViewRead> read) {
  margin_reads_.push_back(std::move(read));
}

void AggregateDriver::retry_margin_reads() {
  for (auto& read : std::exchange(margin_reads_, {})) enqueue_read(std::move(read));
}

void AggregateDriver::stop_view() {
  ViewDriver::stop_view();
  phase_ = Phase::kCurrent;
  build_.reset();
  margin_loads_.clear();
  margin_reads_.clear();
}

}  // namespace nyala::client_internal
