// The values of MarkAction that neither add a mark nor belong to a write.
#pragma once

#include "common/data/row_operation.h"

namespace nyala {

/// The check of a write that is still uncommitted, whose kind is in MarkRequest::intent. With
/// can_wait it changes no priority, and gives kNotApplied during a conflicting mark's initial one.
/// Only operations have this value, and no saved mark or summary.
inline constexpr MarkAction kProbeAction{7};
static_assert(kProbeAction > get_last_value(MarkAction{}));

constexpr bool is_release(MarkAction action) {
  return action == MarkAction::kRelease || action == MarkAction::kRemove;
}

}  // namespace nyala
