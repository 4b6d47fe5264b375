#include "server/identity/start_check.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using enum StartAction;

/// One of two peers has accepted the claim.
StartEvidence make_evidence(RegistrationState registration) {
  return {.registration = registration,
          .has_waited_for_peers = true,
          .peer_count = 2,
          .acceptance_count = 1};
}

TEST(StartCheck, the_peers_precede_the_masters) {
  StartEvidence evidence = make_evidence(RegistrationState::kNotSent);
  EXPECT_EQ(choose_start_action(evidence), kRegister);
  evidence.has_waited_for_peers = false;
  EXPECT_EQ(choose_start_action(evidence), kWait);
}

TEST(StartCheck, the_masters_suffice_unless_a_peer_rejects_the_claim) {
  StartEvidence evidence = make_evidence(RegistrationState::kAccepted);
  evidence.acceptance_count = 0;
  evidence.needs_masters = evidence.is_disk_suspect = true;
  EXPECT_EQ(choose_start_action(evidence), kStart);
  evidence.is_rejected_by_peer = true;
  EXPECT_EQ(choose_start_action(evidence), kReplaceIdentity);
}

TEST(StartCheck, one_peer_suffices_after_the_registration_has_timed_out) {
  EXPECT_EQ(choose_start_action(make_evidence(RegistrationState::kPending)), kWait);
  StartEvidence evidence = make_evidence(RegistrationState::kTimedOut);
  EXPECT_EQ(choose_start_action(evidence), kStart);
  evidence.peer_count = evidence.acceptance_count = 0;
  EXPECT_EQ(choose_start_action(evidence), kWait);
}

TEST(StartCheck, a_suspect_disk_needs_every_peer_and_a_fenced_server_the_masters) {
  StartEvidence evidence = make_evidence(RegistrationState::kTimedOut);
  evidence.is_disk_suspect = true;
  EXPECT_EQ(choose_start_action(evidence), kWait);
  evidence.acceptance_count = evidence.peer_count;
  EXPECT_EQ(choose_start_action(evidence), kStart);
  evidence.needs_masters = true;
  EXPECT_EQ(choose_start_action(evidence), kWait);
}

}  // namespace
}  // namespace nyala
