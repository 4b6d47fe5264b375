// Drives QueryAdmission: measures the ScanLoad, runs its ticks and serves AdmitQueryRequest.
#pragma once

#include <list>
#include <memory>

#include "io/rpc.h"
#include "tserver/flow/query_admission.h"
#include "tserver/permit/permit.h"
#include "tserver/tserver_metrics.h"

namespace nyala {

/// Thread ownership: the event loop.
class AdmissionService {
 public:
  /// The load is ScanLoad::kLate while kLateJobCount light or medium jobs are each kLateDuration
  /// past their due time, and ScanLoad::kOverloaded from kOverloadDuration on. A due time grows
  /// with the job's cost, so a heavy job that yields to lighter ones is not late.
  static constexpr size_t kLateJobCount = 4;
  static constexpr Duration kLateDuration = std::chrono::milliseconds(15);
  static constexpr Duration kOverloadDuration = std::chrono::milliseconds(60);

  /// Registers its handler with `rpc_server`.
  AdmissionService(Environment& environment, RpcServer& rpc_server, TabletServerMetrics& metrics);

  /// Call these for each job that runs on the executor.
  void track_permit(const std::shared_ptr<const Permit>& permit);
  void handle_job_end();
  /// True if a new query has to wait.
  bool must_wait();
  /// Runs `start_query` at once unless must_wait, and otherwise later. Drops it if `call_token`
  /// expires first.
  void admit_query(std::weak_ptr<void> call_token, Task start_query);

 private:
  struct TrackedJob {
    MonotonicTime start_time;
    std::weak_ptr<const Permit> permit;
  };

  void handle_request(const SharedBytes& encoded, RpcResponder responder);
  /// Also forgets the older jobs that have ended, been cancelled or become heavy.
  ScanLoad measure_load();
  void delay_query(std::weak_ptr<void> call_token, Task start_query);
  void schedule_tick();

  Environment& environment_;
  TabletServerMetrics& metrics_;
  QueryAdmission admission_;
  /// In order of start_time.
  std::list<TrackedJob> jobs_;
  bool is_tick_scheduled_ = false;
};

}  // namespace nyala
