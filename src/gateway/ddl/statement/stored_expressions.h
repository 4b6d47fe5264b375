// The expressions that DDL has just stored in the system catalogs. Requires C++ mode.
#pragma once

#include <string>
#include <vector>

#include "gateway/postgres.h"

namespace nyala {

/// Returns the serialized Const nodes, sorted, of the views, defaults, checks, policies and
/// functions that this transaction has written since `first_command_id`.
std::vector<std::string> list_stored_constants(CommandId first_command_id);

}  // namespace nyala
