#include "server/identity/peer_disk_check.h"

#include <algorithm>

#include "common/disk_generation.h"

namespace nyala {

bool is_claim_stale(const pb::DiskStateReport& known, const pb::DiskStateReport& claim) {
  return claim.wal_position() < known.wal_position() || claim.incarnation() < known.incarnation() ||
         (claim.incarnation() == known.incarnation() && claim.token() != known.token()) ||
         is_disk_generation_stale(known.disk_generation(), claim.disk_generation());
}

PeerDiskCheck::PeerDiskCheck(const ClaimList& saved_state) {
  for (const pb::DiskStateReport& report : saved_state) record_claim(report);
  handle_saved_state(saved_state);
}

const pb::DiskStateReport& PeerDiskCheck::get_report(ServerId server_id) const {
  const auto found = reports_.find(server_id);
  return found == reports_.end() ? pb::DiskStateReport::default_instance() : found->second;
}

pb::DiskStateReport& PeerDiskCheck::get_or_add_report(ServerId server_id) {
  pb::DiskStateReport& report = reports_[server_id];
  report.set_server_id(server_id.value);
  return report;
}

uint64_t PeerDiskCheck::get_durable_disk_generation(ServerId server_id) const {
  const auto found = durable_disk_generations_.find(server_id);
  return found == durable_disk_generations_.end() ? 0 : found->second;
}

bool PeerDiskCheck::is_stale(const pb::DiskStateReport& claim, bool compares_tokens) const {
  pb::DiskStateReport known = get_report({claim.server_id()});
  if (!compares_tokens) known.set_token(claim.token());
  return is_claim_stale(known, claim);
}

bool PeerDiskCheck::record_wal_position(ServerId server_id, uint64_t wal_position) {
  pb::DiskStateReport& report = get_or_add_report(server_id);
  if (wal_position <= report.wal_position()) return false;
  report.set_wal_position(wal_position);
  return true;
}

DiskGenerationCheckResult PeerDiskCheck::admit_disk_generation(ServerId server_id,
                                                               uint64_t disk_generation) {
  using enum DiskGenerationCheckResult;
  pb::DiskStateReport& report = get_or_add_report(server_id);
  if (is_disk_generation_stale(report.disk_generation(), disk_generation)) return kStale;
  report.set_disk_generation(disk_generation);
  return get_durable_disk_generation(server_id) == disk_generation ? kDurable : kNotDurable;
}

ClaimList PeerDiskCheck::get_state() const {
  ClaimList state;
  for (const auto& [server_id, report] : reports_) *state.Add() = report;
  return state;
}

void PeerDiskCheck::handle_saved_state(const ClaimList& state) {
  for (const pb::DiskStateReport& report : state) {
    durable_disk_generations_[{report.server_id()}] = report.disk_generation();
  }
}

bool PeerDiskCheck::has_unsaved_disk_generation() const {
  return std::ranges::any_of(reports_, [this](const auto& entry) {
    return entry.second.disk_generation() != get_durable_disk_generation(entry.first);
  });
}

}  // namespace nyala
