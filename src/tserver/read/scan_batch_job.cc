#include "tserver/read/scan_batch_job.h"

#include "tserver/read/scan_job.h"

namespace nyala {
namespace {

/// A plan that needs more is left to a request of its own, for which the others do not wait.
constexpr Duration kMaxPlanCpuTime = std::chrono::milliseconds(3);
constexpr size_t kMaxPlanResultBytes = 64 << 10;
constexpr size_t kMaxResponseBytes = 1 << 20;

/// It has no worker. The outcomes of its plans' jobs arrive on the event loop.
class ScanBatchJob final : public ReadJob {
 public:
  ScanBatchJob(ReadResources& resources, ReadInput input, BatchedPlans batch)
      : ReadJob(resources, std::move(input), TaskPriority::kShortScan),
        plans_(std::move(batch.plans)) {
    results_.partial_results.resize(plans_.size());
  }

 private:
  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override;

  void handle_outcome(size_t plan_index, Result<std::string> encoded_response);

  const std::vector<SharedBytes> plans_;
  BatchedResults results_;
  size_t result_bytes_ = 0;
};

Result<std::unique_ptr<ReadWorker>> ScanBatchJob::prepare_job() {
  ReadInput plan_input = get_input();
  plan_input.errors.clear();
  plan_input.other_leaders.clear();
  plan_input.max_cpu_time = kMaxPlanCpuTime;
  const auto pending_count = std::make_shared<size_t>(plans_.size());
  defer_response();
  for (size_t index = 0; index < plans_.size(); ++index) {
    create_scan_job(get_resources(), plan_input, plans_[index])
        ->start_job([this, self = shared_from_this(), index, pending_count](Outcome outcome) {
          add_delegated_time(outcome.cpu_time);
          handle_outcome(index, std::move(outcome.response));
          if (--*pending_count == 0) release_response();
        });
  }
  return nullptr;
}

void ScanBatchJob::handle_outcome(size_t plan_index, Result<std::string> encoded_response) {
  const size_t size_bytes = encoded_response ? encoded_response->size() : SIZE_MAX;
  if (size_bytes <= kMaxPlanResultBytes && result_bytes_ + size_bytes <= kMaxResponseBytes &&
      !get_resources().environment.should_inject_fault("tserver.omit_batched_result")) {
    auto response = decode_message<ScanResponse>(SharedBytes(*std::move(encoded_response)));
    if (response && response->errors.empty()) {
      result_bytes_ += size_bytes;
      results_.partial_results[plan_index] = std::move(response->partial_result);
    }
  }
}

Result<std::string> ScanBatchJob::encode_response() {
  ScanResponse response = make_scan_response();
  if (!response.covered_tablets.empty())
    response.partial_result = SharedBytes(encode_message(results_));
  return encode_scan_response(std::move(response));
}

}  // namespace

std::shared_ptr<ReadJob> create_scan_batch_job(ReadResources& resources, ReadInput input,
                                               BatchedPlans batch) {
  return std::make_shared<ScanBatchJob>(resources, std::move(input), std::move(batch));
}

}  // namespace nyala
