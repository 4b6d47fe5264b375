// An earlier version may have skipped a statement that succeeds now. Its function or view then has
// a name that a later statement of the DDL log found free. Requires C++ mode, in the catalog
// worker.
#pragma once

#include <optional>
#include <string>

#include "gateway/postgres.h"

extern "C" {
#include <catalog/objectaddress.h>
}

namespace nyala {

/// Returns the function or view with the name and parameters that `statement` gives to an object.
std::optional<ObjectAddress> find_conflicting_object(Node* statement);

bool has_or_replace(Node* statement);
/// True for the errors of an OR REPLACE that would change the owner, result type or columns.
bool is_replacement_error(int sqlstate);

/// Returns the kind and name of a result of find_conflicting_object, as they follow ALTER.
std::string get_object_sql(const ObjectAddress& object);
/// Drops a result of find_conflicting_object, or renames it if other objects depend on it.
void remove_conflicting_object(const ObjectAddress& object);

}  // namespace nyala
