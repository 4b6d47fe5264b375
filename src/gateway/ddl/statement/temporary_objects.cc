#include "gateway/ddl/statement/temporary_objects.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <csignal>

#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <access/genam.h>
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_shdepend.h>
#include <commands/tablecmds.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <utils/fmgroids.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Requires PostgreSQL mode.
int find_session_pid(Oid namespace_id) {
  if (checkTempNamespaceStatus(namespace_id) != TEMP_NAMESPACE_IN_USE) return 0;
  const PGPROC* process = ProcNumberGetProc(GetTempNamespaceProcNumber(namespace_id));
  return process == nullptr || process == MyProc ? 0 : process->pid;
}

/// True if a relation in a permanent schema has the same name. Requires PostgreSQL mode.
bool hides_relation(Oid relation_id) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_class_relname, BTEqualStrategyNumber, F_NAMEEQ,
              CStringGetDatum(get_rel_name(relation_id)));
  bool has_homonym = false;
  const auto visit_relation = [&](HeapTuple tuple) {
    has_homonym |= !isAnyTempNamespace(static_cast<Form_pg_class>(GETSTRUCT(tuple))->relnamespace);
  };
  cpp_call([&] {
    scan_catalog(RelationRelationId, visit_relation, nullptr, ClassNameNspIndexId, &key);
  });
  return has_homonym;
}

/// Returns the roles among `locks`, and the row and array types of the relations.
std::set<Oid> list_roles_and_types(const std::vector<LockInstanceData>& locks) {
  std::set<Oid> ids;
  for (const LockInstanceData& lock : locks) {
    if ((lock.holdMask & LOCKBIT_ON(AccessExclusiveLock)) == 0) continue;
    const LOCKTAG& tag = lock.locktag;
    if (tag.locktag_type == LOCKTAG_RELATION) {
      const Oid type_id = pg_call([&] { return get_rel_type_id(tag.locktag_field2); });
      ids.insert({type_id, pg_call([&] { return get_array_type(type_id); })});
    } else if (tag.locktag_field2 == AuthIdRelationId) {
      ids.insert(tag.locktag_field3);
    }
  }
  return ids;
}

/// Returns the runs of ASCII letters and digits in lower case, which quoting does not change.
std::set<std::string> list_words(std::string_view text) {
  std::string words = absl::AsciiStrToLower(text);
  std::ranges::replace_if(words, std::not_fn(absl::ascii_isalnum), ' ');
  return absl::StrSplit(words, ' ', absl::SkipEmpty());
}

}  // namespace

std::vector<TemporaryObject> list_temporary_objects() {
  std::vector<TemporaryObject> objects;
  for (const auto& row : read_catalog_rows<FormData_pg_depend>(DependRelationId)) {
    if (row.refclassid == NamespaceRelationId &&
        pg_call([&] { return isAnyTempNamespace(row.refobjid); })) {
      objects.push_back(
          {{row.classid, row.objid, 0}, pg_call([&] { return find_session_pid(row.refobjid); })});
    }
  }
  return objects;
}

void drop_temporary_objects(const std::vector<TemporaryObject>& objects) {
  pg_call([&] {
    ObjectAddresses* addresses = new_object_addresses();
    for (const TemporaryObject& object : objects) {
      add_exact_object_address(&object.address, addresses);
    }
    PushActiveSnapshot(GetTransactionSnapshot());
    performMultipleDeletions(addresses, DROP_CASCADE,
                             PERFORM_DELETION_INTERNAL | PERFORM_DELETION_QUIETLY);
    PopActiveSnapshot();
  });
}

int find_owning_session(Oid class_id, Oid object_id) {
  if (class_id == RelationRelationId) {
    const int pid = find_session_pid(get_rel_namespace(object_id));
    // A view has no rows, and each later use fails unless its name then finds another relation.
    const bool is_loss_visible =
        pid != 0 && get_rel_relkind(object_id) == RELKIND_VIEW && !hides_relation(object_id);
    return is_loss_visible ? 0 : pid;
  }
  // A default, constraint, policy, rule or trigger depends automatically on its relation.
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], Anum_pg_depend_classid, BTEqualStrategyNumber, F_OIDEQ, class_id);
  ScanKeyInit(&keys[1], Anum_pg_depend_objid, BTEqualStrategyNumber, F_OIDEQ, object_id);
  const Relation catalog = table_open(DependRelationId, AccessShareLock);
  const SysScanDesc scan =
      systable_beginscan(catalog, DependDependerIndexId, true, nullptr, 2, keys);
  int pid = 0;
  while (const HeapTuple tuple = systable_getnext(scan)) {
    const auto* row = static_cast<const FormData_pg_depend*>(GETSTRUCT(tuple));
    if (pid == 0 && row->deptype == DEPENDENCY_AUTO && row->refclassid == RelationRelationId)
      pid = find_session_pid(get_rel_namespace(row->refobjid));
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return pid;
}

void terminate_session(int pid) {
  pg_call([&] {
    ereport(LOG, errmsg("ending process %d, whose temporary objects block the DDL log", pid));
  });
  kill(pid, SIGTERM);
}

bool drop_orphaned_objects() {
  std::vector<TemporaryObject> objects = list_temporary_objects();
  std::erase_if(objects, [](const TemporaryObject& object) { return object.session_pid != 0; });
  drop_temporary_objects(objects);
  return !objects.empty();
}

// Objects of all catalogs get their OIDs from one counter.
std::set<int> find_dependent_sessions(const std::vector<TemporaryObject>& objects,
                                      const std::vector<LockInstanceData>& locks) {
  const std::set<Oid> referenced_ids = list_roles_and_types(locks);
  std::set<Oid> dependent_ids;
  const auto add_dependents = [&](const auto& rows) {
    for (const auto& row : rows) {
      if (referenced_ids.contains(row.refobjid)) dependent_ids.insert(row.objid);
    }
  };
  add_dependents(read_catalog_rows<FormData_pg_depend>(DependRelationId));
  add_dependents(read_catalog_rows<FormData_pg_shdepend>(SharedDependRelationId));
  std::set<int> pids;
  for (const TemporaryObject& object : objects) {
    if (object.session_pid != 0 && dependent_ids.contains(object.address.objectId)) {
      pids.insert(object.session_pid);
    }
  }
  return pids;
}

bool has_new_temporary_dependency(CommandId first_command_id) {
  const auto is_new_and_temporary = [&](HeapTuple tuple) {
    if (!is_written_since(tuple, first_command_id)) return false;
    const auto* row = static_cast<const FormData_pg_depend*>(GETSTRUCT(tuple));
    if (row->refclassid == NamespaceRelationId) return isAnyTempNamespace(row->refobjid);
    const ObjectAddress address = {row->refclassid, row->refobjid, 0};
    return is_objectclass_supported(row->refclassid) &&
           isAnyTempNamespace(get_object_namespace(&address));
  };
  pg_call([] {
    CommandCounterIncrement();
    InvalidateCatalogSnapshot();
  });
  return !read_catalog_rows<FormData_pg_depend>(DependRelationId, is_new_and_temporary).empty();
}

std::vector<Oid> find_named_temporary_relations(std::string_view text) {
  if (!OidIsValid(MyProc->tempNamespaceId)) return {};
  const std::set<std::string> words = list_words(text);
  std::vector<Oid> relation_ids;
  for (const auto& row : read_catalog_rows<FormData_pg_class>(RelationRelationId)) {
    if (row.relnamespace == MyProc->tempNamespaceId &&
        std::ranges::includes(words, list_words(NameStr(row.relname)))) {
      relation_ids.push_back(row.oid);
    }
  }
  return relation_ids;
}

void hide_relations(const std::vector<Oid>& relation_ids) {
  pg_call([&] {
    for (const Oid id : relation_ids) {
      RenameRelationInternal(id, psprintf("nyala_hidden_%u", id), true, false);
      CommandCounterIncrement();
    }
  });
}

}  // namespace nyala
