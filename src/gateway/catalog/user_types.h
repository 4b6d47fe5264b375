// Reads enum types and domains from the local catalog.
#pragma once

#include <string>
#include <vector>

#include "gateway/postgres.h"

namespace nyala {

/// Returns the FormData_pg_depend rows that refer to an object. Requires PostgreSQL mode.
List* list_dependents(Oid class_id, Oid object_id);

struct DomainConstraint {
  Oid id = InvalidOid;
  const char* name = nullptr;
  bool is_validated = false;
  /// Null for NOT NULL.
  Node* condition = nullptr;
};

/// Returns the DomainConstraints of a domain and its base domains, by name. Unlike PostgreSQL's
/// type cache, it plans no condition, and so calls no user's function. Requires PostgreSQL mode.
List* list_domain_constraints(Oid type_id);
/// Returns true if `node` is a conversion to a domain, and `walker` returns true for one of its
/// conditions. Requires PostgreSQL mode.
bool walk_domain_checks(Node* node, bool (*walker)(Node*, void*));

/// Returns the value of an omitted attribute whose type is a domain: a NULL that is subject to its
/// constraints. Returns nullptr for any other attribute. Requires PostgreSQL mode.
Node* make_domain_null(const FormData_pg_attribute& attribute);

/// Returns the Nyala relations with a column of the type, or of an array or a domain that is built
/// on it. Requires PostgreSQL mode.
List* list_type_users(Oid type_id);

/// Returns statements about the type, in a form that does not depend on the gateway or the session.
/// A type of which all hold can store the same rows. Requires C++ mode and run_with_rule_settings.
std::vector<std::string> list_type_signatures(Oid type_id);

}  // namespace nyala
