#include "gateway/ddl/replay/dropped_roles.h"

#include "common/bytes.h"
#include "gateway/ddl/statement/statement_text.h"
#include "gateway/ddl/statement/temporary_objects.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/pg_auth_members.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

// DROP OWNED would delete tables, and REASSIGN OWNED would raise the privileges of functions.
void disable_role(const std::string& name, const std::string& new_name) {
  const Oid role_id = pg_call([&] { return get_role_oid(name.c_str(), false); });
  for (const auto& row : read_catalog_rows<FormData_pg_auth_members>(AuthMemRelationId)) {
    if (row.roleid != role_id && row.member != role_id) continue;
    const ObjectAddress membership = {AuthMemRelationId, row.oid, 0};
    pg_call([&] { performDeletion(&membership, DROP_CASCADE, PERFORM_DELETION_INTERNAL); });
  }
  execute_sql(fmt::format(
      "ALTER ROLE {0} NOLOGIN NOSUPERUSER NOCREATEROLE NOCREATEDB NOREPLICATION NOBYPASSRLS "
      "PASSWORD NULL; ALTER ROLE {0} RENAME TO {1}",
      quote_sql_identifier(name), new_name));
}

}  // namespace

void remove_dropped_roles(const LoggedStatement& statement) {
  Node* tree = parse_single_statement(statement.text, {});
  if (tree == nullptr || !IsA(tree, DropRoleStmt)) return;
  drop_orphaned_objects();
  foreach_node(RoleSpec, role, castNode(DropRoleStmt, tree)->roles) {
    if (role->rolename == nullptr) continue;
    const std::string name = role->rolename;
    const std::string new_name =
        fmt::format("dropped_role_{:016x}", hash_bytes(name, statement.statement_id));
    if (try_definition(fmt::format("role \"{}\" is disabled and renamed to {}", name, new_name),
                       [&] { execute_sql("DROP ROLE IF EXISTS " + quote_sql_identifier(name)); })) {
      continue;
    }
    try_definition(fmt::format("role \"{}\" could not be disabled", name),
                   [&] { disable_role(name, new_name); });
  }
}

}  // namespace nyala
