// Intercepts every statement other than SELECT, INSERT, UPDATE and DELETE.
#pragma once

namespace nyala {

void install_utility_hooks();

/// True inside a statement that the DDL log will have. Raises no error.
bool is_cluster_statement_running();

}  // namespace nyala
