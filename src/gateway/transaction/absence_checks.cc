#include "gateway/transaction/absence_checks.h"

#include <algorithm>
#include <set>

#include "gateway/backend_client.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/write_errors.h"

namespace nyala {
namespace {

/// Per table. A check that was renewed under a reservation fails again only if that is lost.
constexpr int kMaxFailureCount = 16;
constexpr size_t kMaxRequestBytes = 1 << 20;

/// Returns the snapshot until which no row with one of `keys` was inserted.
Result<Timestamp> confirm_absence(const TableHandle& table, std::vector<std::string> keys,
                                  Timestamp absent_since) {
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  ScanPlan plan{.keys = std::move(keys),
                .aggregates = {{.kind = AggregateKind::kCount}},
                .is_aggregation = true,
                .absent_since = absent_since};
  const Result<ScanResult> result = get_backend_client().collect_rows(table, std::move(plan), {});
  if (!result && result.error().code != ErrorCode::kConflict) throw_error(result.error());
  return result.transform([](const ScanResult& rows) { return rows.timestamp; });
}

}  // namespace

std::shared_ptr<const WriteBatch> AbsenceChecks::load_batch(const WriteChunk& chunk) const {
  std::shared_ptr<const WriteBatch> batch = buffer_.load_batch(chunk);
  if (!chunk.checks_purged_keys || !renewal_times_.contains(chunk.relation_id)) return batch;
  auto renewed = std::make_shared<WriteBatch>(*batch);
  renewed->spec.unchanged_since =
      std::max(batch->spec.unchanged_since, renewal_times_.at(chunk.relation_id));
  return renewed;
}

Result<void> AbsenceChecks::renew_checks(Oid relation_id) {
  Timestamp renewal_time = kMaxTimestamp;
  std::vector<std::string> keys;
  size_t size_bytes = 0;
  Timestamp absent_since = kMaxTimestamp;
  const auto confirm_keys = [&] -> Result<void> {
    ASSIGN_OR_RETURN(const Timestamp snapshot,
                     confirm_absence(buffer_.get_stored_table(relation_id), std::exchange(keys, {}),
                                     std::exchange(absent_since, kMaxTimestamp)));
    renewal_time = std::min(renewal_time, snapshot);
    size_bytes = 0;
    return {};
  };
  for (const WriteChunk& check : buffer_.get_checks()) {
    if (!check.checks_purged_keys || check.relation_id != relation_id) continue;
    if (size_bytes >= kMaxRequestBytes) RETURN_IF_ERROR(confirm_keys());
    const std::shared_ptr<const WriteBatch> batch = load_batch(check);
    keys.append_range(encode_keys(batch->rows, check.key_column_count));
    size_bytes += check.size_bytes;
    absent_since = std::min(absent_since, batch->spec.unchanged_since);
  }
  RETURN_IF_ERROR(confirm_keys());
  renewal_times_[relation_id] = renewal_time;
  return {};
}

bool AbsenceChecks::renew_failed_check(const WriteChunk& chunk, bool can_retry) {
  if (!chunk.checks_purged_keys || ++failure_counts_[chunk.relation_id] > kMaxFailureCount)
    return false;
  const Result<void> renewed = renew_checks(chunk.relation_id);
  if (renewed || can_retry) return renewed.has_value();
  record_conflict();
  SqlError error = make_conflict_error();
  error.detail =
      "Another transaction may have used a key that this one inserted: " + renewed.error().message;
  throw SqlError(std::move(error));
}

void AbsenceChecks::renew_all_checks() {
  std::set<Oid> relation_ids;
  for (const WriteChunk& check : buffer_.get_checks()) {
    if (!check.checks_purged_keys || !relation_ids.insert(check.relation_id).second) continue;
    // After a failure, the checks keep their timestamps and the tablets decide.
    std::ignore = renew_checks(check.relation_id);
  }
}

}  // namespace nyala
