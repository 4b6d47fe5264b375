#include "gateway/groups/session_group.h"

#include <algorithm>

#include "gateway/context/backend_context.h"
#include "gateway/groups/group_slots.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

extern "C" {
#include <utils/guc_tables.h>
#include <utils/timeout.h>
#include <utils/timestamp.h>
}

namespace nyala {

struct SessionGroup {
  std::optional<GroupDefinition> group;
  /// The session user, and Registration::definition_position, for which `group` is right.
  std::optional<std::pair<Oid, uint64_t>> version;
};

namespace {

SessionGroup& get_session_group() { return get_session_context().group.get_state(); }

/// PostgreSQL stops this timer at the end of the statement, and also between the messages of one
/// unless statement_timeout is set.
void start_timeout(std::chrono::milliseconds remaining_time) {
  const TimestampTz deadline =
      TimestampTzPlusMilliseconds(GetCurrentTimestamp(), remaining_time.count());
  if (!get_timeout_active(STATEMENT_TIMEOUT) ||
      get_timeout_finish_time(STATEMENT_TIMEOUT) > deadline)
    enable_timeout_at(STATEMENT_TIMEOUT, deadline);
}

/// Returns 0 without a limit.
int get_memory_limit_kibibytes() {
  const std::optional<GroupDefinition>& group = get_session_group().group;
  return group ? group->memory_kibibytes : 0;
}

bool clamp_memory(int* kibibytes, void** = nullptr, GucSource = PGC_S_DEFAULT) {
  if (const int limit = get_memory_limit_kibibytes()) *kibibytes = std::min(*kibibytes, limit);
  return true;
}

bool clamp_work_memory(int* kibibytes, void** = nullptr, GucSource = PGC_S_DEFAULT) {
  clamp_memory(kibibytes);
  if (const double limit = get_memory_limit_kibibytes(); limit != 0)
    hash_mem_multiplier = std::min(hash_mem_multiplier, limit / *kibibytes);
  return true;
}

bool clamp_hash_multiplier(double* multiplier, void** = nullptr, GucSource = PGC_S_DEFAULT) {
  if (const double limit = get_memory_limit_kibibytes(); limit != 0)
    *multiplier = std::min(*multiplier, std::max(limit / work_mem, 1.0));
  return true;
}

/// The check hook covers set_config within a query, which no later hook would see in time.
template <class Setting>
void limit_setting(const char* name, auto clamp_value) {
  auto& setting = *reinterpret_cast<Setting*>(find_option(name, false, false, ERROR));
  setting.check_hook = clamp_value;
  for (auto* value : {&setting.reset_val, setting.variable})
    clamp_value(value, nullptr, PGC_S_DEFAULT);
}

void limit_memory_settings() {
  limit_setting<config_int>("work_mem", clamp_work_memory);
  limit_setting<config_int>("maintenance_work_mem", clamp_memory);
  limit_setting<config_real>("hash_mem_multiplier", clamp_hash_multiplier);
}

}  // namespace

bool refresh_session_group() {
  if (MyProcPort == nullptr || !IsTransactionState()) return false;
  SessionGroup& session = get_session_group();
  const std::pair version(GetSessionUserId(), get_registration().definition_position.load());
  if (session.version == version) return false;
  // The position rises before this gateway's own DDL commits, and this transaction's may roll back.
  const bool is_final = get_shared_state().applied_position >= version.second &&
                        !TransactionIdIsValid(GetTopTransactionIdIfAny());
  cpp_call([&] { session.group = find_resource_group(version.first); });
  session.version = is_final ? std::optional(version) : std::nullopt;
  return true;
}

void enforce_session_group() {
  const std::optional<GroupDefinition>& group = get_session_group().group;
  if (!group) return;
  const std::optional<Duration> elapsed_time = assign_statement_group(group->role_id, group->id);
  // The hook belongs to a commit.
  if (!elapsed_time) return;
  if (group->timeout_ms != 0) {
    start_timeout(std::chrono::milliseconds(group->timeout_ms) -
                  std::chrono::floor<std::chrono::milliseconds>(*elapsed_time));
  }
  if (group->memory_kibibytes != 0) limit_memory_settings();
  acquire_group_slot(*group);
}

void follow_group_change(const ExecutorStartCall&) {
  if (refresh_session_group()) enforce_session_group();
}

}  // namespace nyala
