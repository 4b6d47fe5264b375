#include "protocol/table_metadata.pb.h"

#include "gateway/ddl/table/table_objects.h"

#include <map>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/version_column.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/partition_definition.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/retention/retention_policy.h"
#include "protocol/master_client.h"

extern "C" {
#include <catalog/pg_constraint.h>
}

namespace nyala {
namespace {

/// By the name of the table.
using ObjectsByTable = std::map<std::string, pb::TableObjects>;

void add_partition(const FormData_pg_class& view, ObjectsByTable& tables) {
  const Oid table_id = pg_call([&] { return find_partition_parent(view.oid); });
  if (!OidIsValid(table_id)) return;
  pb::TableObjects::Partition& partition = *tables[get_table_name(table_id)].add_partitions();
  partition.set_schema_name(pg_call([&] { return get_namespace_name(view.relnamespace); }));
  partition.set_name(NameStr(view.relname));
  partition.set_bounds(read_partition_bounds(view.oid));
}

void add_version_column(Oid table_id, ObjectsByTable& tables) {
  const char* name = pg_call([&] { return find_version_column_name(table_id); });
  if (name == nullptr) return;
  pb::TableObjects& table = tables[get_table_name(table_id)];
  table.set_version_column_name(name);
  table.set_tombstone_retention_ms(read_table_options(table_id).tombstone_retention_ms);
}

void add_foreign_key(const FormData_pg_constraint& constraint, ObjectsByTable& tables) {
  pb::TableObjects::ForeignKey& key =
      *tables[get_table_name(constraint.conrelid)].add_foreign_keys();
  key.set_name(NameStr(constraint.conname));
  key.set_referenced_table_name(get_table_name(constraint.confrelid));
  run_with_rule_settings([&] {
    key.set_definition(pg_call([&] {
      return TextDatumGetCString(
          DirectFunctionCall1(pg_get_constraintdef, ObjectIdGetDatum(constraint.oid)));
    }));
  });
}

}  // namespace

void add_table_objects(pb::SqlObjectNames& objects) {
  ObjectsByTable tables;
  std::set<Oid> keyed_table_ids;
  for (const auto& constraint : read_catalog_rows<FormData_pg_constraint>(ConstraintRelationId)) {
    if (constraint.contype == CONSTRAINT_PRIMARY) keyed_table_ids.insert(constraint.conrelid);
    if (constraint.contype == CONSTRAINT_FOREIGN &&
        pg_call([&] { return is_nyala_relation(constraint.conrelid); })) {
      add_foreign_key(constraint, tables);
    }
  }
  for (const auto& relation : read_catalog_rows<FormData_pg_class>(RelationRelationId)) {
    if (relation.oid < FirstNormalObjectId || relation.relpersistence == RELPERSISTENCE_TEMP)
      continue;
    if (relation.relkind == RELKIND_VIEW) add_partition(relation, tables);
    if (relation.relkind == RELKIND_MATVIEW && !relation.relispopulated)
      tables[get_table_name(relation.oid)].set_is_unpopulated_view(true);
    if (relation.relkind == RELKIND_RELATION && !keyed_table_ids.contains(relation.oid))
      add_version_column(relation.oid, tables);
    if (relation.relkind != RELKIND_RELATION) continue;
    if (std::string options = format_retention_options(relation.oid); !options.empty())
      tables[get_table_name(relation.oid)].set_retention_options(std::move(options));
  }
  for (auto& [name, table] : tables) {
    table.set_table_name(name);
    std::ranges::sort(*table.mutable_foreign_keys(), {}, &pb::TableObjects::ForeignKey::name);
    std::ranges::sort(*table.mutable_partitions(), {}, [](const auto& partition) {
      return std::tie(partition.schema_name(), partition.name());
    });
    *objects.add_table_objects() = std::move(table);
  }
}

}  // namespace nyala
