#include "protocol/console.pb.h"

#include "gateway/groups/group_slots.h"

#include <algorithm>
#include <atomic>

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

extern "C" {
#include <storage/condition_variable.h>
#include <storage/ipc.h>
#include <storage/shmem.h>
#include <utils/wait_event.h>
}

namespace nyala {

struct GroupMemory {
  /// Only the status worker assigns and frees entries.
  struct Entry {
    /// 0 if the entry is free.
    std::atomic<uint64_t> group_id;
    std::atomic<uint32_t> quota;
    std::atomic<uint32_t> running_count;
    /// Those and the waiting sessions.
    std::atomic<uint32_t> session_count;
    /// The greatest session_count since the last report.
    std::atomic<uint64_t> demand;
    ConditionVariable slot_release;
  };

  Entry* find_entry(uint64_t group_id) {
    const auto entry = std::ranges::find_if(
        entries, [&](const Entry& candidate) { return candidate.group_id == group_id; });
    return entry != entries.end() ? entry : nullptr;
  }

  /// That of a removed group stays until its sessions have left.
  std::array<Entry, 2 * kMaxResourceGroupCount> entries;
  /// The entries are those of a catalog with at least this position of the DDL log.
  std::atomic<uint64_t> ddl_position;
};

struct GroupSlot {
  /// Set while the session runs or waits.
  GroupMemory::Entry* entry = nullptr;
  bool is_running = false;
  bool has_exit_callback = false;
};

namespace {

using Clock = std::chrono::steady_clock;
using Entry = GroupMemory::Entry;

constexpr char kMemoryName[] = "nyala resource groups";
/// It also ends the deadlock of a session that waits with a lock which a slot's holder needs.
constexpr auto kMaxWait = std::chrono::seconds(30);
constexpr long kPollMilliseconds = 100;
/// A release wakes the first waiter, so only a lost wakeup needs this.
constexpr long kRecheckMilliseconds = 5000;

GroupMemory& get_memory() { return *get_process_context().group_memory; }
GroupSlot& get_slot() { return get_session_context().group_slot.get_state(); }

bool try_take_slot(Entry& entry) {
  for (uint32_t count = entry.running_count; count < entry.quota;) {
    if (entry.running_count.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

void check_wait(const GroupDefinition& group, Clock::time_point start_time) {
  CHECK_FOR_INTERRUPTS();
  if (Clock::now() - start_time < kMaxWait) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES),
          errmsg("resource group \"%s\" is running its limit of %d transactions",
                 group.name.c_str(), group.concurrency),
          errhint("Retry later."));
}

/// The status worker needs up to a second for a new group. Returns null if the limit is gone.
Entry* wait_for_entry(const GroupDefinition& group, Clock::time_point start_time) {
  const uint64_t required_position = get_registration().definition_position;
  while (true) {
    const bool is_current = get_memory().ddl_position >= required_position;
    if (Entry* entry = get_memory().find_entry(group.id); entry != nullptr || is_current)
      return entry;
    check_wait(group, start_time);
    pg_usleep(kPollMilliseconds * 1000);
  }
}

void wait_for_slot(Entry& entry, const GroupDefinition& group, Clock::time_point start_time) {
  const uint32_t wait_event = WaitEventExtensionNew("NyalaResourceGroup");
  ConditionVariablePrepareToSleep(&entry.slot_release);
  // Earlier waiters go first, unless there are slots for all.
  for (bool may_try = entry.session_count <= entry.quota; !(may_try && try_take_slot(entry));
       may_try = true) {
    check_wait(group, start_time);
    ConditionVariableTimedSleep(&entry.slot_release, kRecheckMilliseconds, wait_event);
  }
  ConditionVariableCancelSleep();
}

void release_at_exit(int, Datum) { release_group_slot(); }

void set_quota(Entry& entry, uint32_t quota) {
  entry.quota = quota;
  // A waiter that is woken in vain goes to the end of the queue.
  for (uint32_t count = entry.running_count; count < std::min(quota, entry.session_count.load());
       ++count)
    ConditionVariableSignal(&entry.slot_release);
}

}  // namespace

void request_group_memory() { RequestAddinShmemSpace(sizeof(GroupMemory)); }

void initialize_group_memory() {
  bool is_present = false;
  auto* memory = new (ShmemInitStruct(kMemoryName, sizeof(GroupMemory), &is_present)) GroupMemory{};
  for (Entry& entry : memory->entries) ConditionVariableInit(&entry.slot_release);
  get_process_context().group_memory = memory;
}

void acquire_group_slot(const GroupDefinition& group) {
  GroupSlot& slot = get_slot();
  if (slot.is_running || group.concurrency == 0) return;
  if (!std::exchange(slot.has_exit_callback, true)) before_shmem_exit(release_at_exit, 0);
  // An error has ended an earlier wait of this transaction.
  release_group_slot();
  const Clock::time_point start_time = Clock::now();
  slot.entry = wait_for_entry(group, start_time);
  if (slot.entry == nullptr) return;
  Entry& entry = *slot.entry;
  const uint32_t session_count = ++entry.session_count;
  Registration::raise_value(entry.demand, session_count);
  if (session_count > entry.quota || !try_take_slot(entry)) wait_for_slot(entry, group, start_time);
  slot.is_running = true;
}

void release_group_slot() {
  GroupSlot& slot = get_slot();
  Entry* const entry = std::exchange(slot.entry, nullptr);
  if (entry == nullptr) return;
  if (std::exchange(slot.is_running, false)) --entry->running_count;
  if (--entry->session_count != 0 && entry->running_count < entry->quota)
    ConditionVariableSignal(&entry->slot_release);
}

void add_resource_groups(pb::ReportGatewayRequest& request) {
  GroupMemory& memory = get_memory();
  request.set_ddl_position(get_shared_state().applied_position);
  pb::ResourceGroups& messages = *request.mutable_resource_groups();
  auto& uses = *request.mutable_group_slots();
  for (const GroupDefinition& group : read_resource_groups()) {
    pb::ResourceGroup& message = *messages.add_groups();
    message.set_name(group.name);
    message.set_cpu_weight(group.cpu_weight);
    message.set_concurrency(group.concurrency);
    message.set_memory_bytes(static_cast<uint64_t>(group.memory_kibibytes) << 10);
    message.set_timeout_ms(group.timeout_ms);
    if (group.concurrency == 0) continue;
    Entry* entry = memory.find_entry(group.id);
    if (entry == nullptr && (entry = memory.find_entry(0)) == nullptr) continue;
    // That of a group whose limit was removed for a while is unlimited.
    if (entry->group_id == 0 || entry->quota == UINT32_MAX) entry->quota = 0;
    entry->group_id = group.id;
    pb::GroupSlotUse& use = uses[group.id];
    use.set_held_count(std::max(entry->quota.load(), entry->running_count.load()));
    use.set_demand(entry->demand.exchange(0));
    use.set_demand(std::max(use.demand(), entry->session_count.load()));
  }
  for (Entry& entry : memory.entries) {
    if (entry.group_id == 0 || uses.contains(entry.group_id)) continue;
    set_quota(entry, UINT32_MAX);
    if (entry.session_count == 0) entry.group_id = 0;
  }
  memory.ddl_position = request.ddl_position();
}

void apply_group_quotas(const pb::ReportGatewayResponse* response) {
  for (Entry& entry : get_memory().entries) {
    if (entry.group_id == 0) continue;
    if (response == nullptr) {
      set_quota(entry, std::max(entry.quota.load(), 1U));
    } else if (const auto quota = response->group_quotas().find(entry.group_id);
               quota != response->group_quotas().end()) {
      set_quota(entry, quota->second);
    }
  }
}

}  // namespace nyala
