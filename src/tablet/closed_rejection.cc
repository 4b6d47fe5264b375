#include "tablet/closed_rejection.h"

#include "protocol/closed_tablet_error.h"

namespace nyala {

bool has_final_rows(const StateSummary& summary) {
  return summary.close_time != kMaxTimestamp && summary.first_undecided_time == kMaxTimestamp &&
         summary.first_unexecuted_time == kMaxTimestamp;
}

std::optional<CommandResult> find_closed_rejection(const TabletState& state,
                                                   std::string_view payload) {
  std::string scratch;
  const Result<TabletCommand> command = decode_command(payload, scratch);
  if (!command) return std::nullopt;
  const Timestamp log_time = state.get_summary().log_time;
  if (const auto* step = std::get_if<TransactionCommand>(&*command)) {
    if (!has_operations(step->header.step) ||
        state.get_transactions().may_have_seen_attempt(step->header, log_time)) {
      return std::nullopt;
    }
    CommandReply reply{{WriteStatus::kApplied}};
    reply.transaction = std::make_shared<const TransactionReply>(
        TransactionReply{.state = TransactionState::kAborted, .error = make_closed_error()});
    return reply;
  }
  // A producer's records may be in files. It looks its outcome up in their archive.
  const auto* write = std::get_if<WriteCommand>(&*command);
  if (write == nullptr || write->identity.is_restartable) return std::nullopt;
  const auto recorded = state.get_retry_records().check_write(write->identity, log_time);
  if (recorded && recorded->status != WriteStatus::kOutOfOrder) return std::nullopt;
  return std::unexpected(make_unapplied_write_error());
}

}  // namespace nyala
