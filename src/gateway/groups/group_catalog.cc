#include "client/master_call.h"

#include "gateway/groups/group_catalog.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/pg_auth_members.h>
#include <catalog/pg_authid.h>
#include <catalog/pg_db_role_setting.h>
#include <utils/acl.h>
#include <utils/array.h>
#include <utils/fmgroids.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

constexpr std::string_view kSettingPrefix = "nyala.group_";
/// A smaller limit would fail the tasks of distributed queries on their first input.
constexpr int kMinMemoryKibibytes = 16 << 10;

struct GroupSetting {
  const char* name;
  const char* description;
  int GroupDefinition::* field;
  int min_value;
  int max_value;
  int unit;
};

constexpr std::array<GroupSetting, 4> kSettings = {{
    {"nyala.group_cpu_weight", "The share of busy tablet servers that the role's members get.",
     &GroupDefinition::cpu_weight, 1, 10'000, 0},
    {"nyala.group_concurrency", "The transactions that the role's members run at a time, or 0.",
     &GroupDefinition::concurrency, 0, 10'000, 0},
    {"nyala.group_memory", "The memory of one operation of the role's members, or 0.",
     &GroupDefinition::memory_kibibytes, 0, INT_MAX, GUC_UNIT_KB},
    {"nyala.group_timeout", "The longest statement of the role's members, or 0.",
     &GroupDefinition::timeout_ms, 0, INT_MAX, GUC_UNIT_MS},
}};

/// PostgreSQL writes it when a group's own role logs in. Nothing reads it.
GroupDefinition session_values;

bool check_setting(int* /*value*/, void** /*extra*/, GucSource source) {
  if (source == PGC_S_DEFAULT || source == PGC_S_TEST || source == PGC_S_USER) return true;
  GUC_check_errdetail("Only ALTER ROLE ... SET defines a resource group.");
  return false;
}

bool check_memory_setting(int* value, void** extra, GucSource source) {
  if (*value == 0 || *value >= kMinMemoryKibibytes) return check_setting(value, extra, source);
  GUC_check_errdetail("The minimum is %dMB.", kMinMemoryKibibytes >> 10);
  return false;
}

/// `assignment` is NAME=VALUE.
void apply_assignment(const std::string& assignment, GroupDefinition& group) {
  const size_t name_length = assignment.find('=');
  for (const GroupSetting& setting : kSettings) {
    if (assignment.substr(0, name_length) == setting.name)
      parse_int(&assignment[name_length + 1], &(group.*setting.field), setting.unit, nullptr);
  }
}

void scan_by_oid(Oid catalog_id, Oid index_id, AttrNumber attribute, Oid value, const auto& visit) {
  ScanKeyData key;
  pg_call([&] {
    ScanKeyInit(&key, attribute, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(value));
  });
  scan_catalog(catalog_id, visit, nullptr, index_id, &key);
}

/// Returns the NAME=VALUE texts of ALTER ROLE ... SET.
std::multimap<Oid, std::string> read_role_settings() {
  std::multimap<Oid, std::string> assignments;
  const Relation catalog =
      pg_call([] { return table_open(DbRoleSettingRelationId, AccessShareLock); });
  scan_catalog(DbRoleSettingRelationId, [&](HeapTuple tuple) {
    const auto& row = *static_cast<Form_pg_db_role_setting>(GETSTRUCT(tuple));
    bool is_null = false;
    const Datum array =
        heap_getattr(tuple, Anum_pg_db_role_setting_setconfig, RelationGetDescr(catalog), &is_null);
    if (is_null || OidIsValid(row.setdatabase) || !OidIsValid(row.setrole)) return;
    Datum* texts = nullptr;
    int count = 0;
    deconstruct_array_builtin(DatumGetArrayTypeP(array), TEXTOID, &texts, nullptr, &count);
    for (const Datum element : std::span(texts, count))
      assignments.emplace(row.setrole, TextDatumGetCString(element));
  });
  pg_call([&] { table_close(catalog, AccessShareLock); });
  return assignments;
}

void check_definition(const AlterRoleSetStmt* statement) {
  if (statement == nullptr || statement->role == nullptr || statement->database != nullptr) {
    throw_unsupported("the settings of a resource group need a role, and no database",
                      "Use ALTER ROLE name SET, and grant that role to the group's members.");
  }
  MasterClient& masters = get_backend_client().get_async_client().get_master_client();
  get_or_throw(masters.get_version_gate().check_feature(kResourceGroupFeature));
  const Oid role_id = pg_call([&] { return get_rolespec_oid(statement->role, false); });
  const std::vector<GroupDefinition> groups = read_resource_groups();
  if (groups.size() >= kMaxResourceGroupCount &&
      !std::ranges::contains(groups, role_id, &GroupDefinition::role_id)) {
    throw SqlError{
        .sqlstate = ERRCODE_PROGRAM_LIMIT_EXCEEDED,
        .message = fmt::format("a cluster has at most {} resource groups", kMaxResourceGroupCount)};
  }
}

}  // namespace

void define_group_settings() {
  for (const GroupSetting& setting : kSettings) {
    int& value = session_values.*setting.field;
    DefineCustomIntVariable(
        setting.name, setting.description, nullptr, &value, value, setting.min_value,
        setting.max_value, PGC_SUSET, setting.unit | GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE,
        setting.unit == GUC_UNIT_KB ? check_memory_setting : check_setting, nullptr, nullptr);
  }
}

void check_group_statement(const UtilityCall& call) {
  Node* const statement = call.get_statement();
  const auto* role_statement =
      IsA(statement, AlterRoleSetStmt) ? castNode(AlterRoleSetStmt, statement) : nullptr;
  if (role_statement == nullptr && !IsA(statement, AlterDatabaseSetStmt)) return;
  const VariableSetStmt* assignment = role_statement != nullptr
                                          ? role_statement->setstmt
                                          : castNode(AlterDatabaseSetStmt, statement)->setstmt;
  if (is_catalog_worker() ||
      (assignment->kind != VAR_SET_VALUE && assignment->kind != VAR_SET_CURRENT) ||
      !absl::StartsWithIgnoreCase(assignment->name, kSettingPrefix)) {
    return;
  }
  cpp_call([&] { check_definition(role_statement); });
}

std::vector<GroupDefinition> read_resource_groups() {
  // A commit is visible before its invalidations arrive, so this uses no cache.
  pg_call(InvalidateCatalogSnapshot);
  std::map<Oid, GroupDefinition> groups_by_role;
  for (const auto& [role_id, assignment] : read_role_settings()) {
    if (assignment.starts_with(kSettingPrefix))
      apply_assignment(assignment, groups_by_role[role_id]);
  }
  std::vector<GroupDefinition> groups;
  for (auto& [role_id, group] : groups_by_role) {
    scan_by_oid(AuthIdRelationId, AuthIdOidIndexId, Anum_pg_authid_oid, role_id,
                [&](HeapTuple tuple) {
                  group.name = NameStr(static_cast<Form_pg_authid>(GETSTRUCT(tuple))->rolname);
                });
    group.role_id = role_id;
    group.id = get_resource_group_id(group.name);
    groups.push_back(std::move(group));
  }
  std::ranges::sort(groups, {}, &GroupDefinition::name);
  return groups;
}

std::optional<GroupDefinition> find_resource_group(Oid role_id) {
  const std::vector<GroupDefinition> groups = read_resource_groups();
  if (groups.empty()) return std::nullopt;
  std::set<Oid> reached_ids = {role_id};
  for (std::vector<Oid> role_ids = {role_id}; !role_ids.empty();) {
    for (const GroupDefinition& group : groups) {
      if (std::ranges::contains(role_ids, group.role_id)) return group;
    }
    for (const Oid member_id : std::exchange(role_ids, {})) {
      scan_by_oid(
          AuthMemRelationId, AuthMemMemRoleIndexId, Anum_pg_auth_members_member, member_id,
          [&](HeapTuple tuple) {
            const auto& row = *static_cast<Form_pg_auth_members>(GETSTRUCT(tuple));
            // The creator of a role gets neither option.
            if ((row.inherit_option || row.set_option) && reached_ids.insert(row.roleid).second)
              role_ids.push_back(row.roleid);
          });
    }
  }
  return std::nullopt;
}

}  // namespace nyala
