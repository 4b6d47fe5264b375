#include "tserver/load/load_build.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

constexpr Duration kIdleDuration = std::chrono::seconds(2);

size_t get_held_bytes(const LoadRowsRequest& write) {
  return sizeof write + write.write.operations.get_size();
}

}  // namespace

bool LoadBuild::Participant::is_waiting(MonotonicTime now) const {
  if (waiters.empty()) return now < await_deadline;
  return std::ranges::any_of(waiters, [](const Waiter& waiter) { return !waiter.token.expired(); });
}

void LoadBuild::add_write(LoadRowsRequest write, MonotonicTime now) {
  participants[write.write.identity.client_id].held_bytes += get_held_bytes(write);
  held_bytes += get_held_bytes(write);
  size_bytes += write.size_bytes;
  row_count += write.row_count;
  last_write_time = now;
  writes.push_back(std::move(write));
}

std::vector<LoadBuild::Participant::Waiter> LoadBuild::remove_client(ClientId client_id) {
  std::erase_if(writes, [&](const LoadRowsRequest& write) {
    if (write.write.identity.client_id != client_id) return false;
    held_bytes -= get_held_bytes(write);
    size_bytes -= write.size_bytes;
    row_count -= write.row_count;
    return true;
  });
  auto removed = participants.extract(client_id);
  return removed ? std::move(removed.mapped().waiters) : std::vector<Participant::Waiter>();
}

void LoadBuild::renew_identity(WriteIdentity& identity) const {
  const Participant& participant = participants.at(identity.client_id);
  if (identity.sequence <= participant.last_renewed_sequence)
    identity.first_attempt = std::max(identity.first_attempt, participant.renewed_first_attempt);
}

bool LoadBuild::is_seal_requested(MonotonicTime now) const {
  size_t requested_bytes = 0;
  for (const Participant& participant : participants | std::views::values)
    requested_bytes += participant.has_requested_seal ? participant.held_bytes : 0;
  return requested_bytes != 0 &&
         (2 * requested_bytes >= held_bytes || now - last_write_time >= kIdleDuration);
}

}  // namespace nyala
