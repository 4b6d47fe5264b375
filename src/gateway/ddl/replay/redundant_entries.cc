#include "client/master_call.h"

#include "gateway/ddl/replay/redundant_entries.h"

#include <algorithm>
#include <optional>

#include "gateway/backend_client.h"
#include "gateway/ddl/checkpoint/catalog_image.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_read_methods.h"

extern "C" {
#include <catalog/pg_authid_d.h>
#include <catalog/pg_namespace_d.h>
#include <commands/seclabel.h>
#include <utils/acl.h>
#include <utils/fmgrprotos.h>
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

std::string compute_sha256(std::string_view bytes) {
  const bytea* digest = pg_call([&] {
    const text* input = cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size()));
    return DatumGetByteaP(DirectFunctionCall1(sha256_bytea, PointerGetDatum(input)));
  });
  return {VARDATA(digest), VARSIZE(digest) - VARHDRSZ};
}

/// Returns nothing if a catalog is locked. Throws if the rows exceed kMaxCatalogBytes.
std::optional<CatalogDigest> compute_digest(const std::function<void()>& on_progress) {
  std::optional<pb::CatalogImage> image = read_catalog_image(kMaxCatalogBytes, on_progress);
  if (!image) return std::nullopt;
  const uint64_t position = image->position();
  image->clear_position();
  return CatalogDigest{position, compute_sha256(image->SerializeAsString())};
}

}  // namespace

void record_password_change(const AlterRoleStmt* statement) {
  pg_call([&] {
    if (get_rolespec_oid(statement->role, true) != BOOTSTRAP_SUPERUSERID) return;
    foreach_node(DefElem, option, statement->options) {
      if (strcmp(option->defname, "password") != 0) continue;
      const ObjectAddress address = {NamespaceRelationId, PG_CATALOG_NAMESPACE, 0};
      SetSecurityLabel(&address, kPasswordLabelProvider, "logged");
    }
  });
}

bool RedundancyDetector::is_check_due() const {
  // An entry that changes nothing here could otherwise change the catalog of another gateway.
  return !get_registration().has_failed_definition && has_unchecked_change_ &&
         std::chrono::steady_clock::now() >= next_check_time_;
}

void RedundancyDetector::check_catalog(const std::function<void()>& on_progress) {
  const auto start_time = std::chrono::steady_clock::now();
  std::optional<CatalogDigest> digest;
  run_transaction([&] { catch_permanent_error([&] { digest = compute_digest(on_progress); }); });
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
