// Whether a tablet server can be stopped for maintenance.
#pragma once

#include "master/catalog/catalog.h"

namespace nyala {

/// Implements the errors of pb::SetServerModeRequest::requires_majority and approves_stop.
Result<void> check_remaining_majorities(const Catalog& catalog,
                                        const pb::SetServerModeRequest& request);

}  // namespace nyala
