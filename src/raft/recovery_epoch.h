// A forced recovery starts a new history of a group, whose log indexes overlap those of the
// abandoned one. The recovery epoch of a term tells the two apart.
#pragma once

#include <cstdint>

#include "common/ids.h"

namespace nyala {

/// RaftGroup::force_single_voter adds this to the term.
inline constexpr uint64_t kRecoveryTermGap = 1'000'000;

/// A tablet that is restarted in this epoch splits at that entry, and so never serves again. Its
/// server creates the halves that the masters request.
inline constexpr uint64_t kParentRecoveryEpoch = 1'000'000'000;

constexpr uint64_t get_recovery_epoch(Term term) { return term.value / kRecoveryTermGap; }

}  // namespace nyala
