#include "protocol/table_metadata.pb.h"

#include "gateway/sequence/sequence_changes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <string>

#include "gateway/catalog/relation_table.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <pgstat.h>
#include <storage/pmsignal.h>
}

namespace nyala {
namespace {

struct Setval {
  std::string sequence_name;
  /// Includes each nextval before the sequence's next change.
  SequenceState state;
  bool is_ascending = true;
  /// SignalFlags::cluster_failure_count at the call.
  uint64_t cluster_failure_count = 0;
  /// The committed counter has moved forward to the value.
  bool is_stored = false;
};

struct SequenceChange {
  bool is_setval() const { return setval.has_value(); }

  SubTransactionId subtransaction_id = InvalidSubTransactionId;
  /// Has the sequence's ID before the change, and position 0 unless the change has locked that.
  pb::SequenceLock lock;
  /// Of that ID, while the masters have no value for it.
  SequenceState first_state;
  /// The masters' state of the locked ID, if it is known.
  std::optional<SequenceState> locked_state;
  std::optional<Setval> setval;
  /// A later setval that was rolled back. This ALTER SEQUENCE has kept the counter, so storing the
  /// value there would outlast its own rollback.
  std::optional<Setval> lost_setval;
};

}  // namespace

struct SequenceChanges {
  /// In execution order, so a subtransaction's are a suffix. No list is empty.
  std::map<Oid, std::vector<SequenceChange>> by_sequence;
  std::vector<std::pair<Oid, SequenceState>> scheduled_restarts;
};

namespace {

SequenceChanges& get_changes() { return get_transaction_context().sequence_changes.get_state(); }

bool is_later_state(SequenceState state, SequenceState other, bool is_ascending) {
  if (state.last_value == other.last_value) return state.is_called && !other.is_called;
  return (state.last_value > other.last_value) == is_ascending;
}

/// Moves the committed counter forward to the transaction's, so that its values are not repeated
/// even if the transaction loses its lock or its gateway. Returns false if that is not forward.
bool advance_locked_counter(Oid sequence_id, std::span<SequenceChange> changes) {
  std::optional<SequenceState>& locked_state = changes.front().locked_state;
  const Setval& setval = *changes.back().setval;
  if (!locked_state || !is_later_state(setval.state, *locked_state, setval.is_ascending) ||
      !std::ranges::all_of(changes, &SequenceChange::is_setval)) {
    return false;
  }
  // The end of the transaction's block saves a call for each of its values.
  const SequenceState state =
      fetch_sequence_state(OpenRelation(sequence_id, NoLock).get_relation()).value_or(setval.state);
  get_or_throw(store_locked_state(changes.front().lock, state));
  locked_state = state;
  return true;
}

/// Sets the counter that the sequence had before `change`.
Result<void> store_previous_counter(SequenceChange& change, SequenceState state) {
  if (change.lock.position() == 0) {
    ASSIGN_OR_RETURN(change.lock, lock_sequence(change.lock.sequence_id()));
  }
  if (const auto& retry = get_statement_context().retry) retry->has_permanent_effect = true;
  return store_locked_state(change.lock, state);
}

/// Makes all later values of the counter that the sequence had before `change` follow those of
/// `setval`, without moving it backward. Returns the state that it has stored.
Result<SequenceState> advance_previous_counter(SequenceChange& change, const Setval& setval) {
  const uint64_t id = change.lock.sequence_id();
  if (change.lock.position() == 0) {
    // This ends early if the masters have caused the failure.
    RETURN_IF_ERROR(fetch_counter(id, change.first_state));
    ASSIGN_OR_RETURN(change.lock, lock_sequence(id));
  }
  ASSIGN_OR_RETURN(SequenceState state, fetch_counter(id, change.first_state));
  if (is_later_state(setval.state, state, setval.is_ascending)) state = setval.state;
  RETURN_IF_ERROR(store_previous_counter(change, state));
  return state;
}

/// A gateway that ends the session must not wait for the masters.
bool is_session_ended_by_gateway() {
  return pgStatSessionEndCause == DISCONNECT_KILLED || !PostmasterIsAliveInternal();
}

/// True if the next attempt of the statement calls setval again.
bool is_statement_retried() {
  return get_statement_context().retry != nullptr &&
         (get_transaction().has_conflict() || get_transaction().must_retry());
}

/// `changes` are those of one sequence that are rolled back, and `previous` is the one before them
/// or nullptr. `status` is the result for the
/// previous sequence, so that masters that do not answer delay a rollback only once. Returns the
/// state that it has stored.
std::optional<SequenceState> keep_setval(std::span<SequenceChange> changes,
                                         SequenceChange* previous, Result<void>& status) {
  // PostgreSQL undoes an ALTER SEQUENCE together with everything after it.
  const auto undone = std::ranges::find_if_not(changes, &SequenceChange::is_setval);
  if (undone == changes.begin()) return std::nullopt;
  const Setval& setval = *std::prev(undone)->setval;
  if (is_session_ended_by_gateway()) return std::nullopt;
  const bool has_cluster_failure =
      setval.cluster_failure_count != get_session_context().signal_flags.cluster_failure_count;
  if (previous != nullptr && previous->lock.sequence_id() == changes.front().lock.sequence_id()) {
    if (!has_cluster_failure) previous->lost_setval = setval;
    return std::nullopt;
  }
  const bool are_masters_available = status || status.error().code == ErrorCode::kConflict;
  if (has_cluster_failure) {
    if (setval.is_stored || !are_masters_available || is_statement_retried()) return std::nullopt;
    const Result<SequenceState> state = advance_previous_counter(changes.front(), setval);
    status = state.transform([](SequenceState) {});
    return state ? std::optional(*state) : std::nullopt;
  }
  if (are_masters_available) status = store_previous_counter(changes.front(), setval.state);
  if (status) return setval.state;
  if (!setval.is_stored) {
    ereport(WARNING,
            errmsg("the rollback may have undone setval of sequence \"%s\"",
                   setval.sequence_name.c_str()),
            errdetail_internal("%s", status.error().message.c_str()));
  }
  return std::nullopt;
}

/// Throws unless the last setval of `changes` is in effect.
void reject_lost_setval(std::span<const SequenceChange> changes) {
  const auto last = std::ranges::find_last_if(changes, [](const SequenceChange& change) {
    return change.is_setval() || change.lost_setval;
  });
  if (last.empty() || !last.front().lost_setval) return;
  throw_unsupported(
      fmt::format("cannot keep a rolled-back setval of sequence \"{}\" before its ALTER SEQUENCE "
                  "has committed",
                  last.front().lost_setval->sequence_name),
      "Call setval again after the rollback, or commit ALTER SEQUENCE first.");
}

}  // namespace

void record_sequence_change(Relation sequence, bool needs_lock) {
  SequenceChange change{.subtransaction_id = GetCurrentSubTransactionId()};
  change.lock.set_sequence_id(get_cluster_sequence_id(sequence));
  change.first_state = {get_first_value(sequence), is_first_value_used(sequence)};
  std::vector<SequenceChange>& changes = get_changes().by_sequence[sequence->rd_id];
  changes.push_back(std::move(change));
  const auto has_lock = [](const SequenceChange& earlier) { return earlier.lock.position() != 0; };
  if (needs_lock && sequence->rd_createSubid == InvalidSubTransactionId &&
      std::ranges::none_of(changes, has_lock)) {
    changes.back().lock = get_or_throw(lock_sequence(changes.back().lock.sequence_id()));
    changes.back().locked_state = fetch_sequence_state(sequence);
  }
}

void record_setval(Relation sequence, SequenceState state) {
  // A replayed statement that calls setval has recorded no change.
  const auto entry = get_changes().by_sequence.find(sequence->rd_id);
  if (entry == get_changes().by_sequence.end()) return;
  SequenceChange& change = entry->second.back();
  change.setval = {RelationGetRelationName(sequence), state,
                   read_sequence_parameters(sequence).seqincrement > 0,
                   get_session_context().signal_flags.cluster_failure_count};
  change.setval->is_stored = advance_locked_counter(sequence->rd_id, entry->second);
}

void record_next_value(Oid sequence_id, int64_t value) {
  const auto entry = get_changes().by_sequence.find(sequence_id);
  if (entry == get_changes().by_sequence.end()) return;
  reject_lost_setval(entry->second);
  if (!entry->second.back().is_setval()) return;
  entry->second.back().setval->state = {value, true};
  advance_locked_counter(sequence_id, entry->second);
}

void schedule_restart(Oid sequence_id, SequenceState state) {
  get_changes().scheduled_restarts.emplace_back(sequence_id, state);
}

std::vector<std::pair<Oid, SequenceState>> take_scheduled_restarts() {
  return std::exchange(get_changes().scheduled_restarts, {});
}

std::vector<pb::SequenceLock> list_sequence_locks() {
  std::ranges::for_each(get_changes().by_sequence | std::views::values, reject_lost_setval);
  std::vector<pb::SequenceLock> locks;
  for (const SequenceChange& change :
       get_changes().by_sequence | std::views::values | std::views::join) {
    if (change.lock.position() != 0) locks.push_back(change.lock);
  }
  return locks;
}

void clear_sequence_changes() { get_changes() = {}; }

void roll_back_sequence_changes(SubTransactionId subtransaction_id) {
  SequenceChanges* all_changes = get_transaction_context().sequence_changes.find_state();
  if (all_changes == nullptr) return;
  Result<void> status;
  for (auto& [sequence_id, changes] : all_changes->by_sequence) {
    const auto first = std::ranges::find_if(changes, [&](const SequenceChange& change) {
      return change.subtransaction_id >= subtransaction_id;
    });
    const std::span rolled_back(first, changes.end());
    if (rolled_back.empty()) continue;
    const std::optional<SequenceState> state =
        keep_setval(rolled_back, first == changes.begin() ? nullptr : &*std::prev(first), status);
    for (const SequenceChange& change : rolled_back) {
      if (change.lock.position() != 0)
        release_sequence_lock(change.lock.sequence_id(), change.lock.position());
    }
    changes.erase(first, changes.end());
    if (state && !changes.empty() && changes.back().is_setval())
      changes.back().setval->state = *state;
    std::erase_if(all_changes->scheduled_restarts,
                  [&](const auto& restart) { return restart.first == sequence_id; });
  }
  std::erase_if(all_changes->by_sequence, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace nyala
