#include "client/master_call.h"

#include "gateway/ddl/remote_locks.h"

#include <unistd.h>

#include <algorithm>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/context/backend_context.h"
#include "gateway/ddl/ddl_claim.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/relation_locks.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/ddl_entry.h"

extern "C" {
#include <catalog/namespace.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <utils/lsyscache.h>
}

namespace nyala {

struct HeldRemoteLocks {
  struct Lock {
    uint64_t id = 0;
    uint64_t claim_id = 0;
    std::vector<LockRelId> relations;
  };

  std::vector<Lock> locks;
};

namespace {

using namespace std::chrono_literals;

constexpr Feature kRemoteLockFeature{.version = 7, .name = "locks on other gateways"};
/// It excludes writers and DDL, and no reader.
constexpr LOCKMODE kLockMode = ShareLock;
/// After a failure, the first session that waits for the locks releases them.
constexpr Duration kReleaseTimeout = 2s;

std::vector<HeldRemoteLocks::Lock>& get_held_locks() {
  return get_process_context().remote_locks.get_state().locks;
}

LOCKTAG make_tag(const LockRelId& relation) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, relation.dbId, relation.relId);
  return tag;
}

/// Raises no error.
void append_release(std::span<const uint64_t> lock_ids) {
  if (lock_ids.empty()) return;
  pb::ChangeCatalogRequest request;
  // Every gateway that releases these locks uses the same ID.
  request.set_request_id(hash_bytes(fmt::format("{} {}", lock_ids.front(), lock_ids.size())) | 1);
  request.mutable_released_lock_ids()->Assign(lock_ids.begin(), lock_ids.end());
  std::ignore = call_master(get_backend_client(), kChangeCatalogMethod, request, kReleaseTimeout);
}

}  // namespace

bool has_remote_locks() {
  const MasterClient& masters = get_backend_client().get_async_client().get_master_client();
  return masters.get_version_gate().is_feature_enabled(kRemoteLockFeature);
}

void RemoteLocks::lock_relations(std::span<const Oid> relation_ids) {
  Lock lock{.id = generate_request_id()};
  pb::ChangeCatalogRequest request;
  for (const Oid relation_id : relation_ids) {
    if (has_relation(relation_id) || std::ranges::contains(lock.relation_ids, relation_id))
      continue;
    lock.relation_ids.push_back(relation_id);
    const RelationName name = get_committed_name(relation_id);
    pb::RelationLock::Relation& relation = *request.mutable_relation_lock()->add_relations();
    relation.set_schema_name(name.schema_name);
    relation.set_name(name.name);
  }
  if (lock.relation_ids.empty()) return;
  request.set_request_id(lock.id);
  request.set_reader_id(get_shared_state().reader_id);
  request.mutable_relation_lock()->set_claim_id(report_claim_activity());
  // The rollback after an error releases it too.
  locks_.push_back(std::move(lock));
  const Duration lock_timeout =
      LockTimeout > 0 ? std::chrono::milliseconds(LockTimeout) : Duration::max();
  const auto response = call_master(get_backend_client(), kChangeCatalogMethod, request,
                                    std::min(lock_timeout, get_commit_timeout()));
  if (response) return;
  pg_call([] { CHECK_FOR_INTERRUPTS(); });
  throw SqlError{.sqlstate = lock_timeout < get_commit_timeout()
                                 ? ERRCODE_LOCK_NOT_AVAILABLE
                                 : ERRCODE_T_R_SERIALIZATION_FAILURE,
                 .message = fmt::format("could not lock relation \"{}\" on all gateways in time",
                                        request.relation_lock().relations(0).name()),
                 .detail = format_as(response.error())};
}

bool RemoteLocks::has_relation(Oid relation_id) const {
  return std::ranges::any_of(locks_, [&](const Lock& lock) {
    return std::ranges::contains(lock.relation_ids, relation_id);
  });
}

void RemoteLocks::discard_subtransaction(SubTransactionId subtransaction_id) {
  std::vector<uint64_t> lock_ids;
  for (; !locks_.empty() && locks_.back().subtransaction_id >= subtransaction_id; locks_.pop_back())
    lock_ids.push_back(locks_.back().id);
  append_release(lock_ids);
}

std::vector<uint64_t> RemoteLocks::list_lock_ids() const {
  return {std::from_range, locks_ | std::views::transform(&Lock::id)};
}

bool is_remote_lock(const pb::DdlEntry& entry) {
  return entry.has_relation_lock() && entry.locking_reader_id() != get_shared_state().reader_id;
}

void hold_remote_lock(const pb::DdlEntry& entry) {
  HeldRemoteLocks::Lock lock{entry.request_id(), entry.relation_lock().claim_id()};
  // An attempt that yields to a deadlock must keep none of them.
  for (const pb::RelationLock::Relation& relation : entry.relation_lock().relations()) {
    const Oid relation_id = pg_call([&] {
      const Oid schema_id = get_namespace_oid(relation.schema_name().c_str(), /*missing_ok=*/true);
      const Oid id = get_relname_relid(relation.name().c_str(), schema_id);
      if (OidIsValid(id)) LockRelationOid(id, kLockMode);
      return id;
    });
    if (OidIsValid(relation_id)) lock.relations.push_back({relation_id, MyDatabaseId});
  }
  for (LockRelId& relation : lock.relations)
    pg_call([&] { LockRelationIdForSession(&relation, kLockMode); });
  get_held_locks().push_back(std::move(lock));
}

bool holds_remote_locks() { return !get_held_locks().empty(); }

void crash_with_remote_locks() {
  if (!holds_remote_locks()) return;
  ereport(LOG, errmsg("restarting all sessions, because the catalog worker loses remote locks"));
  _exit(2);
}

void wait_for_locked_relations() {
  for (const HeldRemoteLocks::Lock& lock : get_held_locks()) {
    for (const LockRelId& relation : lock.relations)
      pg_call([&] { WaitForLockers(make_tag(relation), AccessExclusiveLock, false); });
  }
}

void release_ended_locks(const pb::DdlEntry& entry) {
  if (!changes_definitions(entry) && entry.released_lock_ids().empty()) return;
  std::erase_if(get_held_locks(), [&](HeldRemoteLocks::Lock& lock) {
    if (!changes_definitions(entry) && !std::ranges::contains(entry.released_lock_ids(), lock.id))
      return false;
    for (LockRelId& relation : lock.relations)
      pg_call([&] { UnlockRelationIdForSession(&relation, kLockMode); });
    return true;
  });
}

void break_idle_locks() {
  const auto has_waiters = [](const LockRelId& relation) {
    const LOCKTAG tag = make_tag(relation);
    return pg_call([&] { return LockHasWaiters(&tag, kLockMode, /*sessionLock=*/true); });
  };
  const auto awaited = std::ranges::find_if(get_held_locks(), [&](const auto& lock) {
    return std::ranges::any_of(lock.relations, has_waiters) && is_claim_idle(lock.claim_id);
  });
  if (awaited != get_held_locks().end()) append_release({&awaited->id, 1});
}

}  // namespace nyala
