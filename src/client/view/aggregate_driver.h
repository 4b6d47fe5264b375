// The driver of an exec::AggregateView: its builds and its margins.
#pragma once

#include <map>

#include "client/view/bound_forecast.h"
#include "client/view/margin_loader.h"
#include "client/view/view_driver.h"

namespace nyala::client_internal {

/// After a step without its rows, the view is *stale*. A differential build then lets it *catch
/// up* with the feed, or else a plain one does. Thread ownership: the event loop.
class AggregateDriver final : public ViewDriver, public MarginLoader::Subscriber {
 public:
  /// Add the driver to the subscribers of `margins` and of its feed.
  AggregateDriver(Context& context, std::shared_ptr<MarginLoader> margins,
                  std::shared_ptr<const exec::ViewPlan> plan, const exec::ViewOptions& options,
                  Observer& observer);

  bool is_building() const override { return phase_ == Phase::kBuilding; }
  bool is_stale() const { return phase_ == Phase::kStale; }
  /// True unless a scan might wait for a build, a load or a move.
  bool is_settled() const {
    return phase_ == Phase::kCurrent && margin_loads_.empty() && !is_advancing_;
  }
  /// See exec::AggregateView, for this and the next. It is as of the last task.
  bool needs_refresh() const { return needs_refresh_; }
  /// Does nothing unless the view is current and the previous call has had its effect.
  void advance_bounds(BoundPositions positions);
  /// Requires is_stale. The next scan would do this too.
  void start_build();

  void stop_view() override;
  void start_subscription(const IssuedTimestamp& snapshot) override;
  void add_step(const std::shared_ptr<FeedStep>& step) override;
  std::span<const Expression> accept_margin_load(uint64_t load_id,
                                                 const exec::MarginRequest& request,
                                                 Timestamp snapshot) override;
  void finish_margin_load(uint64_t load_id, std::shared_ptr<const exec::MarginRows> rows) override;

 private:
  enum class Phase : uint8_t { kBuilding, kCurrent, kStale };

  void enqueue_read(std::unique_ptr<ViewRead> read) override;
  void handle_gap() override;
  void inspect_view() override;
  void wait_for_margin(std::unique_ptr<ViewRead> read) override;
  void handle_failure(const Error& cause) override;
  void retry_margin_reads();

  const std::shared_ptr<MarginLoader> margins_;
  Phase phase_ = Phase::kBuilding;
  /// The snapshot of a view that is stale or catches up.
  std::optional<IssuedTimestamp> origin_;
  std::unique_ptr<PartialResultRead> build_;
  /// The accepted loads whose rows the view does not have yet.
  std::map<uint64_t, exec::MarginRequest> margin_loads_;
  std::vector<std::unique_ptr<ViewRead>> margin_reads_;
  /// By bound, as of the last task. See exec::BoundMargin.
  std::vector<exec::Bounds> adjoining_values_;
  /// Set while the loader offers this driver's own request.
  bool is_requesting_ = false;
  bool is_advancing_ = false;
  bool needs_refresh_ = false;
};

}  // namespace nyala::client_internal
