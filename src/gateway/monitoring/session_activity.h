// What this gateway's sessions are doing. Requires C++ mode, a transaction and the superuser.
#pragma once

#include "protocol/console.pb.h"

#include <cstddef>
#include <string>

namespace nyala {

struct SessionLoad {
  size_t session_count = 0;
  size_t running_statement_count = 0;
  /// The sessions that run a statement, or are inside a transaction block.
  size_t busy_session_count = 0;
};
SessionLoad measure_session_load();

void add_open_scans(pb::ReportGatewayRequest& request);
/// Adds the oldest statements, up to a limit.
void add_running_statements(pb::ReportGatewayRequest& request);
/// Does nothing if the statement has ended. `statement_id` is pb::RunningStatement::id.
void cancel_local_statement(const std::string& statement_id);

}  // namespace nyala
