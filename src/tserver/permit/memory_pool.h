// The memory of a server's permits. docs/internals/tablet-server.md describes the policy.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/result.h"
#include "io/event_loop.h"

namespace nyala {

/// Has four accounts. The heavy one gets half of the limit, and one of its holders may exceed that,
/// which ensures progress. That of tasks gets a sixteenth, the medium one an eighth, and the light
/// one the rest, but at least an eighth. So no holder waits for one of a heavier account.
/// Thread-safe.
///
/// A holder waits only once, while it has no memory. If it later needs more than is free, it must
/// release everything and start again with a larger reservation. That excludes deadlocks.
class MemoryPool {
 public:
  static constexpr size_t kMaxWaitingCount = 4096;
  /// A holder may exceed its grant by this much, whatever the others use.
  static constexpr size_t kToleratedGrowthBytes = 256 << 10;

  enum class Account : uint8_t { kLight, kMedium, kTask, kHeavy };
  static constexpr size_t kAccountCount = 4;

  /// It counts with the greater of its two sizes. Only MemoryPool accesses it.
  class Holder {
   public:
    Holder() = default;
    Holder(const Holder&) = delete;

   private:
    friend class MemoryPool;

    size_t get_counted_bytes() const { return std::max(used_bytes_, granted_bytes_); }

    Account account_ = Account::kLight;
    size_t used_bytes_ = 0;
    size_t granted_bytes_ = 0;
  };

  struct Reservation {
    size_t size_bytes = 0;
    /// One above its account's share is heavy in any case. A medium one, or that of a task, may get
    /// heavy memory.
    Account account = Account::kLight;
    /// The reservations of an account are granted in this order.
    MonotonicTime start_time;
    /// The memory that its owner has while it waits, such as the request.
    size_t waiting_bytes = 0;
    /// It bypasses the limits on the waiting reservations.
    bool is_repeated = false;
    /// Once this is true, on_granted runs without a grant. It must not call the pool.
    std::function<bool()> is_abandoned;
    /// Runs on the event loop, and keeps the holder alive.
    Task on_granted;
  };

  /// `on_growth` runs, on any thread, when the used bytes have grown by 1/16 of `limit_bytes`.
  MemoryPool(EventLoop& loop, size_t limit_bytes, std::function<void()> on_growth)
      : loop_(loop),
        limit_bytes_(limit_bytes),
        on_growth_(std::move(on_growth)),
        capacity_bytes_(limit_bytes) {}
  /// Drops the reservations whose on_granted has not run. Holders may still be released afterwards.
  void drop_reservations();

  size_t get_limit_bytes() const { return limit_bytes_; }
  size_t get_used_bytes() const;
  bool has_waiting_holders() const;
  /// True if no light reservation would be granted now.
  bool is_exhausted() const;
  /// Lowers the capacity to what is in use plus `free_bytes`, but not below a quarter of the limit.
  /// Also ends the abandoned reservations, so call it a few times a second.
  void set_free_bytes(size_t free_bytes);
  /// Unsent responses use the capacity too.
  void set_response_bytes(size_t response_bytes);

  /// Returns true if it is granted at once, and then drops on_granted. Requires that `holder` has
  /// no memory. Gives kResourceExhausted beyond kMaxWaitingCount waiting reservations, or if their
  /// waiting_bytes would exceed an eighth of the limit.
  Result<bool> reserve_bytes(Holder& holder, Reservation reservation);
  /// Grants and uses further memory for optional work, if half of the capacity stays free. Up to
  /// 1/64 of the limit that `is_preferred` needs to leave only an eighth.
  bool try_add_spare_bytes(Holder& holder, size_t size_bytes, bool is_preferred);
  void remove_spare_bytes(Holder& holder, size_t size_bytes);
  /// These two count memory that is already in use.
  void add_bytes(Holder& holder, size_t size_bytes);
  void remove_bytes(Holder& holder, size_t size_bytes);
  /// Moves `holder` to the first account from `min_account` on that has room for it, or to the
  /// heavy one if it has outgrown its grant by much. If there is none, returns the reservation with
  /// which to start again.
  std::optional<size_t> check_holder(Holder& holder, Account min_account);
  /// Requires that it has no memory.
  static void assign_heavy_account(Holder& holder) { holder.account_ = Account::kHeavy; }
  void release_holder(Holder& holder);

 private:
  struct Waiter {
    Holder* holder = nullptr;
    Reservation reservation;
  };
  struct AccountState {
    size_t counted_bytes = 0;
    /// The holders with a grant. The others only keep results, and may do so until a waiter ends.
    size_t running_count = 0;
    std::multimap<MonotonicTime, Waiter> waiters;
  };
  using Lock = std::unique_lock<std::mutex>;

  // These require mutex_.
  AccountState& get_state(Account account) { return accounts_[std::to_underlying(account)]; }
  size_t get_counted_bytes(Account account) const {
    return accounts_[std::to_underlying(account)].counted_bytes;
  }
  size_t sum_counted_bytes() const;
  size_t count_waiters() const;
  /// What an account other than the heavy one can always have.
  size_t get_share_bytes(Account account) const {
    return limit_bytes_ / (account == Account::kTask ? 16 : 8);
  }
  bool has_room(Account account, size_t size_bytes) const;
  bool try_overcommit(const Holder& holder);
  /// Returns false if `holder` has to start again.
  bool try_keep_holder(Holder& holder, Account min_account);
  bool try_grant(Holder& holder, const Reservation& reservation);
  void update_holder(Holder& holder, Account account, size_t used_bytes, size_t granted_bytes);
  /// Grants what fits, releases `lock` and reports any growth.
  void finish_change(Lock lock, bool checks_all_waiters = false);

  void run_callbacks();

  EventLoop& loop_;
  const size_t limit_bytes_;
  const std::function<void()> on_growth_;

  mutable std::mutex mutex_;  ///< Guards the members below, and all holders.
  std::array<AccountState, kAccountCount> accounts_;
  /// The on_granted that are due. The loop does not own them, because it outlives the server.
  std::vector<Task> callbacks_;
  size_t capacity_bytes_;
  size_t response_bytes_ = 0;
  size_t waiting_bytes_ = 0;
  /// The counted bytes at the last on_growth_ or set_free_bytes.
  size_t reported_bytes_ = 0;
  /// The heavy holder that may exceed its account, or null.
  const Holder* overcommitted_holder_ = nullptr;
};

}  // namespace nyala
