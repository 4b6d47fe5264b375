#pragma once

#include "common/feature.h"

namespace nyala {

/// pb::SqlRules::is_unpopulated_view, which an older gateway's REFRESH would not clear.
inline constexpr Feature kUnpopulatedViewFeature{.version = 7,
                                                 .name = "definitions of unpopulated views"};

}  // namespace nyala
