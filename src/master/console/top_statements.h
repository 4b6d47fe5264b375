// The costliest statements of an interval, from the query history of all masters.
#pragma once

#include "protocol/console.pb.h"
#include "protocol/master_client.h"
#include "server/monitoring/history_rows.h"

namespace nyala {

/// Sums by shape, role and group, and returns the first 20 by each of the console's orders. The
/// executor merges the pages. The references must outlive the environment's tasks.
void fetch_top_statements(Environment& environment, MasterClient& masters, HistoryRange range,
                          MasterClient::Callback<pb::TopStatements> on_result);

}  // namespace nyala
