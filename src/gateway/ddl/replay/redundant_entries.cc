#include "client/master_call.h"

#include "gateway/ddl/replay/redundant_entries.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"

extern "C" {
#include <access/heaptoast.h>
#include <catalog/pg_am_d.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_seclabel.h>
#include <catalog/pg_statistic_d.h>
#include <commands/seclabel.h>
#include <storage/bufmgr.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
#include <utils/fmgrprotos.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxDigestCount = 10'000;
/// The next DDL waits for a running check.
constexpr uint64_t kMaxCatalogBytes = 64 << 20;
/// The checks take at most this share of the worker's time, of which they can save up this much.
constexpr int kTimeDivisor = 20;
constexpr auto kMaxSavedTime = 3s;
constexpr auto kMasterTimeout = 1s;

// The next two require PostgreSQL mode.

/// Returns null unless `tuple` is the label with the applied position.
const char* find_position_label(Relation catalog, HeapTuple tuple) {
  if (RelationGetRelid(catalog) != SecLabelRelationId) return nullptr;
  const auto get_value = [&](AttrNumber number) {
    bool is_null = false;
    return heap_getattr(tuple, number, RelationGetDescr(catalog), &is_null);
  };
  if (DatumGetObjectId(get_value(Anum_pg_seclabel_classoid)) != AccessMethodRelationId ||
      strcmp(TextDatumGetCString(get_value(Anum_pg_seclabel_provider)), kAccessMethodName) != 0) {
    return nullptr;
  }
  return TextDatumGetCString(get_value(Anum_pg_seclabel_label));
}

/// Returns the null bitmap and the values, without statistics and the numbers of files.
std::string_view copy_row_bytes(Relation catalog, HeapTuple tuple) {
  const HeapTuple copy = HeapTupleHasExternal(tuple)
                             ? toast_flatten_tuple(tuple, RelationGetDescr(catalog))
                             : heap_copytuple(tuple);
  if (RelationGetRelid(catalog) == RelationRelationId) {
    auto& row = *static_cast<Form_pg_class>(GETSTRUCT(copy));
    row.relfilenode = row.relfrozenxid = row.relminmxid = 0;
    row.relpages = row.relallvisible = row.relallfrozen = 0;
    row.reltuples = 0;
  }
  return {reinterpret_cast<const char*>(copy->t_data) + SizeofHeapTupleHeader,
          copy->t_len - SizeofHeapTupleHeader};
}

std::string compute_sha256(std::string_view bytes) {
  const bytea* digest = pg_call([&] {
    const text* input = cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size()));
    return DatumGetByteaP(DirectFunctionCall1(sha256_bytea, PointerGetDatum(input)));
  });
  return {VARDATA(digest), VARSIZE(digest) - VARHDRSZ};
}

/// Adds the rows of the active snapshot, in an order that does not depend on their storage.
void add_catalog_rows(Relation catalog, CatalogDigest& digest) {
  std::vector<std::string_view> rows;
  pg_call([&] {
    const SysScanDesc scan =
        systable_beginscan(catalog, InvalidOid, false, GetActiveSnapshot(), 0, nullptr);
    while (const HeapTuple tuple = systable_getnext(scan)) {
      if (const char* label = find_position_label(catalog, tuple)) {
        digest.position = std::strtoull(label, nullptr, 10);
      } else {
        rows.push_back(copy_row_bytes(catalog, tuple));
      }
    }
    systable_endscan(scan);
  });
  std::ranges::sort(rows);
  std::string bytes = digest.sha256;
  ByteWriter writer(bytes);
  for (const std::string_view row : rows) writer.write_string(row);
  digest.sha256 = compute_sha256(bytes);
}

bool is_definition_catalog(HeapTuple tuple) {
  const auto& row = *static_cast<Form_pg_class>(GETSTRUCT(tuple));
  return row.oid < FirstNormalObjectId && row.relnamespace == PG_CATALOG_NAMESPACE &&
         row.relkind == RELKIND_RELATION && row.oid != StatisticRelationId;
}

/// Returns nothing if a catalog is locked, or they are too large. Requires an active snapshot.
std::optional<CatalogDigest> compute_digest() {
  auto catalogs = read_catalog_rows<FormData_pg_class>(RelationRelationId, is_definition_catalog);
  std::ranges::sort(catalogs, {}, &FormData_pg_class::oid);
  CatalogDigest digest;
  uint64_t total_bytes = 0;
  for (const FormData_pg_class& row : catalogs) {
    for (const Oid id : {row.oid, row.reltoastrelid}) {
      if (!OidIsValid(id)) continue;
      if (!pg_call([&] { return ConditionalLockRelationOid(id, AccessShareLock); })) {
        return std::nullopt;
      }
      const OpenRelation relation(id, NoLock);
      total_bytes += uint64_t{BLCKSZ} *
                     pg_call([&] { return RelationGetNumberOfBlocks(relation.get_relation()); });
    }
    if (total_bytes > kMaxCatalogBytes) return std::nullopt;
    add_catalog_rows(OpenRelation(row.oid, NoLock).get_relation(), digest);
  }
  return digest;
}

}  // namespace

void record_password_change(const AlterRoleStmt* statement) {
  pg_call([&] {
    if (get_rolespec_oid(statement->role, true) != BOOTSTRAP_SUPERUSERID) return;
    foreach_node(DefElem, option, statement->options) {
      if (strcmp(option->defname, "password") != 0) continue;
      const ObjectAddress address = {NamespaceRelationId, PG_CATALOG_NAMESPACE, 0};
      SetSecurityLabel(&address, "nyala password", "logged");
    }
  });
}

bool RedundancyDetector::is_check_due() const {
  // An entry that changes nothing here could otherwise change the catalog of another gateway.
  return !get_registration().has_failed_definition && has_unchecked_change_ &&
         std::chrono::steady_clock::now() >= next_check_time_;
}

void RedundancyDetector::check_catalog() {
  const auto start_time = std::chrono::steady_clock::now();
  std::optional<CatalogDigest> digest;
  run_transaction([&] {
    pg_call([] { PushActiveSnapshot(GetTransactionSnapshot()); });
    catch_permanent_error([&] { digest = compute_digest(); });
    pg_call([] { PopActiveSnapshot(); });
  });
  next_check_time_ = std::max(next_check_time_, start_time - kMaxSavedTime) +
                     kTimeDivisor * (std::chrono::steady_clock::now() - start_time);
  has_unchecked_change_ = false;
  if (digest) add_digest(*std::move(digest));
}

void RedundancyDetector::add_digest(CatalogDigest digest) {
  const auto earlier = std::ranges::find(digests_, digest.sha256, &CatalogDigest::sha256);
  if (earlier != digests_.end() && earlier->position < digest.position) {
    pb::MarkRedundantDdlRequest request;
    request.set_after_position(earlier->position);
    request.set_last_position(digest.position);
    request.set_applied_request_id(get_registration().applied_request_id);
    // After a failure, the next run with this digest includes the entries.
    if (!call_master(get_backend_client(), kMarkRedundantDdlMethod, request, kMasterTimeout))
      return;
  }
  digests_.push_front(std::move(digest));
  if (digests_.size() > kMaxDigestCount) digests_.pop_back();
}

}  // namespace nyala
