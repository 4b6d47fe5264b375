#include "client/master_call.h"

#include "gateway/ddl/replay/log_follower.h"

#include "client/restored_log.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/catalog/history/change_log.h"
#include "gateway/connection_limit.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/remote_locks.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/primary_claim.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"

extern "C" {
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr auto kMasterTimeout = 3s;
/// Of the requests whose responses are not needed.
constexpr auto kReportTimeout = 300ms;
constexpr auto kProgressInterval = 1s;
constexpr std::chrono::milliseconds kLockPollInterval = 250ms;

void record_timestamps(const pb::ReadDdlLogResponse& response) {
  std::vector<EntryTimestamps> entries;
  for (const pb::DdlTimestamps& entry : response.timestamps())
    entries.push_back(
        {entry.position(), {entry.effective_timestamp()}, {entry.commit_timestamp()}});
  record_entry_timestamps(entries);
}

/// After a failure, the next DDL waits until the masters have evicted the reader.
void remove_reader(uint64_t reader_id) {
  pb::ReadDdlLogRequest request;
  request.set_reader_id(reader_id);
  request.set_after_position(kEndOfDdlLog);
  request.set_is_leaving(true);
  std::ignore = call_master(get_backend_client(), kReadDdlLogMethod, request, kReportTimeout);
}

}  // namespace

void report_replay_progress() {
  // DDL need not wait for a gateway that is still starting.
  if (!get_shared_state().is_serving) return;
  pb::ReadDdlLogRequest request;
  request.set_reader_id(get_shared_state().reader_id);
  *request.mutable_session_counts() = count_sessions();
  request.set_after_position(kEndOfDdlLog);
  std::ignore = call_master(get_backend_client(), kReadDdlLogMethod, request, kReportTimeout);
}

LogFollower::LogFollower() {
  SharedState& shared_state = get_shared_state();
  shared_state.catalog_worker_pid = MyProcPid;
  run_transaction([&] { shared_state.applied_position = read_applied_position(); });
  const Registration& registration = get_registration();
  shared_state.is_serving = registration.generation != 0 && !registration.must_register &&
                            shared_state.applied_position >= registration.definition_position;
}

Result<LogProgress> LogFollower::follow_log(std::chrono::milliseconds wait_time) {
  SharedState& shared_state = get_shared_state();
  pb::ReadDdlLogRequest request;
  // A gateway that cannot apply the log does not register, so that only one DDL waits for it.
  if (last_outcome_ != ReplayOutcome::kFailed) request.set_reader_id(shared_state.reader_id);
  request.set_after_position(shared_state.applied_position);
  request.set_stamped_position(get_stamped_position());
  request.set_gateway_generation(received_generation_);
  request.set_wait_ms(
      (holds_remote_locks() ? std::min(wait_time, kLockPollInterval) : wait_time).count());
  add_primary_claim(request);
  *request.mutable_session_counts() = count_sessions();
  request.set_applied_request_id(get_registration().applied_request_id);
  auto result =
      call_master(get_backend_client(), kReadDdlLogMethod, request, kMasterTimeout + wait_time);
  if (!result && result.error().code == ErrorCode::kStaleCatalog)
    stop_gateway(result.error().message.c_str());
  ASSIGN_OR_RETURN(pb::ReadDdlLogResponse response, std::move(result));
  handle_primary_response(response);
  record_timestamps(response);
  received_generation_ = response.gateway_generation();
  if (last_outcome_ == ReplayOutcome::kApplied) {
    report_time_ = std::chrono::steady_clock::now() + kProgressInterval;
  }
  for (pb::DdlEntry& entry : *response.mutable_entries())
    RETURN_IF_ERROR(
        load_restored_parts(get_backend_client(), entry, [this] { report_progress(); }));
  LogProgress progress;
  for (const pb::DdlEntry& entry : response.entries()) {
    if (changes_definitions(entry) || is_remote_lock(entry)) {
      last_outcome_ = replay_entry(entry, [this] { report_progress(); });
      if (last_outcome_ != ReplayOutcome::kApplied) break;
      if (holds_remote_locks()) get_registration().must_register = true;
    }
    if (changes_definitions(entry)) {
      announce_catalog_change();
      get_registration().record_definitions(entry.position());
      progress.has_changed_definitions = true;
      progress.has_restored_entries |= !entry.restored_entries().empty();
      for (const pb::DdlEntry::AppliedChange& applied : entry.changes()) {
        progress.changed_tables.insert({applied.table().table_id()});
        progress.has_native_drop_or_rename |=
            entry.sql_payload().empty() &&
            (applied.change().has_drop_table() || applied.change().has_drop_column() ||
             applied.change().has_rename_table() || applied.change().has_rename_column());
      }
    }
    if (entry.locked_sequence_id() != 0 && entry.locking_reader_id() != shared_state.reader_id) {
      ++shared_state.get_sequence_lock_count(entry.locked_sequence_id());
    }
    if (entry.request_id() != 0) get_registration().applied_request_id = entry.request_id();
    get_registration().applied_commits.add_commit({entry.commit_timestamp()});
    shared_state.applied_position = entry.position();
    release_ended_locks(entry);
  }
  if (last_outcome_ == ReplayOutcome::kApplied) break_idle_locks();
  if (progress.has_changed_definitions) run_transaction(refresh_session_roles);
  if (last_outcome_ != ReplayOutcome::kFailed) publish_generation(response);
  progress.is_current = shared_state.applied_position >= response.last_position();
  if (progress.is_current && shared_state.is_serving && !holds_remote_locks())
    get_registration().must_register = false;
  return progress;
}

void LogFollower::report_progress() {
  if (std::chrono::steady_clock::now() < report_time_) return;
  report_replay_progress();
  report_time_ = std::chrono::steady_clock::now() + kProgressInterval;
}

void LogFollower::publish_generation(const pb::ReadDdlLogResponse& response) {
  SharedState& shared_state = get_shared_state();
  if (response.gateway_generation() == 0 ||
      shared_state.applied_position < response.registration_position()) {
    return;
  }
  Registration& registration = get_registration();
  if (registration.position != response.registration_position()) {
    registration.start_time = GetCurrentTimestamp();
    registration.position = response.registration_position();
  }
  registration.generation = response.gateway_generation();
  shared_state.is_serving = true;
  const uint64_t crashed_reader_id = registration.reader_id.exchange(shared_state.reader_id);
  if (crashed_reader_id != 0 && crashed_reader_id != shared_state.reader_id) {
    remove_reader(crashed_reader_id);
  }
}

void LogFollower::leave_cluster() {
  get_shared_state().is_serving = false;
  get_registration().must_register = true;
  remove_reader(get_shared_state().reader_id);
}

}  // namespace nyala
