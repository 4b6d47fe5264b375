#pragma once

#include "master/catalog/catalog.h"
#include "protocol/heartbeat.pb.h"

namespace nyala {

/// Fills pb::HeartbeatResponse::table_names.
void add_table_names(const Catalog& catalog, const pb::HeartbeatRequest& request,
                     pb::HeartbeatResponse& response);

}  // namespace nyala
