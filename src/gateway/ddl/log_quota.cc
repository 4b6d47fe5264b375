#include "gateway/ddl/log_quota.h"

#include "gateway/catalog/table_access_method.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_am_d.h>
#include <catalog/pg_database_d.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_proc.h>
#include <commands/defrem.h>
#include <commands/seclabel.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

/// About 10,000 ordinary statements.
constexpr uint64_t kQuotaBytes = 4 << 20;

/// `is_selected` runs in PostgreSQL mode.
template <class Row>
bool has_catalog_row(Oid catalog_id, const auto& is_selected) {
  bool is_found = false;
  scan_catalog(catalog_id, [&](HeapTuple tuple) {
    is_found = is_found || is_selected(*static_cast<const Row*>(GETSTRUCT(tuple)));
  });
  return is_found;
}

bool owns_permanent_object(Oid owner_id, Oid namespace_id) {
  return has_privs_of_role(GetUserId(), owner_id) && !isAnyTempNamespace(namespace_id);
}

bool can_create_in(Oid catalog_id, Oid object_id) {
  return object_aclcheck(catalog_id, object_id, GetUserId(), ACL_CREATE) == ACLCHECK_OK;
}

}  // namespace

bool has_log_quota() {
  const auto can_create_role_or_schema = [] {
    return has_createrole_privilege(GetUserId()) || can_create_in(DatabaseRelationId, MyDatabaseId);
  };
  const auto controls_schema = [](const FormData_pg_namespace& row) {
    return owns_permanent_object(row.nspowner, row.oid) ||
           (can_create_in(NamespaceRelationId, row.oid) && !isAnyTempNamespace(row.oid));
  };
  const auto owns_relation = [](const FormData_pg_class& row) {
    return owns_permanent_object(row.relowner, row.relnamespace);
  };
  const auto owns_function = [](const FormData_pg_proc& row) {
    return owns_permanent_object(row.proowner, row.pronamespace);
  };
  return !pg_call(can_create_role_or_schema) &&
         !has_catalog_row<FormData_pg_namespace>(NamespaceRelationId, controls_schema) &&
         !has_catalog_row<FormData_pg_class>(RelationRelationId, owns_relation) &&
         !has_catalog_row<FormData_pg_proc>(ProcedureRelationId, owns_function);
}

// Like the applied position, the byte count is a label of the access method.
void charge_log_quota(const LoggedStatement& statement) {
  const std::string provider = fmt::format("nyala quota {}", GetUserId());
  const ObjectAddress address = {AccessMethodRelationId,
                                 pg_call([] { return get_table_am_oid(kAccessMethodName, false); }),
                                 0};
  const char* old_label = pg_call([&] { return GetSecurityLabel(&address, provider.c_str()); });
  const uint64_t used_bytes = (old_label == nullptr ? 0 : std::stoull(old_label)) +
                              encode_statements({&statement, 1}).size();
  if (used_bytes > kQuotaBytes && !is_catalog_worker()) {
    throw SqlError{.sqlstate = ERRCODE_PROGRAM_LIMIT_EXCEEDED,
                   .message = fmt::format("the DDL of role \"{}\" would total {} bytes; the limit "
                                          "for a role that owns and creates no object is {}",
                                          statement.current_role, used_bytes, kQuotaBytes),
                   .hint = "An administrator can run the statement for the role."};
  }
  const std::string label = std::to_string(used_bytes);
  pg_call([&] {
    SetSecurityLabel(&address, provider.c_str(), label.c_str());
    CommandCounterIncrement();
  });
}

}  // namespace nyala
