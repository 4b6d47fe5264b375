// Before version 0.5.0, only the DDL log had row security, and only admins can read that.
#pragma once

#include <deque>

#include "protocol/catalog_change.pb.h"

namespace nyala {

/// True if a statement may have enabled or forced row security, and no definition has ever recorded
/// either flag. The first gateway that starts after an upgrade records them for all tables.
bool may_lack_row_security(const std::deque<pb::DdlEntry>& ddl_log);

}  // namespace nyala
