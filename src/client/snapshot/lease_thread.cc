#include "client/snapshot/lease_thread.h"

#include <pthread.h>

#include <absl/cleanup/cleanup.h>

#include <csignal>

namespace nyala::client_internal {

using namespace std::chrono_literals;

class LeaseThread::Handle : public SnapshotLease {
 public:
  Handle(LeaseThread& owner, const LeaseDescription& lease)
      : owner_(owner),
        environment_(owner.environment_),
        lease_id_(lease.lease_id),
        is_rejected_(lease.is_rejected) {}
  ~Handle() override {
    const std::shared_ptr<Environment> environment = environment_.lock();
    if (!environment) return;  // The owner has released every lease.
    environment->get_loop().post_task(
        [&owner = owner_, lease_id = lease_id_] { owner.leases_.erase(lease_id); });
  }

  std::optional<Error> find_limit_error() const override {
    return make_lease_limit_error(*is_rejected_);
  }

 private:
  LeaseThread& owner_;
  std::weak_ptr<Environment> environment_;
  uint64_t lease_id_;
  std::shared_ptr<const std::atomic<bool>> is_rejected_;
};

LeaseThread::LeaseThread(std::unique_ptr<Environment> environment, const ClientOptions& options)
    : environment_(std::move(environment)) {
  // The thread inherits the mask. A host such as PostgreSQL requires its signals on its own thread.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  thread_ = std::thread([this, options] { run_loop(options); });
}

LeaseThread::~LeaseThread() {
  environment_->get_loop().post_task([this] { is_stopping_ = true; });
  thread_.join();
}

std::unique_ptr<SnapshotLease> LeaseThread::start_lease(LeaseDescription lease) {
  auto handle = std::make_unique<Handle>(*this, lease);
  environment_->get_loop().post_task([this, lease = std::move(lease)]() mutable {
    const uint64_t lease_id = lease.lease_id;
    leases_[lease_id] = start_renewal(*context_, std::move(lease));
  });
  return handle;
}

void LeaseThread::run_loop(const ClientOptions& options) {
  context_ = std::make_unique<Context>(*environment_, options);
  EventLoop& loop = environment_->get_loop();
  while (!is_stopping_) loop.run_until([this] { return is_stopping_; }, 1h);
  leases_.clear();
  loop.run_until([this] { return context_->operations.get_operation_count() == 0; }, 200ms);
  environment_->stop_tasks();
  context_.reset();
}

}  // namespace nyala::client_internal
