#include "server/identity/disk_check.h"

#include <utility>

#include "common/check.h"
#include "common/disk_generation.h"

namespace nyala {
namespace {

constexpr uint64_t kUnknownHorizon = UINT64_MAX;

bool has_token(const BootRecord& boot_record, uint64_t token) {
  return token != 0 && (token == boot_record.token || token == boot_record.previous_token);
}

}  // namespace

DiskCheck::DiskCheck(BootRecord& boot_record, const pb::ServerIdentity& identity,
                     bool is_identity_new, uint64_t wal_position)
    : boot_record_(boot_record),
      found_token_(identity.boot_token()),
      found_wal_position_(wal_position),
      has_run_in_boot_(boot_record.token != 0),
      is_behind_boot_record_(wal_position < boot_record.wal_position),
      is_current_(is_identity_new || (has_token(boot_record, found_token_) &&
                                      !is_behind_boot_record_ && !identity.has_lost_writes())) {}

void DiskCheck::begin_start(uint64_t random_bits) {
  advance_phase(Phase::kFound, Phase::kSavingIdentity);
  // Each process has its own token, because an image with an unacknowledged tail can reach the
  // position of a later process with other contents. Both are valid while the identity changes.
  token_ = random_bits | 1;
  boot_record_.previous_token = is_current_ ? found_token_ : 0;
  boot_record_.token = is_current_ ? token_ : 0;
  boot_record_.wal_position = found_wal_position_;
}

void DiskCheck::update_identity(pb::ServerIdentity& identity) const {
  NYALA_CHECK(phase_ == Phase::kSavingIdentity, "phase={}", std::to_underlying(phase_));
  identity.set_boot_token(token_);
  if (is_current_) return;
  identity.set_disk_generation(make_next_disk_generation(identity.disk_generation(), token_));
  identity.set_verification_horizon(kUnknownHorizon);
  if (identity.has_lost_writes()) identity.set_lost_write_horizon(kUnknownHorizon);
}

void DiskCheck::handle_saved_identity() {
  advance_phase(Phase::kSavingIdentity, is_current_ ? Phase::kRunning : Phase::kMarkingReplicas);
  boot_record_.previous_token = 0;
}

void DiskCheck::handle_marked_replicas() {
  advance_phase(Phase::kMarkingReplicas, Phase::kRunning);
  boot_record_.token = token_;
}

void DiskCheck::advance_phase(Phase expected_phase, Phase next_phase) {
  NYALA_CHECK(phase_ == expected_phase, "phase={} expected_phase={}", std::to_underlying(phase_),
              std::to_underlying(expected_phase));
  phase_ = next_phase;
}

}  // namespace nyala
