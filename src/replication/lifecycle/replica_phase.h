// The phases of a replica's data on one host, and the transitions between them.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <variant>

#include "common/check.h"
#include "replication/read/read_waiters.h"

namespace nyala {

/// A started state machine and what drives it.
struct ReplicaRuntime {
  std::unique_ptr<StateMachine> state_machine;
  /// Both are set until StateMachine::stop_replica is due.
  std::optional<LogApplier> applier;
  std::optional<ReadWaiters> read_waiters;
  /// Each pending checkpoint holds a copy, and keeps the log's base where it is.
  std::shared_ptr<bool> checkpoint_token = std::make_shared<bool>();
  uint64_t start_tick = 0;
};

namespace phase {

/// This server has never had the group's data.
struct Vacant {};
/// The initial state is being written.
struct Creating {};
/// The files are being opened, or the record that names them is being synced.
struct Opening {
  /// Set if this is another attempt with the same files.
  std::optional<Error> failure;
};
struct Running {
  std::unique_ptr<ReplicaRuntime> runtime;
};
/// Serves nothing, and waits for the state machine's tasks.
struct Stopping {
  std::unique_ptr<ReplicaRuntime> runtime;
  /// Not set if the data is being deleted or replaced by a copy.
  std::optional<Error> failure;
};
/// Keeps its files and its log. A failure is not stored, so a restart opens the files too.
struct Failed {
  Error failure;
  uint64_t reopen_tick = 0;
  /// The ticks for which it has led, to hand over its log.
  uint64_t leader_tick_count = 0;
  /// Its disk has been unusable during this phase.
  bool has_failed_disk = false;
};
/// Removed from its group. Keeps its term, its vote and its last log position.
struct Tombstone {};
/// Its group no longer exists.
struct Dropped {};

template <class T, class... Candidates>
constexpr bool kIsOneOf = (std::is_same_v<T, Candidates> || ...);

/// Every transition that exists.
template <class From, class To>
constexpr bool kIsTransition =
    (kIsOneOf<From, Vacant> && kIsOneOf<To, Creating, Opening, Tombstone, Dropped>) ||
    (kIsOneOf<From, Creating> && kIsOneOf<To, Opening, Vacant>) ||
    (kIsOneOf<From, Opening> && kIsOneOf<To, Running, Failed>) ||
    (kIsOneOf<From, Running> && kIsOneOf<To, Stopping>) ||
    (kIsOneOf<From, Stopping> && kIsOneOf<To, Failed, Opening, Tombstone, Dropped>) ||
    (kIsOneOf<From, Failed> && kIsOneOf<To, Opening, Tombstone, Dropped>) ||
    (kIsOneOf<From, Tombstone> && kIsOneOf<To, Opening, Dropped>);

}  // namespace phase

/// The Raft group outlives every phase, and a copy can be downloaded during any but Dropped.
/// Thread ownership: the event loop.
class ReplicaPhase {
 public:
  /// The phase after a restart.
  explicit ReplicaPhase(StoredState stored_state);

  template <class Phase>
  bool is_in() const {
    return std::holds_alternative<Phase>(phase_);
  }
  /// Returns null in any other phase.
  template <class Phase>
  Phase* find_phase() {
    return std::get_if<Phase>(&phase_);
  }
  /// Aborts unless phase::kIsTransition allows it.
  template <class To>
  To& enter_phase(To next) {
    const auto is_allowed = []<class From>(const From&) { return phase::kIsTransition<From, To>; };
    const size_t previous_index = phase_.index();
    const bool is_valid = std::visit(is_allowed, phase_);
    To& entered = phase_.emplace<To>(std::move(next));
    NYALA_CHECK(is_valid, "previous_index={} next_index={}", previous_index, phase_.index());
    return entered;
  }

  /// Returns null unless the phase is Running or Stopping.
  ReplicaRuntime* find_runtime() const {
    if (const auto* running = std::get_if<phase::Running>(&phase_)) return running->runtime.get();
    const auto* stopping = std::get_if<phase::Stopping>(&phase_);
    return stopping != nullptr ? stopping->runtime.get() : nullptr;
  }
  /// Returns the error that keeps the replica from running, if there is one.
  std::optional<Error> get_failure() const;
  /// Returns what a ReplicaRecord says of the phase.
  StoredState get_stored_state() const;
  /// Returns what the masters are told.
  ReplicaState get_reported_state(bool is_copying) const;

 private:
  std::variant<phase::Vacant, phase::Creating, phase::Opening, phase::Running, phase::Stopping,
               phase::Failed, phase::Tombstone, phase::Dropped>
      phase_;
};

}  // namespace nyala
