// Keeps the catalog independent of the C library's locales, which differ between the gateways'
// machines. Requires C++ mode, and a transaction unless stated.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Throws if `statement` names an unknown collation, or one of the C library's that initdb
/// imported.
void check_collations(const Node* statement);

/// Throws if a command since `first_command_id` has stored a constant that lc_monetary has parsed.
void check_money_constants(CommandId first_command_id);

/// For the replay of an earlier version's statement: defines the collations that it names and this
/// machine lacks. Its objects then exist, and a query that needs the locale fails.
void create_missing_collations(const Node* statement);

/// Lets this process set and store locale settings that the machine lacks. Needs no transaction.
void accept_missing_locales();

}  // namespace nyala
