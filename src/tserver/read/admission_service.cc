#include "tserver/read/admission_service.h"

#include "protocol/admission_protocol.h"

namespace nyala {
namespace {

/// Ended jobs stay listed behind slow ones. At this count the list is a sufficient sample.
constexpr size_t kMaxTrackedJobCount = 4096;

}  // namespace

AdmissionService::AdmissionService(Environment& environment, RpcServer& rpc_server,
                                   TabletServerMetrics& metrics)
    : environment_(environment), metrics_(metrics) {
  rpc_server.register_handler(kAdmitQueryMethod, PeerRole::kReadOnly,
                              std::bind_front(&AdmissionService::handle_request, this));
}

void AdmissionService::track_permit(const std::shared_ptr<const Permit>& permit) {
  while (!jobs_.empty() && jobs_.front().permit.expired()) jobs_.pop_front();
  if (jobs_.size() == kMaxTrackedJobCount) measure_load();
  if (jobs_.size() == kMaxTrackedJobCount) return;
  jobs_.emplace_back(environment_.get_loop().get_monotonic_time(), permit);
}

void AdmissionService::handle_job_end() {
  admission_.handle_scan_end(admission_.has_waiting_queries() ? measure_load() : ScanLoad::kOnTime,
                             environment_.get_loop().get_monotonic_time());
}

ScanLoad AdmissionService::measure_load() {
  if (jobs_.size() < kLateJobCount) return ScanLoad::kOnTime;
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  size_t late_count = 0;
  size_t overload_count = 0;
  for (auto entry = jobs_.begin();
       entry != jobs_.end() && now - entry->start_time >= kLateDuration;) {
    const std::shared_ptr<const Permit> permit = entry->permit.lock();
    if (!permit || permit->is_cancelled() || permit->get_class() == WorkClass::kHeavy) {
      entry = jobs_.erase(entry);
      continue;
    }
    const Duration lateness = now - permit->get_due_time();
    if (lateness >= kLateDuration) ++late_count;
    if (lateness >= kOverloadDuration && ++overload_count == kLateJobCount) {
      return ScanLoad::kOverloaded;
    }
    ++entry;
  }
  return late_count >= kLateJobCount ? ScanLoad::kLate : ScanLoad::kOnTime;
}

bool AdmissionService::must_wait() {
  return admission_.must_wait(measure_load()) ||
         environment_.should_inject_fault("tserver.query_overload");
}

void AdmissionService::admit_query(std::weak_ptr<void> call_token, Task start_query) {
  if (!must_wait()) return start_query();
  delay_query(std::move(call_token), std::move(start_query));
}

void AdmissionService::handle_request(const SharedBytes& encoded, RpcResponder responder) {
  const Result<AdmitQueryRequest> request = decode_message<AdmitQueryRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  if (!must_wait()) return responder.send_response(encode_message(AdmitQueryResponse{}));
  const Result<void> accepted =
      admission_.check_queue_length(request->timeout, environment_.get_loop().get_monotonic_time());
  if (!accepted) {
    metrics_.rejected_scans.Increment();
    return responder.send_error(accepted.error());
  }
  delay_query(responder.track_call(), [responder] {
    responder.send_response(encode_message(AdmitQueryResponse{.was_delayed = true}));
  });
}

void AdmissionService::delay_query(std::weak_ptr<void> call_token, Task start_query) {
  metrics_.delayed_queries.Increment();
  admission_.add_query(std::move(call_token), std::move(start_query));
  schedule_tick();
}

void AdmissionService::schedule_tick() {
  if (!admission_.has_waiting_queries() || std::exchange(is_tick_scheduled_, true)) return;
  environment_.get_loop().start_timer(QueryAdmission::kTickInterval, [this] {
    is_tick_scheduled_ = false;
    admission_.handle_tick(measure_load());
    schedule_tick();
  });
}

}  // namespace nyala
