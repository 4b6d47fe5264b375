#include "client/write/removed_write_lookup.h"

#include <algorithm>

#include "client/context.h"
#include "common/check.h"
#include "protocol/master_conversion.h"
#include "protocol/removed_producer_methods.h"

namespace nyala::client_internal {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(5);

/// Returns what holds for any of the rows that have `outcomes`.
RowOutcome find_common_outcome(std::span<const RowOutcome> outcomes) {
  if (outcomes.empty()) return RowOutcome::kUnknown;
  if (std::ranges::count(outcomes, outcomes[0]) == std::ssize(outcomes)) return outcomes[0];
  return std::ranges::all_of(outcomes, is_delivered) ? RowOutcome::kSkipped : RowOutcome::kUnknown;
}

}  // namespace

RemovedWriteLookup::RemovedWriteLookup(Context& context, const PendingWrite& write,
                                       const WriteIdentity& identity, Callback<Outcome> on_done)
    : context_(context),
      write_(write),
      identity_(identity),
      operations_(write.submission->get_operations(write)),
      on_done_(std::move(on_done)),
      outcomes_(write.row_count),
      timer_(context.scheduler) {
  const TableRoutes& routes = *write.submission->routes;
  uint32_t bucket = get_binding_position(routes, identity.client_id).bucket;
  OperationReader reader;
  for (reader.reset_input(operations_); reader.advance_run();) {
    while (reader.advance_row()) {
      const PartitionKey key =
          get_partition_key(routes.table->partition_schema, routes.key_types, reader.get_key());
      bucket = key.hash.bucket;
      hash_offsets_.push_back(key.hash.offset);
      range_values_.emplace_back(key.range_value);
    }
  }
  pb::GetRemovedProducerRequest request;
  request.set_table_id(routes.table->id.value);
  request.set_client_id(identity.client_id.value);
  request.set_sequence(identity.sequence);
  request.set_bucket(bucket);
  request.set_is_binding(identity.is_binding);
  request.set_min_tablet_id(write.min_possible_tablet_id.value);
  if (write.is_ambiguous) request.set_attempted_tablet_id(write.tablet->id.value);
  auto on_response = [this](Result<pb::GetRemovedProducerResponse> response) {
    if (!response) return finish_lookup(std::unexpected(response.error()));
    removed_ = *std::move(response);
    // The masters report that maximum only as long as records are lost.
    const TableId table_id = write_.submission->routes->table->id;
    uint64_t& known_sequence =
        write_.submission->session->removed_writes[table_id].highest_sequence;
    if (known_sequence == UINT64_MAX && !removed_.is_incomplete())
      known_sequence = removed_.highest_sequence();
    ask_next_tablet();
  };
  context.master.send_call(kGetRemovedProducerMethod, request, kCallTimeout,
                           call_lifetime_->guard_callback(std::move(on_response)));
}

std::vector<size_t> RemovedWriteLookup::select_rows(const pb::RemovedTablet& tablet) const {
  const KeyRange range = convert_from_message(tablet.range());
  std::vector<size_t> rows;
  for (size_t row = 0; row < range_values_.size(); ++row) {
    if (outcomes_[row] == RowOutcome{} && range.contains_key(range_values_[row]) &&
        Subbucket{tablet.subbucket()}.contains_offset(hash_offsets_[row])) {
      rows.push_back(row);
    }
  }
  return rows;
}

void RemovedWriteLookup::narrow_outcomes(const KeyRange& range, Subbucket subbucket,
                                         std::span<const size_t> rows,
                                         RowOutcomes& outcomes) const {
  if (rows.empty() || outcomes.size() <= rows.size()) return;
  const TableRoutes& routes = *write_.submission->routes;
  OperationReader reader;
  reader.reset_input(operations_);
  NYALA_CHECK(reader.advance_run() && reader.advance_row());
  // Only within one range are the tablets nested, so that equal row counts imply equal rows.
  if (routes.table->tablets[*routes.find_tablet(reader.get_key())].partition.range != range) return;
  auto selected = select_outcomes(
      write_, std::ranges::max(subbucket, write_.tablet->subbucket, {}, &Subbucket::get_depth),
      outcomes);
  if (selected && selected->size() == rows.size()) outcomes = *std::move(selected);
}

void RemovedWriteLookup::ask_next_tablet() {
  cancel_calls();
  auto& tablets = *removed_.mutable_tablets();
  while (!tablets.empty() && !identity_.is_binding && select_rows(*tablets.rbegin()).empty()) {
    tablets.RemoveLast();
  }
  if (tablets.empty()) return finish_lookup(make_outcome());
  const pb::RemovedTablet& tablet = *tablets.rbegin();
  if (tablet.addresses().empty()) {
    removed_.set_is_incomplete(true);
    return finish_lookup(make_outcome());
  }
  pb::FindArchivedWriteRequest request;
  request.set_tablet_id(tablet.tablet_id());
  request.set_close_timestamp(tablet.timestamp());
  ByteWriter writer(*request.mutable_identity());
  write_identity(writer, identity_);
  if (sends_operations_) request.set_operations(operations_);
  for (const Address& address : tablet.addresses()) {
    RemoteServer& server = context_.servers.get_server(address);
    calls_.emplace_back(&server, context_.servers.send_call(
                                     server, kFindArchivedWriteMethod, request.SerializeAsString(),
                                     call_lifetime_->guard_callback(std::bind_front(
                                         &RemovedWriteLookup::handle_response, this))));
  }
  timer_.start_timer(kCallTimeout, [this, tablet_id = tablet.tablet_id()] {
    for (const auto& [server, call_id] : calls_) context_.servers.check_server(*server);
    finish_lookup(make_error(ErrorCode::kTimedOut, "no server answered for the removed tablet {}",
                             tablet_id));
  });
}

void RemovedWriteLookup::handle_response(const Result<SharedBytes>& bytes) {
  const auto answer = bytes.and_then([](const SharedBytes& body) {
    return parse_message<pb::FindArchivedWriteResponse>(body.get_view());
  });
  if (answer) return record_answer(*answer);
  if (!is_archive_lost(answer.error())) transient_error_ = answer.error();
  record_failure();
}

void RemovedWriteLookup::record_failure() {
  if (++failure_count_ < calls_.size()) return;
  if (transient_error_) return finish_lookup(std::unexpected(*transient_error_));
  if (has_unknown_answer_) return finish_lookup(TabletWriteResult{WriteStatus::kPurged});
  removed_.set_is_incomplete(true);
  finish_lookup(make_outcome());
}

void RemovedWriteLookup::record_answer(const pb::FindArchivedWriteResponse& answer) {
  TabletWriteResult result{static_cast<WriteStatus>(answer.status()), {answer.commit_timestamp()}};
  for (const char outcome : answer.outcomes()) {
    result.outcomes.push_back(static_cast<RowOutcome>(outcome));
  }
  if (result.status == WriteStatus::kPurged && !std::exchange(sends_operations_, true)) {
    return ask_next_tablet();
  }
  // Unlike the other replicas, this one may have discarded the write on a full disk.
  if (result.status == WriteStatus::kPurged ||
      std::ranges::contains(result.outcomes, RowOutcome::kUnknown)) {
    has_unknown_answer_ = true;
    return record_failure();
  }
  auto& tablets = *removed_.mutable_tablets();
  const std::vector<size_t> rows = select_rows(*tablets.rbegin());
  const KeyRange range = convert_from_message(tablets.rbegin()->range());
  const Subbucket subbucket{tablets.rbegin()->subbucket()};
  tablets.RemoveLast();
  narrow_outcomes(range, subbucket, rows, result.outcomes);
  if (answer.status() == 0) {
    // The tablet has applied a lower sequence, which this one would have fenced, unless the two
    // went to different subbuckets.
    if (answer.has_producer() && subbucket.is_whole_bucket() && !rows.empty() &&
        rows.size() == outcomes_.size()) {
      const auto excluded = std::ranges::remove_if(tablets, [&](const pb::RemovedTablet& tablet) {
        return convert_from_message(tablet.range()) == range && tablet.subbucket() == 0;
      });
      tablets.erase(excluded.begin(), excluded.end());
      removed_.set_is_incomplete(false);
    }
  } else if (result.status == WriteStatus::kFenced) {
    is_fenced_ = true;
  } else if (result.status != WriteStatus::kApplied &&
             result.status != WriteStatus::kAlreadyFinished) {
    const bool is_reused = result.status == WriteStatus::kSequenceReused;
    return finish_lookup(TabletWriteResult{is_reused ? result.status : WriteStatus::kPurged});
  } else if (rows.size() == outcomes_.size() && rows.size() == result.outcomes.size()) {
    return finish_lookup(std::move(result));
  } else {
    // The ranges have changed, so the tablet may also have had rows of another write.
    const RowOutcome common_outcome = find_common_outcome(result.outcomes);
    for (size_t index = 0; index < rows.size(); ++index) {
      const RowOutcome outcome =
          rows.size() == result.outcomes.size() ? result.outcomes[index] : common_outcome;
      outcomes_[rows[index]] = is_applied(outcome) ? RowOutcome::kSkipped : outcome;
    }
    commit_timestamp_ = std::max(commit_timestamp_, result.commit_timestamp);
  }
  ask_next_tablet();
}

RemovedWriteLookup::Outcome RemovedWriteLookup::make_outcome() const {
  RowOutcomes outcomes = outcomes_;
  std::ranges::replace(outcomes, RowOutcome{},
                       removed_.is_incomplete() ? RowOutcome::kUnknown : RowOutcome::kNotApplied);
  if (std::ranges::contains(outcomes, RowOutcome::kUnknown)) {
    return TabletWriteResult{WriteStatus::kPurged};
  }
  if (commit_timestamp_) {
    return TabletWriteResult{WriteStatus::kAlreadyFinished, commit_timestamp_, std::move(outcomes)};
  }
  if (is_fenced_) return TabletWriteResult{WriteStatus::kFenced};
  return std::nullopt;
}

void RemovedWriteLookup::cancel_calls() {
  for (const auto& [server, call_id] : std::exchange(calls_, {})) {
    if (!context_.is_closing) context_.servers.cancel_call(*server, call_id);
  }
  call_lifetime_ = std::make_unique<Lifetime>();
  failure_count_ = 0;
  transient_error_.reset();
  has_unknown_answer_ = false;
  timer_.cancel_timer();
}

void RemovedWriteLookup::finish_lookup(Result<Outcome> outcome) {
  cancel_calls();
  std::exchange(on_done_, nullptr)(std::move(outcome));
}

}  // namespace nyala::client_internal
