// One scan that waits for a view.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "client/scan.h"
#include "protocol/tserver_protocol.h"

namespace nyala::exec {
class ViewPlan;
}

namespace nyala::client_internal {

struct Context;

/// False if `snapshot` is so old that a view would revert and repeat too many changes.
bool is_recent_snapshot(const Context& context, Timestamp snapshot);

struct ViewResult {
  ColumnBatch rows;
  Timestamp timestamp;
  ScanMetadata metadata;
  /// That of the scan's round.
  ScanTiming timing;
  /// If set, its rounds have failed for ClientOptions::default_timeout, and it has no rows.
  std::optional<Error> timeout_error;
};

/// Gets nothing if the scan must read the tablets itself.
using ViewCallback = std::move_only_function<void(std::optional<ViewResult>)>;

/// Destroying it before send_result makes the scan read the tablets, so no failure of a view or a
/// feed can leave a scan waiting.
class ViewRead {
 public:
  /// What the scan waits for. A build counts as a load.
  enum class Stage : uint8_t { kRound, kQueue, kLoad };

  /// The scan is cancelled once `callback` expires.
  ViewRead(Context& context, std::weak_ptr<ViewCallback> callback);
  ViewRead(const ViewRead&) = delete;
  ~ViewRead();

  bool is_cancelled() const { return callback_.expired(); }
  /// Adds the time since the previous call to the present stage.
  void enter_stage(Stage stage);
  /// Runs the callback.
  void send_result(ViewResult result);
  /// Posts the callback.
  void report_timeout(Error cause);

  std::shared_ptr<const exec::ViewPlan> plan;
  /// Absent for the latest snapshot.
  std::optional<IssuedTimestamp> snapshot;
  /// The snapshot of its round. A later one is as good, unless `snapshot` is set.
  Timestamp min_timestamp;
  ScanTiming timing;
  /// Those for which it has waited.
  uint32_t load_count = 0;
  uint32_t private_step_count = 0;
  /// It has started the load of its slice before its round.
  bool is_preloaded = false;
  /// Shared by the reads of one view.
  std::shared_ptr<void> view_token;

 private:
  Context& context_;
  std::weak_ptr<ViewCallback> callback_;
  Stage stage_ = Stage::kRound;
  MonotonicTime stage_start_time_;
  std::array<Duration, 3> stage_times_{};
};

}  // namespace nyala::client_internal
