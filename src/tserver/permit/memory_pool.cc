#include "tserver/permit/memory_pool.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/check.h"

namespace nyala {

void MemoryPool::drop_reservations() {
  // Their destruction releases holders, so it must follow that of the lock.
  std::array<std::multimap<MonotonicTime, Waiter>, kAccountCount> waiters;
  std::vector<Task> callbacks;
  const Lock lock(mutex_);
  callbacks.swap(callbacks_);
  for (size_t index = 0; index < waiters.size(); ++index) {
    waiters[index].swap(accounts_[index].waiters);
  }
}

size_t MemoryPool::get_used_bytes() const {
  const Lock lock(mutex_);
  return sum_counted_bytes();
}

bool MemoryPool::has_waiting_holders() const {
  const Lock lock(mutex_);
  return count_waiters() != 0;
}

bool MemoryPool::is_exhausted() const {
  const Lock lock(mutex_);
  return !has_room(Account::kLight, 0);
}

void MemoryPool::set_free_bytes(size_t free_bytes) {
  Lock lock(mutex_);
  reported_bytes_ = sum_counted_bytes();
  capacity_bytes_ = std::clamp(reported_bytes_ + std::min(free_bytes, limit_bytes_),
                               limit_bytes_ / 4, limit_bytes_);
  finish_change(std::move(lock), /*checks_all_waiters=*/true);
}

void MemoryPool::set_response_bytes(size_t response_bytes) {
  Lock lock(mutex_);
  response_bytes_ = response_bytes;
  finish_change(std::move(lock));
}

size_t MemoryPool::sum_counted_bytes() const {
  size_t size_bytes = 0;
  for (const AccountState& account : accounts_) size_bytes += account.counted_bytes;
  return size_bytes;
}

size_t MemoryPool::count_waiters() const {
  size_t count = 0;
  for (const AccountState& account : accounts_) count += account.waiters.size();
  return count;
}

bool MemoryPool::has_room(Account account, size_t size_bytes) const {
  const size_t account_bytes = get_counted_bytes(account) + size_bytes;
  // Responses count as heavy, except those that only lighter work can have produced.
  const size_t excess_bytes = response_bytes_ - std::min(response_bytes_, limit_bytes_ / 2);
  if (account != Account::kHeavy && account_bytes + excess_bytes <= get_share_bytes(account))
    return true;
  return (account == Account::kLight || account == Account::kHeavy) &&
         sum_counted_bytes() + response_bytes_ + size_bytes <= capacity_bytes_ &&
         (account == Account::kLight || account_bytes + response_bytes_ <= limit_bytes_ / 2);
}

bool MemoryPool::try_overcommit(const Holder& holder) {
  if (overcommitted_holder_ == nullptr) overcommitted_holder_ = &holder;
  return overcommitted_holder_ == &holder;
}

bool MemoryPool::try_grant(Holder& holder, const Reservation& reservation) {
  const size_t size_bytes = reservation.size_bytes;
  const AccountState& heavy = get_state(Account::kHeavy);
  Account account = reservation.account;
  if (account != Account::kLight && !has_room(account, size_bytes) && heavy.waiters.empty()) {
    account = Account::kHeavy;
  }
  // A series of overcommitted holders must not accumulate responses that no client reads.
  const bool may_overcommit = reservation.account == Account::kHeavy &&
                              response_bytes_ <= limit_bytes_ / 8 &&
                              (size_bytes <= limit_bytes_ / 4 || heavy.running_count == 0);
  if (!has_room(account, size_bytes) && !(may_overcommit && try_overcommit(holder))) return false;
  update_holder(holder, account, holder.used_bytes_, size_bytes);
  return true;
}

void MemoryPool::update_holder(Holder& holder, Account account, size_t used_bytes,
                               size_t granted_bytes) {
  AccountState& previous = get_state(holder.account_);
  previous.counted_bytes -= holder.get_counted_bytes();
  if (holder.granted_bytes_ != 0) --previous.running_count;
  holder.account_ = account;
  holder.used_bytes_ = used_bytes;
  holder.granted_bytes_ = granted_bytes;
  get_state(account).counted_bytes += holder.get_counted_bytes();
  if (granted_bytes != 0) ++get_state(account).running_count;
}

Result<bool> MemoryPool::reserve_bytes(Holder& holder, Reservation reservation) {
  if (reservation.size_bytes > get_share_bytes(reservation.account))
    reservation.account = Account::kHeavy;
  Lock lock(mutex_);
  NYALA_CHECK(holder.granted_bytes_ == 0, "granted_bytes={}", holder.granted_bytes_);
  std::multimap<MonotonicTime, Waiter>& waiters = get_state(reservation.account).waiters;
  const bool is_first = waiters.empty() || reservation.start_time < waiters.begin()->first;
  if (is_first && try_grant(holder, reservation)) {
    finish_change(std::move(lock));
    return true;
  }
  if (!reservation.is_repeated && count_waiters() != 0 &&
      (count_waiters() >= kMaxWaitingCount ||
       waiting_bytes_ + reservation.waiting_bytes > limit_bytes_ / 8)) {
    return make_error(ErrorCode::kResourceExhausted,
                      "too many requests wait for memory: request_count={} request_bytes={}",
                      count_waiters(), waiting_bytes_);
  }
  waiting_bytes_ += reservation.waiting_bytes;
  const MonotonicTime start_time = reservation.start_time;
  waiters.emplace(start_time, Waiter{&holder, std::move(reservation)});
  return false;
}

bool MemoryPool::try_add_spare_bytes(Holder& holder, size_t size_bytes, bool is_preferred) {
  Lock lock(mutex_);
  const size_t kept_bytes =
      capacity_bytes_ / (is_preferred && size_bytes <= limit_bytes_ / 64 ? 8 : 2);
  if (!get_state(holder.account_).waiters.empty() || !has_room(holder.account_, size_bytes) ||
      sum_counted_bytes() + response_bytes_ + size_bytes + kept_bytes > capacity_bytes_) {
    return false;
  }
  update_holder(holder, holder.account_, holder.used_bytes_ + size_bytes,
                holder.granted_bytes_ + size_bytes);
  finish_change(std::move(lock));
  return true;
}

void MemoryPool::remove_spare_bytes(Holder& holder, size_t size_bytes) {
  Lock lock(mutex_);
  update_holder(holder, holder.account_, holder.used_bytes_ - size_bytes,
                holder.granted_bytes_ - size_bytes);
  finish_change(std::move(lock));
}

void MemoryPool::add_bytes(Holder& holder, size_t size_bytes) {
  Lock lock(mutex_);
  update_holder(holder, holder.account_, holder.used_bytes_ + size_bytes, holder.granted_bytes_);
  finish_change(std::move(lock));
}

void MemoryPool::remove_bytes(Holder& holder, size_t size_bytes) {
  Lock lock(mutex_);
  update_holder(holder, holder.account_, holder.used_bytes_ - size_bytes, holder.granted_bytes_);
  finish_change(std::move(lock));
}

bool MemoryPool::try_keep_holder(Holder& holder, Account min_account) {
  const size_t growth_bytes = holder.get_counted_bytes() - holder.granted_bytes_;
  if (growth_bytes > limit_bytes_ / 32) min_account = Account::kHeavy;
  if (holder.account_ >= min_account &&
      (growth_bytes <= kToleratedGrowthBytes || has_room(holder.account_, 0))) {
    return true;
  }
  if (holder.account_ == Account::kHeavy) return try_overcommit(holder);
  if (holder.account_ == Account::kLight && min_account != Account::kHeavy) {
    update_holder(holder, Account::kMedium, holder.used_bytes_, holder.granted_bytes_);
    if (has_room(Account::kMedium, 0)) return true;
  }
  update_holder(holder, Account::kHeavy, holder.used_bytes_, holder.granted_bytes_);
  // It must not overtake the holders that wait for this account.
  return get_state(Account::kHeavy).waiters.empty() &&
         (has_room(Account::kHeavy, 0) || try_overcommit(holder));
}

std::optional<size_t> MemoryPool::check_holder(Holder& holder, Account min_account) {
  Lock lock(mutex_);
  const bool is_kept = try_keep_holder(holder, min_account);
  const size_t size_bytes = holder.get_counted_bytes();
  const bool has_grown = size_bytes > holder.granted_bytes_;
  finish_change(std::move(lock));
  if (is_kept) return std::nullopt;
  if (!has_grown) return size_bytes;
  // The reservation grows geometrically, so a holder starts again only a few times.
  return std::clamp(limit_bytes_ / 4, size_bytes / 2 * 3, 4 * size_bytes);
}

void MemoryPool::release_holder(Holder& holder) {
  Lock lock(mutex_);
  update_holder(holder, holder.account_, 0, 0);
  if (overcommitted_holder_ == &holder) overcommitted_holder_ = nullptr;
  finish_change(std::move(lock));
}

void MemoryPool::finish_change(Lock lock, bool checks_all_waiters) {
  const bool had_callbacks = !callbacks_.empty();
  for (AccountState& account : accounts_) {
    for (auto entry = account.waiters.begin(); entry != account.waiters.end();) {
      auto& [holder, reservation] = entry->second;
      if (reservation.is_abandoned() ||
          (entry == account.waiters.begin() && try_grant(*holder, reservation))) {
        waiting_bytes_ -= reservation.waiting_bytes;
        callbacks_.push_back(std::move(reservation.on_granted));
        entry = account.waiters.erase(entry);
      } else if (checks_all_waiters) {
        ++entry;
      } else {
        break;
      }
    }
  }
  const bool has_grown = sum_counted_bytes() >= reported_bytes_ + limit_bytes_ / 16;
  if (has_grown) reported_bytes_ = sum_counted_bytes();
  const bool needs_task = !had_callbacks && !callbacks_.empty();
  lock.unlock();
  if (needs_task) loop_.post_task([this] { run_callbacks(); });
  if (has_grown) on_growth_();
}

void MemoryPool::run_callbacks() {
  Lock lock(mutex_);
  std::vector<Task> callbacks = std::exchange(callbacks_, {});
  lock.unlock();
  for (Task& callback : callbacks) std::exchange(callback, nullptr)();
}

}  // namespace nyala
