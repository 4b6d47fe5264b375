// The results that a closed tablet knows without a log entry. The outcome of a logged command
// would be unknown if the tablet were deleted before that entry is applied.
#pragma once

#include "tablet/tablet_state.h"

namespace nyala {

/// True if the tablet is closed and has executed all its work, so that no row can change again.
bool has_final_rows(const StateSummary& summary);

/// Returns the rejection of an encoded write or of a step with operations, if the records show that
/// no earlier copy of it was applied. Requires has_final_rows.
std::optional<CommandResult> find_closed_rejection(const TabletState& state,
                                                   std::string_view payload);

}  // namespace nyala
