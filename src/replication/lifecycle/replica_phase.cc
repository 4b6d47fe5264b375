#include "replication/lifecycle/replica_phase.h"

namespace nyala {

ReplicaPhase::ReplicaPhase(StoredState stored_state) {
  if (stored_state == StoredState::kPresent) enter_phase(phase::Opening{});
  if (stored_state == StoredState::kTombstone) enter_phase(phase::Tombstone{});
  if (stored_state == StoredState::kDropped) enter_phase(phase::Dropped{});
}

std::optional<Error> ReplicaPhase::get_failure() const {
  return std::visit(
      [](const auto& current) -> std::optional<Error> {
        if constexpr (requires { current.failure; }) return current.failure;
        return std::nullopt;
      },
      phase_);
}

StoredState ReplicaPhase::get_stored_state() const {
  if (is_in<phase::Vacant>() || is_in<phase::Creating>()) return StoredState::kVacant;
  if (is_in<phase::Tombstone>()) return StoredState::kTombstone;
  return is_in<phase::Dropped>() ? StoredState::kDropped : StoredState::kPresent;
}

ReplicaState ReplicaPhase::get_reported_state(bool is_copying) const {
  if (is_in<phase::Running>()) return ReplicaState::kRunning;
  if (is_in<phase::Dropped>()) return ReplicaState::kDropped;
  if (is_copying) return ReplicaState::kCopying;
  if (is_in<phase::Tombstone>()) return ReplicaState::kTombstone;
  return is_in<phase::Vacant>() || get_failure() ? ReplicaState::kFailed : ReplicaState::kOpening;
}

}  // namespace nyala
