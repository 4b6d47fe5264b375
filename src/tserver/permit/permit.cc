#include "tserver/permit/permit.h"

#include <algorithm>

namespace nyala {
namespace {

/// A permit yields to cheaper ones that start within this multiple of its CPU time.
constexpr int kDueTimeFactor = 4;

}  // namespace

Permit::Permit(WorkScheduler& scheduler, PermitOptions options)
    : scheduler_(scheduler),
      memory_(scheduler.memory_),
      options_(std::move(options)),
      start_time_(scheduler.get_environment().get_loop().get_monotonic_time()) {
  if (choose_account() == MemoryPool::Account::kHeavy) MemoryPool::assign_heavy_account(holder_);
}

WorkClass Permit::get_class() const {
  const Duration expected_time = get_expected_time();
  if (expected_time < options_.max_light_cpu_time) return WorkClass::kLight;
  const bool is_medium = remaining_nanoseconds_ != 0 && expected_time < kMaxMediumCpuTime &&
                         options_.max_light_cpu_time != Duration();
  return is_medium ? WorkClass::kMedium : WorkClass::kHeavy;
}

MonotonicTime Permit::get_due_time() const {
  const MonotonicTime due_time = start_time_.load() + kDueTimeFactor * get_expected_time();
  if (get_class() != WorkClass::kHeavy) return due_time;
  // A backlog makes heavy work late, which must not put its file reads before those of medium work.
  return std::max(due_time, scheduler_.get_environment().get_loop().get_monotonic_time() +
                                kDueTimeFactor * std::min(get_cpu_time(), kMaxMediumCpuTime));
}

Result<void> Permit::check_deadline() const {
  if (is_cancelled()) {
    return make_error(ErrorCode::kCancelled, "the client has cancelled the read or disconnected");
  }
  if (scheduler_.get_environment().get_loop().get_monotonic_time() >= options_.deadline) {
    return make_error(ErrorCode::kTimedOut, "the read did not finish within its timeout");
  }
  return {};
}

void Permit::submit_step(Task step) {
  const WorkClass work_class = get_class();
  const WorkGroup group{work_class == WorkClass::kHeavy ? WorkKind::kHeavyRead : short_kind_,
                        options_.resource_group};
  if (work_class == WorkClass::kLight) {
    return scheduler_.get_light_queue().submit_step(group, get_due_time(), std::move(step));
  }
  scheduler_.submit_heavy_step(group, get_due_time(), std::move(step));
}

void Permit::submit_timed_step(std::shared_ptr<Permit> permit, Task step) {
  Permit& target = *permit;
  target.submit_step([permit = std::move(permit), step = std::move(step)] mutable {
    const Executor& executor = permit->scheduler_.get_environment().get_executor();
    const Duration start_time = executor.get_thread_cpu_time();
    step();
    permit->add_cpu_time(executor.get_thread_cpu_time() - start_time);
  });
}

StepQueue& Permit::get_queue() const {
  return get_class() == WorkClass::kLight ? scheduler_.get_light_queue()
                                          : scheduler_.get_heavy_queue();
}

size_t Permit::count_available_threads() const {
  if (get_class() == WorkClass::kLight) return scheduler_.get_light_queue().count_idle_threads();
  // The due times of this permit's own steps are from earlier estimates.
  const MonotonicTime due_time = get_due_time();
  return scheduler_.get_heavy_queue().count_available_threads(due_time +
                                                              (due_time - start_time_.load()) / 2);
}

MemoryPool::Account Permit::choose_account() const {
  using enum MemoryPool::Account;
  if (options_.retry_bytes != 0 || options_.max_light_cpu_time == Duration()) return kHeavy;
  const Duration cpu_time = get_cpu_time();
  const Duration time = cpu_time < kMinEstimationCpuTime ? cpu_time : get_expected_time();
  if (time >= kMaxMediumCpuTime) return kHeavy;
  if (options_.waits_for_inputs) return kTask;
  return time < options_.max_light_cpu_time ? kLight : kMedium;
}

Result<bool> Permit::reserve_memory(size_t size_bytes, Task on_reserved) {
  if (has_reservation_.exchange(true)) return true;
  return memory_->reserve_bytes(holder_,
                                {.size_bytes = std::max(size_bytes, options_.retry_bytes),
                                 .account = choose_account(),
                                 .start_time = options_.arrival_time.value_or(start_time_.load()),
                                 .waiting_bytes = options_.request_bytes,
                                 .is_repeated = options_.retry_bytes != 0,
                                 .is_abandoned = [this] { return !check_deadline(); },
                                 .on_granted = std::move(on_reserved)});
}

Result<void> Permit::check_memory() {
  const std::optional<size_t> retry_bytes = memory_->check_holder(holder_, choose_account());
  if (!retry_bytes) return {};
  retry_bytes_ = std::max<size_t>(*retry_bytes, 1);
  return make_error(ErrorCode::kResourceExhausted,
                    "all reads need {} bytes, and the server's memory limit allows at most {}",
                    memory_->get_used_bytes(), memory_->get_limit_bytes());
}

}  // namespace nyala
