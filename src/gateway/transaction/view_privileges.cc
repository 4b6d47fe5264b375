#include "gateway/transaction/view_privileges.h"

#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <access/reloptions.h>
#include <utils/acl.h>
#include <utils/syscache.h>
}

namespace nyala {
namespace {

bool has_changed_class_row(Oid relation_id) {
  const HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(relation_id));
  if (row == nullptr) return true;
  const bool is_changed = is_written_since(row, FirstCommandId);
  ReleaseSysCache(row);
  return is_changed;
}

}  // namespace

bool can_exclude_writers(Oid relation_id) {
  bool is_missing = false;
  const AclResult result = pg_class_aclcheck_ext(
      relation_id, GetUserId(), ACL_MAINTAIN | ACL_UPDATE | ACL_DELETE | ACL_TRUNCATE, &is_missing);
  return is_missing || result == ACLCHECK_OK ||
         object_ownercheck(RelationRelationId, relation_id, GetUserId());
}

bool lacks_write_privileges(HeapTuple view, TupleDesc descriptor, Oid base_id) {
  if (can_exclude_writers(base_id) || has_changed_class_row(base_id)) return false;
  const auto* options =
      reinterpret_cast<const ViewOptions*>(extractRelOptions(view, descriptor, nullptr));
  if (options != nullptr && options->security_invoker) return false;
  const Oid owner_id = static_cast<Form_pg_class>(GETSTRUCT(view))->relowner;
  return pg_class_aclcheck(base_id, owner_id, ACL_INSERT | ACL_UPDATE | ACL_DELETE) !=
             ACLCHECK_OK &&
         pg_attribute_aclcheck_all(base_id, owner_id, ACL_INSERT | ACL_UPDATE, ACLMASK_ANY) !=
             ACLCHECK_OK;
}

}  // namespace nyala
