#include "client/master_call.h"

#include "gateway/ddl/ddl_claim.h"

#include <algorithm>
#include <atomic>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/postgres/backend_activity.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/commit_settings.h"
#include "protocol/ddl_queue_methods.h"

extern "C" {
#include <storage/latch.h>
#include <storage/proc.h>
#include <storage/shmem.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMasterTimeout = 3s;
constexpr auto kRenewalInterval = 250ms;
/// The watchdog has other duties, and need not see the response.
constexpr auto kRenewalTimeout = 100ms;
/// A holder that waits for its client, a timer or a lock delays other gateways' DDL this long.
constexpr auto kMaxIdleDuration = 1s;
/// A holder that uses no CPU time for this long is stopped or blocked, and counts as idle. One that
/// waits for the cluster still runs, because it polls for interrupts.
constexpr auto kMaxStallDuration = 1s;
/// A holder of remote locks that has not run for this long may be stopped.
constexpr auto kMaxLockStallDuration = 30s;
/// For the catalog worker to pass entries that change no definition.
constexpr auto kMaxReplayWait = 2s;
constexpr long kPollMicroseconds = 2000;

/// Only the holder of the DDL lock writes the claim. A torn read costs one wrong renewal.
struct PublishedClaim {
  std::atomic<uint64_t> claim_id;
  std::atomic<uint64_t> commit_request_id;
  std::atomic<bool> changes_only_tablets;
  std::atomic<bool> has_remote_locks;
  /// Null once the claim is released.
  std::atomic<PGPROC*> holder;
  std::atomic<Latch*> watchdog_latch;
};

/// Null until the process has called get_claim.
PublishedClaim*& get_attached_claim() {
  static PublishedClaim* claim = nullptr;
  return claim;
}

PublishedClaim& get_claim() {
  PublishedClaim*& claim = get_attached_claim();
  if (claim != nullptr) return *claim;
  pg_call([&] {
    bool is_found = false;
    LWLockAcquire(AddinShmemInitLock, LW_EXCLUSIVE);
    void* memory = ShmemInitStruct("nyala DDL claim", sizeof(PublishedClaim), &is_found);
    claim = is_found ? static_cast<PublishedClaim*>(memory) : new (memory) PublishedClaim();
    LWLockRelease(AddinShmemInitLock);
  });
  return *claim;
}

pb::QueueDdlRequest make_request(uint64_t claim_id, const PGPROC* holder) {
  pb::QueueDdlRequest request;
  request.set_reader_id(get_shared_state().reader_id);
  request.set_claim_id(claim_id);
  request.set_is_released(holder == nullptr);
  if (holder == nullptr) return request;
  const SharedState::DdlLockUse& use =
      get_shared_state().ddl_lock_uses.at(GetNumberFromPGProc(holder));
  request.set_priority(std::to_underlying(use.priority.load()));
  request.set_max_ended_priority(std::to_underlying(use.max_ended_priority.load()));
  return request;
}

pb::QueueDdlRequest make_renewal(uint64_t claim_id, const PGPROC* holder) {
  pb::QueueDdlRequest request = make_request(claim_id, holder);
  request.set_changes_only_tablets(get_claim().changes_only_tablets);
  request.set_commit_request_id(get_claim().commit_request_id);
  return request;
}

/// Returns an empty response after an error.
pb::QueueDdlResponse send_request(const pb::QueueDdlRequest& request, Duration timeout) {
  return call_master(get_backend_client(), kQueueDdlMethod, request, timeout).value_or({});
}

}  // namespace

bool try_claim_ddl(uint64_t claim_id, bool changes_only_tablets) {
  if (!AmRegularBackendProcess()) return true;
  pb::QueueDdlRequest request = make_request(claim_id, MyProc);
  request.set_changes_only_tablets(changes_only_tablets);
  if (send_request(request, kMasterTimeout).must_wait()) return false;
  PublishedClaim& claim = get_claim();
  claim.commit_request_id = 0;
  claim.has_remote_locks = false;
  claim.changes_only_tablets = changes_only_tablets;
  claim.holder = MyProc;
  claim.claim_id = claim_id;
  return true;
}

void withdraw_ddl_claim(uint64_t claim_id) {
  send_request(make_request(claim_id, nullptr), kRenewalTimeout);
}

bool has_ddl_claim() { return get_claim().holder == MyProc; }

void widen_ddl_claim() {
  if (has_ddl_claim()) get_claim().changes_only_tablets = false;
}

void claim_ddl_commit(uint64_t request_id) {
  if (!has_ddl_claim()) return;
  PublishedClaim& claim = get_claim();
  claim.commit_request_id = request_id;
  // The entry that the catalog worker waits for fails this commit anyway, or commutes with it.
  const auto poll_until = [](Duration timeout, const auto& is_done) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!is_done() && std::chrono::steady_clock::now() < deadline &&
           !pg_call(is_blocking_catalog_worker)) {
      pg_call([] {
        pg_usleep(kPollMicroseconds);
        CHECK_FOR_INTERRUPTS();
      });
    }
  };
  pb::QueueDdlResponse response;
  poll_until(get_commit_timeout(), [&] {
    response = send_request(make_renewal(claim.claim_id, MyProc),
                            std::min(get_commit_timeout(), kMasterTimeout));
    return !response.must_wait();
  });
  poll_until(kMaxReplayWait,
             [&] { return get_shared_state().applied_position >= response.last_position(); });
}

uint64_t report_claim_activity() {
  get_claim().has_remote_locks = true;
  return get_claim().claim_id;
}

bool is_claim_idle(uint64_t claim_id) {
  pb::QueueDdlRequest request;
  request.set_claim_id(claim_id);
  request.set_lock_use(pb::QueueDdlRequest::LOCK_USE_QUERY);
  const auto response = call_master(get_backend_client(), kQueueDdlMethod, request, kMasterTimeout);
  return response && !response->must_wait();
}

void release_ddl_claim() {
  PublishedClaim* claim = get_attached_claim();
  PGPROC* holder = MyProc;
  if (claim == nullptr || !claim->holder.compare_exchange_strong(holder, nullptr)) return;
  if (Latch* latch = claim->watchdog_latch) SetLatch(latch);
}

DdlClaimRenewer::DdlClaimRenewer() { get_claim().watchdog_latch = &MyProc->procLatch; }

// As for a reservation of tablets, a wait for a lock is idle only if it can be part of a deadlock.
void DdlClaimRenewer::renew_locks(const PGPROC* holder) {
  if (!get_claim().has_remote_locks || sample_time_ < lock_renewal_time_ + kRenewalInterval) return;
  const int64_t statement_time = pg_call([&] { return get_statement_time(holder); });
  if (std::exchange(statement_time_, statement_time) == statement_time &&
      (is_waiting_for_client(holder, /*includes_locks=*/has_waiting_writer()) ||
       sample_time_ > progress_time_ + kMaxLockStallDuration)) {
    return;
  }
  lock_renewal_time_ = sample_time_;
  pb::QueueDdlRequest request;
  request.set_claim_id(claim_id_);
  request.set_lock_use(pb::QueueDdlRequest::LOCK_USE_RENEW);
  send_request(request, kRenewalTimeout);
}

void DdlClaimRenewer::renew_claim() {
  const Clock::time_point now = Clock::now();
  const Clock::duration elapsed = now - std::exchange(sample_time_, now);
  const uint64_t claim_id = get_claim().claim_id;
  const PGPROC* holder = get_claim().holder;
  if (std::exchange(claim_id_, claim_id) != claim_id) {
    is_released_ = false;
    idle_duration_ = {};
    renewal_time_ = progress_time_ = now;
  } else if (holder != nullptr) {
    const std::chrono::nanoseconds cpu_time = get_cpu_time(holder);
    if (std::exchange(cpu_time_, cpu_time) != cpu_time) progress_time_ = now;
    const bool is_idle = is_waiting_idly(holder) || now > progress_time_ + kMaxStallDuration;
    idle_duration_ = std::clamp<Clock::duration>(idle_duration_ + (is_idle ? elapsed : -elapsed),
                                                 0s, kMaxIdleDuration);
    renew_locks(holder);
  }
  if (holder == nullptr || idle_duration_ == kMaxIdleDuration) {
    if (!std::exchange(is_released_, true))
      send_request(make_request(claim_id, nullptr), kRenewalTimeout);
  } else if (now >= renewal_time_ + kRenewalInterval && (!is_released_ || idle_duration_ == 0s)) {
    is_released_ = false;
    renewal_time_ = now;
    send_request(make_renewal(claim_id, holder), kRenewalTimeout);
  }
}

}  // namespace nyala
