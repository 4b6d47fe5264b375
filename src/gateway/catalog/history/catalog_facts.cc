#include "gateway/catalog/history/catalog_facts.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <tuple>

#include "common/bytes.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/pg_auth_members.h>
#include <catalog/pg_authid.h>
#include <catalog/pg_db_role_setting_d.h>
#include <catalog/pg_enum.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_policy.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_rewrite.h>
#include <utils/array.h>
#include <utils/fmgroids.h>
#include <utils/snapmgr.h>
}

namespace nyala {

struct InvalidatedRelations {
  absl::flat_hash_set<Oid> ids;
};

namespace {

/// Which differences between the old and the new values of a fact count as a change.
enum class Trigger : uint8_t { kAny, kAddedValue, kRemovedValue };

/// By fact and hash of its value, the number of added rows minus that of removed rows.
using ValueCounts = absl::flat_hash_map<std::tuple<FactId, uint64_t, Trigger>, int>;

uint64_t hash_integer(uint64_t value, uint64_t seed) {
  return hash_bytes({reinterpret_cast<const char*>(&value), sizeof value}, seed);
}

/// A row of a system catalog that the transaction has added or removed.
struct ChangedRow {
  template <class Fields>
  const Fields& get_fields() const {
    return *static_cast<const Fields*>(GETSTRUCT(tuple));
  }

  uint64_t hash_column(AttrNumber number, uint64_t seed) const {
    bool is_null = false;
    const Datum value = heap_getattr(tuple, number, descriptor, &is_null);
    const Form_pg_attribute column = TupleDescAttr(descriptor, number - 1);
    seed = hash_integer(number, seed);
    if (is_null) return seed;
    if (column->attbyval) return hash_integer(value, seed);
    if (column->attlen > 0)
      return hash_bytes({DatumGetPointer(value), static_cast<size_t>(column->attlen)}, seed);
    varlena* bytes = pg_call([&] { return PG_DETOAST_DATUM(value); });
    return hash_bytes({VARDATA(bytes), VARSIZE(bytes) - VARHDRSZ}, seed);
  }

  void add_value(const Fact& fact, uint64_t value_hash, Trigger trigger = Trigger::kAny) const {
    counts[{fact.get_id(), value_hash, trigger}] += is_added ? 1 : -1;
  }

  /// The value of the fact consists of `columns`.
  void add_fact(const Fact& fact, std::initializer_list<AttrNumber> columns,
                Trigger trigger = Trigger::kAny) const {
    uint64_t value_hash = tuple->t_tableOid;
    for (const AttrNumber number : columns) value_hash = hash_column(number, value_hash);
    add_value(fact, value_hash, trigger);
  }

  void add_name(Oid parent_id, const NameData& name, AttrNumber id_column) const {
    add_fact({.kind = FactKind::kName,
              .object = {tuple->t_tableOid, parent_id, 0},
              .name = NameStr(name)},
             {id_column}, Trigger::kRemovedValue);
  }

  void add_grants(ObjectAddress object, AttrNumber acl_column, ObjectType type,
                  Oid owner_id) const {
    bool is_null = false;
    const Datum acl = heap_getattr(tuple, acl_column, descriptor, &is_null);
    for (const AclItem& item : read_acl_items(acl, is_null, type, owner_id)) {
      for (AclMode remaining = ACLITEM_GET_PRIVS(item); remaining != 0; remaining &= remaining - 1)
        add_fact({FactKind::kGrant, object, item.ai_grantee, remaining & -remaining}, {});
    }
  }

  HeapTuple tuple;
  TupleDesc descriptor;
  bool is_added;
  ValueCounts& counts;
};

void add_relation_facts(const ChangedRow& row) {
  const auto& fields = row.get_fields<FormData_pg_class>();
  const ObjectAddress relation{RelationRelationId, fields.oid, 0};
  row.add_fact({FactKind::kDefinition, relation}, {});
  row.add_fact({FactKind::kRelationName, relation},
               {Anum_pg_class_relname, Anum_pg_class_relnamespace});
  for (const Oid schema_id : {fields.relnamespace, InvalidOid}) {
    row.add_fact({FactKind::kSchemaMembership, relation, schema_id}, {Anum_pg_class_relnamespace},
                 Trigger::kRemovedValue);
  }
  if (fields.relkind == RELKIND_VIEW) {
    row.add_fact({FactKind::kDefinition, relation},
                 {Anum_pg_class_relowner, Anum_pg_class_reloptions});
    row.add_fact(kAllBodyDependencies,
                 {Anum_pg_class_oid, Anum_pg_class_relname, Anum_pg_class_relnamespace,
                  Anum_pg_class_relowner, Anum_pg_class_reloptions},
                 Trigger::kRemovedValue);
  }
  if (fields.relrowsecurity) {
    row.add_fact(kAllBodyDependencies,
                 {Anum_pg_class_oid, Anum_pg_class_relowner, Anum_pg_class_relforcerowsecurity});
  }
  row.add_name(fields.relnamespace, fields.relname, Anum_pg_class_oid);
  row.add_grants(relation, Anum_pg_class_relacl, OBJECT_TABLE, fields.relowner);
  row.add_fact({FactKind::kRowSecurity, relation}, {Anum_pg_class_relrowsecurity});
  row.add_fact({FactKind::kOwner, relation},
               {Anum_pg_class_relowner, Anum_pg_class_relforcerowsecurity});
}

void add_column_facts(const ChangedRow& row) {
  const auto& fields = row.get_fields<FormData_pg_attribute>();
  if (fields.attisdropped) return;
  const ObjectAddress column{RelationRelationId, fields.attrelid, fields.attnum};
  row.add_grants(column, Anum_pg_attribute_attacl, OBJECT_COLUMN, InvalidOid);
  if (fields.attnum < 0) return;
  row.add_fact({FactKind::kDefinition, column},
               {Anum_pg_attribute_attname, Anum_pg_attribute_atttypid, Anum_pg_attribute_atttypmod,
                Anum_pg_attribute_attcollation});
  // The planner assumes that all rows satisfy NOT NULL.
  if (fields.attnotnull) row.add_fact({FactKind::kDefinition, column}, {}, Trigger::kAddedValue);
  row.add_name(fields.attrelid, fields.attname, Anum_pg_attribute_attnum);
  row.add_fact({FactKind::kColumnNames, {RelationRelationId, fields.attrelid, 0}},
               {Anum_pg_attribute_attname, Anum_pg_attribute_attnum}, Trigger::kRemovedValue);
}

void add_view_facts(const ChangedRow& row) {
  const ObjectAddress view{RelationRelationId, row.get_fields<FormData_pg_rewrite>().ev_class, 0};
  row.add_fact({FactKind::kDefinition, view}, {Anum_pg_rewrite_ev_action});
  row.add_fact(kAllBodyDependencies, {Anum_pg_rewrite_ev_class, Anum_pg_rewrite_ev_action},
               Trigger::kRemovedValue);
}

void add_policy_facts(const ChangedRow& row) {
  const ObjectAddress table{RelationRelationId, row.get_fields<FormData_pg_policy>().polrelid, 0};
  row.add_fact(kAllBodyDependencies,
               {Anum_pg_policy_polrelid, Anum_pg_policy_polroles, Anum_pg_policy_polcmd,
                Anum_pg_policy_polpermissive, Anum_pg_policy_polqual});
  ArrayType* roles = pg_call([&] {
    bool is_null = false;
    return DatumGetArrayTypeP(
        heap_getattr(row.tuple, Anum_pg_policy_polroles, row.descriptor, &is_null));
  });
  for (const Oid role_id :
       std::span(reinterpret_cast<const Oid*>(ARR_DATA_PTR(roles)), ARR_DIMS(roles)[0])) {
    row.add_fact({FactKind::kPolicies, table, role_id},
                 {Anum_pg_policy_polcmd, Anum_pg_policy_polpermissive, Anum_pg_policy_polqual});
  }
}

/// Returns strings of the form name=value. Requires PostgreSQL mode.
List* list_function_settings(const ChangedRow& row) {
  bool is_null = false;
  const Datum array = heap_getattr(row.tuple, Anum_pg_proc_proconfig, row.descriptor, &is_null);
  if (is_null) return NIL;
  Datum* elements = nullptr;
  int element_count = 0;
  deconstruct_array_builtin(DatumGetArrayTypeP(array), TEXTOID, &elements, nullptr, &element_count);
  List* settings = NIL;
  for (const Datum element : std::span(elements, element_count))
    settings = lappend(settings, TextDatumGetCString(element));
  return settings;
}

void add_function_facts(const ChangedRow& row) {
  const auto& fields = row.get_fields<FormData_pg_proc>();
  const ObjectAddress function{ProcedureRelationId, fields.oid, 0};
  for (const Fact& fact : {Fact{FactKind::kDefinition, function}, kAllBodyDependencies}) {
    row.add_fact(fact, {Anum_pg_proc_oid, Anum_pg_proc_proname, Anum_pg_proc_pronamespace,
                        Anum_pg_proc_prolang, Anum_pg_proc_provariadic, Anum_pg_proc_proisstrict,
                        Anum_pg_proc_proargnames, Anum_pg_proc_proargdefaults, Anum_pg_proc_prosrc,
                        Anum_pg_proc_prosqlbody});
    foreach_ptr(char, setting, pg_call([&] { return list_function_settings(row); })) {
      // The function's queries are checked at the timestamp that it chooses.
      if (!std::string_view(setting).starts_with(kSnapshotTimestampSetting))
        row.add_value(fact, hash_bytes(setting, fields.oid));
    }
    if (fields.prosecdef) row.add_fact(fact, {Anum_pg_proc_oid, Anum_pg_proc_proowner});
  }
  row.add_name(fields.pronamespace, fields.proname, Anum_pg_proc_oid);
  row.add_grants(function, Anum_pg_proc_proacl, OBJECT_FUNCTION, fields.proowner);
}

void add_enum_facts(const ChangedRow& row) {
  const ObjectAddress type{TypeRelationId, row.get_fields<FormData_pg_enum>().enumtypid, 0};
  for (const Fact& fact : {Fact{FactKind::kDefinition, type}, kAllTypeNames})
    row.add_fact(fact, {Anum_pg_enum_oid, Anum_pg_enum_enumlabel}, Trigger::kRemovedValue);
  row.add_fact(kAllEnumValues, {Anum_pg_enum_oid}, Trigger::kAddedValue);
}

void add_type_facts(const ChangedRow& row) {
  const auto& fields = row.get_fields<FormData_pg_type>();
  if (fields.typtype != TYPTYPE_ENUM && fields.typtype != TYPTYPE_DOMAIN) return;
  row.add_name(fields.typnamespace, fields.typname, Anum_pg_type_oid);
  row.add_fact(kAllTypeNames, {Anum_pg_type_oid, Anum_pg_type_typname, Anum_pg_type_typnamespace},
               Trigger::kRemovedValue);
}

void add_schema_facts(const ChangedRow& row) {
  const auto& fields = row.get_fields<FormData_pg_namespace>();
  const ObjectAddress schema{NamespaceRelationId, fields.oid, 0};
  row.add_fact({FactKind::kDefinition, schema}, {Anum_pg_namespace_nspname});
  row.add_fact(kAllSchemas, {Anum_pg_namespace_oid}, Trigger::kRemovedValue);
  row.add_name(InvalidOid, fields.nspname, Anum_pg_namespace_oid);
  row.add_grants(schema, Anum_pg_namespace_nspacl, OBJECT_SCHEMA, fields.nspowner);
}

void add_role_facts(const ChangedRow& row) {
  const ObjectAddress role{AuthIdRelationId, row.get_fields<FormData_pg_authid>().oid, 0};
  row.add_fact({FactKind::kDefinition, role}, {Anum_pg_authid_rolname});
  row.add_fact(kAllRoleNames, {Anum_pg_authid_oid, Anum_pg_authid_rolname});
  row.add_fact({FactKind::kRoleAttributes, role},
               {Anum_pg_authid_rolsuper, Anum_pg_authid_rolbypassrls});
}

void add_membership_facts(const ChangedRow& row) {
  const auto& fields = row.get_fields<FormData_pg_auth_members>();
  for (const Oid role_id : {fields.roleid, InvalidOid}) {
    row.add_fact({FactKind::kMembership, {AuthIdRelationId, fields.member, 0}, role_id},
                 {Anum_pg_auth_members_roleid, Anum_pg_auth_members_inherit_option,
                  Anum_pg_auth_members_set_option, Anum_pg_auth_members_admin_option});
  }
}

/// For a catalog that matters only to the queries that scan it, as the view pg_roles does.
void add_no_facts(const ChangedRow&) {}

constexpr std::pair<Oid, void (*)(const ChangedRow&)> kCatalogs[] = {
    {RelationRelationId, add_relation_facts},  {AttributeRelationId, add_column_facts},
    {RewriteRelationId, add_view_facts},       {PolicyRelationId, add_policy_facts},
    {ProcedureRelationId, add_function_facts}, {EnumRelationId, add_enum_facts},
    {NamespaceRelationId, add_schema_facts},   {AuthIdRelationId, add_role_facts},
    {AuthMemRelationId, add_membership_facts}, {TypeRelationId, add_type_facts},
    {DbRoleSettingRelationId, add_no_facts}};

// A subtransaction that was rolled back does not count as current.
bool is_added_row(HeapTuple tuple) {
  return TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(tuple->t_data));
}

bool is_removed_row(HeapTuple tuple) {
  const uint16 flags = tuple->t_data->t_infomask;
  return (flags & HEAP_XMAX_INVALID) == 0 && !HEAP_XMAX_IS_LOCKED_ONLY(flags) &&
         TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetUpdateXid(tuple->t_data));
}

std::vector<HeapTuple> list_changed_rows(Oid catalog_id) {
  std::vector<HeapTuple> tuples;
  const auto add_changed_row = [&](HeapTuple tuple) {
    if (is_added_row(tuple) != is_removed_row(tuple)) tuples.push_back(heap_copytuple(tuple));
  };
  if (catalog_id != AttributeRelationId) {
    scan_catalog(catalog_id, add_changed_row, SnapshotAny);
    return tuples;
  }
  // This catalog is by far the largest. A scan can process invalidations, which change the set.
  for (const Oid relation_id :
       auto(get_transaction_context().invalidated_relations.get_state().ids)) {
    ScanKeyData key;
    pg_call([&] {
      ScanKeyInit(&key, Anum_pg_attribute_attrelid, BTEqualStrategyNumber, F_OIDEQ,
                  ObjectIdGetDatum(relation_id));
    });
    scan_catalog(catalog_id, add_changed_row, SnapshotAny, AttributeRelidNumIndexId, &key);
  }
  return tuples;
}

}  // namespace

FactId Fact::get_id() const {
  const uint64_t fields[] = {std::to_underlying(kind),
                             object.classId,
                             object.objectId,
                             static_cast<uint64_t>(object.objectSubId),
                             role_id,
                             privilege};
  return hash_bytes(name, hash_bytes({reinterpret_cast<const char*>(fields), sizeof fields}));
}

Fact get_catalog_fact(Oid catalog_id) {
  if (!std::ranges::contains(std::views::keys(kCatalogs), catalog_id)) return kAllCatalogs;
  return {FactKind::kCatalogRows, {RelationRelationId, catalog_id, 0}};
}

void record_invalidated_relation(Oid relation_id) {
  cpp_call(
      [&] { get_transaction_context().invalidated_relations.get_state().ids.insert(relation_id); });
}

std::vector<AclItem> read_acl_items(Datum acl, bool is_null, ObjectType type, Oid owner_id) {
  Acl* items = pg_call([&] { return is_null ? acldefault(type, owner_id) : DatumGetAclP(acl); });
  if (ARR_NDIM(items) == 0) return {};
  return {ACL_DAT(items), ACL_DAT(items) + ACL_NUM(items)};
}

std::vector<FactId> list_changed_facts() {
  ValueCounts counts;
  std::vector<FactId> ids{kAllCatalogs.get_id()};
  // TOAST values can be read only under a snapshot.
  pg_call([] { PushActiveSnapshot(GetCatalogSnapshot(RelationRelationId)); });
  for (const auto& [catalog_id, add_facts] : kCatalogs) {
    const OpenRelation catalog(catalog_id, AccessShareLock);
    const std::vector<HeapTuple> tuples = list_changed_rows(catalog_id);
    if (!tuples.empty()) ids.push_back(get_catalog_fact(catalog_id).get_id());
    for (const HeapTuple tuple : tuples)
      add_facts({tuple, RelationGetDescr(catalog.get_relation()), is_added_row(tuple), counts});
  }
  pg_call([] { PopActiveSnapshot(); });
  for (const auto& [key, count] : counts) {
    const auto& [id, value_hash, trigger] = key;
    if (count != 0 && trigger != (count > 0 ? Trigger::kRemovedValue : Trigger::kAddedValue))
      ids.push_back(id);
  }
  return ids;
}

}  // namespace nyala
