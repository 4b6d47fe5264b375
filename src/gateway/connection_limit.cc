#include "client/master_call.h"

#include "gateway/connection_limit.h"

#include <ranges>
#include <utility>

#include "common/bytes.h"
#include "gateway/backend_client.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"

extern "C" {
#include <catalog/pg_authid.h>
#include <storage/ipc.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr auto kMasterTimeout = 2s;
/// A gateway reports the end of a session with its next poll of the DDL log.
constexpr auto kReportDelay = 2s;
constexpr int kPollMicroseconds = 100'000;

uint64_t hash_role_name(const char* name) { return hash_bytes(name) | 1; }

/// 0 removes the session from the counts.
void set_session_role(uint64_t role_hash, Oid role_id = InvalidOid) {
  auto& hashes = get_shared_state().session_role_hashes;
  if (std::cmp_greater_equal(MyProcNumber, hashes.size())) return;
  get_shared_state().session_role_ids[MyProcNumber] = role_id;
  hashes[MyProcNumber] = role_hash;
}

/// Returns -1 if there is none. Requires PostgreSQL mode.
int read_connection_limit(const char* role_name) {
  const HeapTuple tuple = SearchSysCacheCopy1(AUTHNAME, CStringGetDatum(role_name));
  if (tuple == nullptr) return -1;
  const auto& role = *static_cast<Form_pg_authid>(GETSTRUCT(tuple));
  return role.rolsuper || !role.rolcanlogin ? -1 : role.rolconnlimit;
}

/// Reports this gateway's sessions. False if only PostgreSQL's own check can reject it.
bool exceeds_cluster_limit(uint64_t role_hash, uint32_t limit) {
  pb::ReadDdlLogRequest request;
  request.set_after_position(kEndOfDdlLog);
  request.set_counted_role_hash(role_hash);
  *request.mutable_session_counts() = count_sessions();
  const uint32_t local_count = (*request.mutable_session_counts()->mutable_counts())[role_hash];
  const uint32_t other_count =
      call_master(get_backend_client(), kReadDdlLogMethod, request, kMasterTimeout)
          .transform(&pb::ReadDdlLogResponse::other_session_count)
          .value_or(0);
  return other_count > 0 && local_count + other_count > limit;
}

}  // namespace

void check_connection_limit(const char* role_name) {
  const uint64_t role_hash = hash_role_name(role_name);
  const int limit = read_connection_limit(role_name);
  before_shmem_exit([](int, Datum) { set_session_role(0); }, 0);
  const auto deadline = std::chrono::steady_clock::now() + kReportDelay;
  while (true) {
    const bool is_last_attempt = std::chrono::steady_clock::now() > deadline;
    set_session_role(role_hash, get_role_oid(role_name, true));
    if (limit <= 0 || !cpp_call([&] { return exceeds_cluster_limit(role_hash, limit); })) return;
    // Waiting logins must not keep each other out, so this one withdraws its report.
    set_session_role(0);
    cpp_call([&] { exceeds_cluster_limit(role_hash, limit); });
    if (is_last_attempt) break;
    pg_usleep(kPollMicroseconds);
    CHECK_FOR_INTERRUPTS();
  }
  ereport(FATAL, errcode(ERRCODE_TOO_MANY_CONNECTIONS),
          errmsg("too many connections for role \"%s\"", role_name),
          errdetail("The limit includes the sessions of other gateways."));
}

void refresh_session_roles() {
  SharedState& shared_state = get_shared_state();
  for (auto&& [role_hash, role_id] :
       std::views::zip(shared_state.session_role_hashes, shared_state.session_role_ids)) {
    uint64_t old_hash = role_hash;
    if (old_hash == 0) continue;
    const char* name = pg_call([&] { return GetUserNameFromId(role_id, true); });
    role_hash.compare_exchange_strong(old_hash, name == nullptr ? 0 : hash_role_name(name));
  }
}

pb::SessionCounts count_sessions() {
  SharedState& shared_state = get_shared_state();
  pb::SessionCounts sessions;
  sessions.set_reader_id(shared_state.reader_id);
  sessions.set_sequence(++shared_state.session_count_sequence);
  for (const uint64_t role_hash : shared_state.session_role_hashes) {
    if (role_hash != 0) ++(*sessions.mutable_counts())[role_hash];
  }
  return sessions;
}

}  // namespace nyala
