#include "tablet/apply/work_queue.h"

#include <algorithm>
#include <ranges>

#include "common/check.h"
#include "tablet/tablet_command.h"

namespace nyala {
namespace {

ReadWriteSet make_read_write_set(const Work& work) {
  if (work.reserved_keys.get_size() != 0) {
    // The leader has validated it.
    return ReadWriteSet::decode_read_write_set(work.reserved_keys.get_view()).value_or({});
  }
  if (!work.write_index && !work.locks_all_keys) return work.body.make_read_write_set();
  ReadWriteSet read_write_set;
  if (work.locks_all_keys) {
    read_write_set.add_all_keys(true);
  } else {
    read_write_set.add_operations(decode_blocked_write(work.write_command).operations, false);
  }
  return read_write_set;
}

bool are_conflicting(const Work& left, const Work& right) {
  return checks_key_of(left, right) || checks_key_of(right, left);
}

bool has_precedence(const Work& waiter, const Work& work) {
  return waiter.id.coordinator_id != work.id.coordinator_id &&
         std::tie(waiter.age, waiter.id) < std::tie(work.age, work.id);
}

bool excludes_work(const Work& reservation, const Work& work) {
  return has_precedence(reservation, work) && are_conflicting(reservation, work);
}

/// True if `voter` shares a checked key with `work`, and its vote has not counted that work.
bool precedes_sharing_work(Timestamp prepare_time, const Work& voter, const Work& work) {
  if (prepare_time > work.prepare_time || !voter.has_commuting_keys()) return false;
  absl::flat_hash_set<uint64_t> hashes;
  voter.get_read_write_set().collect_shared_keys(work.get_read_write_set(), hashes);
  return !hashes.empty();
}

}  // namespace

Work make_transaction_work(const TransactionHeader& header) {
  return {.id = header.id,
          .age = header.timestamp,
          .locks_all_keys = header.locks_all_keys && header.step == TransactionStep::kPrepare,
          .applied_catalog_time = header.applied_catalog_time,
          .min_write_versions = header.min_write_versions,
          .min_commit_time = header.min_commit_time};
}

bool checks_key_of(const Work& checker, const Work& other) {
  return checker.has_checked_keys() &&
         checker.get_read_write_set().checks_key_of(other.get_read_write_set());
}

bool reserves_key_of(const Work& reservation, const Work& other) {
  return has_precedence(reservation, other) && checks_key_of(reservation, other);
}

const ReadWriteSet& Work::get_read_write_set() const {
  if (read_write_set == nullptr)
    read_write_set = std::make_shared<ReadWriteSet>(make_read_write_set(*this));
  return *read_write_set;
}

bool Work::has_checked_keys() const {
  return locks_all_keys || body.has_checked_rows || body.removes_tablet ||
         reserved_keys.get_size() != 0;
}

bool Work::has_commuting_keys() const {
  return body.has_checked_rows && body.staged_chunk_count == 0 &&
         get_read_write_set().has_commuting_key();
}

size_t Work::get_memory_bytes() const {
  return sizeof(Work) + write_command.get_size() + reserved_keys.get_size() +
         body.get_memory_bytes();
}

Timestamp WorkQueue::get_first_undecided_time() const {
  return prepared_.empty() ? kMaxTimestamp : prepared_.begin()->first;
}

// Such work conflicts with all other, so it is the only one.
bool WorkQueue::has_undecided_ddl() const {
  if (prepared_.empty()) return false;
  const Work& work = prepared_.begin()->second;
  return work.locks_all_keys || work.body.removes_tablet;
}

Timestamp WorkQueue::get_ddl_reservation_age() const {
  Timestamp age = kMaxTimestamp;
  for (const Work& reservation : reservations_ | std::views::values) {
    if (reservation.locks_all_keys) age = std::min(age, reservation.age);
  }
  return age;
}

Timestamp WorkQueue::find_min_commit_time(Timestamp limit) const {
  for (const auto& [prepare_time, work] : prepared_) {
    if (prepare_time >= limit) break;
    limit = std::min(limit, std::max(prepare_time, work.min_commit_time));
  }
  return limit;
}

Timestamp WorkQueue::get_first_unexecuted_time() const {
  return find_min_commit_time(ordered_.empty() ? kMaxTimestamp : ordered_.begin()->first.first);
}

Timestamp WorkQueue::get_first_decision_time() const {
  Timestamp time = std::min(get_first_undecided_time(), get_first_unexecuted_time());
  for (const Work& work : ordered_ | std::views::values) {
    if (work.prepare_time) time = std::min(time, work.prepare_time);
  }
  return time;
}

bool WorkQueue::has_conflict(const Work& work) const {
  const auto is_excluded_by = [&](const Work& reservation) {
    return excludes_work(reservation, work);
  };
  // Otherwise overlapping votes could keep one of the keys of parked work locked forever.
  const auto would_delay = [&](const Work& parked) {
    return has_precedence(parked, work) && checks_key_of(work, parked);
  };
  return std::ranges::any_of(prepared_ | std::views::values,
                             [&](const Work& other) { return are_conflicting(other, work); }) ||
         std::ranges::any_of(parked_, would_delay) ||
         std::ranges::any_of(reservations_ | std::views::values, is_excluded_by) ||
         (work.has_checked_keys() &&
          std::ranges::any_of(ordered_ | std::views::values,
                              [&](const Work& other) { return checks_key_of(work, other); }));
}

uint8_t WorkQueue::count_preceding_reservations(const Work& work) const {
  uint8_t count = 0;
  for (const Work& reservation : reservations_ | std::views::values) {
    if (excludes_work(reservation, work) && ++count == UINT8_MAX) break;
  }
  return count;
}

bool WorkQueue::is_locked_out(const Work& work) const {
  const auto is_locked_by = [&](const auto& entry) {
    const auto& [prepare_time, voter] = entry;
    return checks_key_of(voter, work) || precedes_sharing_work(prepare_time, voter, work);
  };
  return std::ranges::any_of(prepared_, is_locked_by) ||
         std::ranges::any_of(reservations_ | std::views::values, [&](const Work& reservation) {
           return reserves_key_of(reservation, work);
         });
}

void WorkQueue::add_local_work(Timestamp timestamp, Work work) {
  memory_bytes_ += work.get_memory_bytes();
  if (std::ranges::any_of(prepared_ | std::views::values, &Work::has_commuting_keys))
    work.prepare_time = timestamp;
  if (is_locked_out(work)) {
    parked_.push_back(std::move(work));
  } else {
    work.prepare_time = {};
    ordered_.emplace_hint(ordered_.end(), Position{timestamp, {}}, std::move(work));
  }
}

void WorkQueue::add_prepared_work(Timestamp prepare_time, Work work) {
  memory_bytes_ += work.get_memory_bytes();
  prepared_.emplace(prepare_time, std::move(work));
}

Work WorkQueue::take_prepared_work(Timestamp prepare_time) {
  auto entry = prepared_.extract(prepare_time);
  NYALA_CHECK(!entry.empty(), "prepare_time={}", prepare_time);
  memory_bytes_ -= entry.mapped().get_memory_bytes();
  return std::move(entry.mapped());
}

void WorkQueue::add_committed_work(Timestamp commit_time, Work work) {
  memory_bytes_ += work.get_memory_bytes();
  const Position position{commit_time, work.id};
  ordered_.emplace(position, std::move(work));
}

const Work& WorkQueue::add_reservation(Work work) {
  const ClientId coordinator_id = work.id.coordinator_id;
  remove_reservation(coordinator_id);
  memory_bytes_ += work.get_memory_bytes();
  return reservations_.emplace(coordinator_id, std::move(work)).first->second;
}

void WorkQueue::remove_reservation(ClientId coordinator_id) {
  if (const auto entry = reservations_.extract(coordinator_id)) {
    memory_bytes_ -= entry.mapped().get_memory_bytes();
  }
}

void WorkQueue::resume_parked_work(Timestamp timestamp) {
  for (auto work = parked_.begin(); work != parked_.end();) {
    if (is_locked_out(*work)) {
      ++work;
      continue;
    }
    work->prepare_time = {};
    ordered_.emplace(Position{timestamp, {}}, std::move(*work));
    work = parked_.erase(work);
  }
}

bool WorkQueue::has_executable_work() const {
  if (ordered_.empty()) return false;
  const Timestamp timestamp = ordered_.begin()->first.first;
  return timestamp < find_min_commit_time(timestamp + 1);
}

WorkQueue::OrderedWork::value_type* WorkQueue::find_executable_work() {
  return has_executable_work() ? &*ordered_.begin() : nullptr;
}

Work WorkQueue::take_executable_work() {
  auto entry = ordered_.extract(ordered_.begin());
  memory_bytes_ -= entry.mapped().get_memory_bytes();
  return std::move(entry.mapped());
}

absl::flat_hash_set<uint64_t> WorkQueue::find_shared_keys(const Work& work) const {
  absl::flat_hash_set<uint64_t> hashes;
  for (const Work& voter : prepared_ | std::views::values) {
    if (voter.has_commuting_keys())
      voter.get_read_write_set().collect_shared_keys(work.get_read_write_set(), hashes);
  }
  if (!work.has_commuting_keys()) return hashes;
  visit_work([&](const Work& other) {
    if (other.reserved_keys.get_size() == 0)
      work.get_read_write_set().collect_shared_keys(other.get_read_write_set(), hashes);
  });
  return hashes;
}

void WorkQueue::visit_work(const std::function<void(const Work&)>& visit) const {
  for (const Work& work : prepared_ | std::views::values) visit(work);
  for (const Work& work : ordered_ | std::views::values) visit(work);
  for (const Work& work : parked_) visit(work);
  for (const Work& work : reservations_ | std::views::values) visit(work);
}

}  // namespace nyala
