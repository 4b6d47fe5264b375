#include "tserver/write/table_lock_check.h"

#include "protocol/table_lock_error.h"

namespace nyala {
namespace {

/// True if the tablet may have the result of an earlier attempt, which the client must get.
bool is_resend(const Tablet& tablet, const ReceivedWrite& write, size_t index) {
  const TabletState* state = tablet.find_idle_state();
  if (state == nullptr) return false;
  const Timestamp log_time = tablet.get_summary().log_time;
  if (const auto* request = std::get_if<TransactionRequest>(&write.request))
    return state->get_transactions().may_have_seen_attempt(request->header, log_time);
  const WriteIdentity& identity = std::get<WriteRequest>(write.request).writes[index].identity;
  // A producer's records may be in files.
  if (identity.is_restartable) return false;
  const auto recorded = state->get_retry_records().check_write(identity, log_time);
  return recorded && recorded->status != WriteStatus::kOutOfOrder;
}

}  // namespace

Result<void> check_table_lock(const Tablet& tablet, const ReceivedWrite& write, size_t index) {
  const StateSummary& summary = tablet.get_summary();
  bool is_reserved = summary.ddl_reservation_age != kMaxTimestamp;
  if (const auto* request = std::get_if<TransactionRequest>(&write.request)) {
    // A prepare gets a vote at once, and a staged chunk does not wait.
    if (request->header.step != TransactionStep::kExecute) return {};
    // A reservation does not exclude its own transaction, or an older one.
    is_reserved = summary.ddl_reservation_age < request->header.timestamp;
  }
  if ((!is_reserved && !summary.has_undecided_ddl && !tablet.has_unapplied_table_lock()) ||
      summary.close_time != kMaxTimestamp || is_resend(tablet, write, index)) {
    return {};
  }
  // Unlike an open transaction, an undecided one may wait for masters that are down.
  return std::unexpected(is_reserved ? make_table_lock_error() : make_contention_error());
}

}  // namespace nyala
