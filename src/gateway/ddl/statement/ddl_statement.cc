#include "gateway/ddl/statement/ddl_statement.h"

#include <absl/strings/match.h>

#include <optional>
#include <utility>

#include "gateway/catalog/internal_objects.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/log_quota.h"
#include "gateway/ddl/migration/revived_objects.h"
#include "gateway/ddl/migration/revived_privileges.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/ddl/replay/machine_locales.h"
#include "gateway/ddl/replay/redundant_entries.h"
#include "gateway/ddl/replay/replay_checks.h"
#include "gateway/ddl/statement/dependent_rules.h"
#include "gateway/ddl/statement/index_statements.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/ddl/statement/owner_statements.h"
#include "gateway/ddl/statement/sequence_statements.h"
#include "gateway/ddl/statement/statement_policy.h"
#include "gateway/ddl/statement/stored_expressions.h"
#include "gateway/ddl/statement/temporary_objects.h"
#include "gateway/ddl/statement/type_rules.h"
#include "gateway/ddl/statement/type_statements.h"
#include "gateway/ddl/table/partition_definition.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_am_d.h>
#include <catalog/pg_largeobject_d.h>
#include <storage/proc.h>
}

namespace nyala {
namespace {

Node* find_cluster_statement() { return get_statement_context().ddl.cluster_statement; }

[[noreturn]] void throw_temporary_object_error() {
  throw_unsupported("a permanent object cannot be defined with a temporary object",
                    "Only tables, views and sequences can be temporary. Say TEMPORARY.");
}

/// Other gateways cannot replay a statement that uses a temporary object.
void run_without_temporary_objects(Node* statement, const std::string& text,
                                   const RunStatement& run_statement) {
  if (IsA(statement, DropStmt) || IsA(statement, DropOwnedStmt)) return run_statement();
  const CommandId first_command_id = GetCurrentCommandId(false);
  const int outer_flag = MyXactFlags & XACT_FLAGS_ACCESSEDTEMPNAMESPACE;
  MyXactFlags &= ~XACT_FLAGS_ACCESSEDTEMPNAMESPACE;
  run_statement();
  const bool has_accessed_temporary_object = MyXactFlags & XACT_FLAGS_ACCESSEDTEMPNAMESPACE;
  MyXactFlags |= outer_flag;
  const bool can_reach_temporary_schema =
      OidIsValid(MyProc->tempNamespaceId) || absl::StrContainsIgnoreCase(text, "_temp_");
  if (has_accessed_temporary_object ||
      (can_reach_temporary_schema && has_new_temporary_dependency(first_command_id))) {
    throw_temporary_object_error();
  }
}

/// True if every drop in `statement` has CASCADE.
bool has_explicit_cascade(Node* statement) {
  if (IsA(statement, DropStmt)) return castNode(DropStmt, statement)->behavior == DROP_CASCADE;
  if (IsA(statement, DropOwnedStmt))
    return castNode(DropOwnedStmt, statement)->behavior == DROP_CASCADE;
  if (!IsA(statement, AlterTableStmt)) return false;
  foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
    const bool is_drop = command->subtype == AT_DropColumn || command->subtype == AT_DropConstraint;
    if (is_drop && command->behavior != DROP_CASCADE) return false;
  }
  return true;
}

/// The statement succeeded on its own gateway, so whatever depends on its objects here is
/// temporary. check_object_change ends the sessions that lose such an object.
void drop_dependent_objects(Node* statement) {
  if (IsA(statement, DropStmt)) castNode(DropStmt, statement)->behavior = DROP_CASCADE;
  if (IsA(statement, DropOwnedStmt)) castNode(DropOwnedStmt, statement)->behavior = DROP_CASCADE;
  if (IsA(statement, AlterTableStmt)) {
    foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
      command->behavior = DROP_CASCADE;
    }
  }
}

void run_cluster_statement(Node* statement, const RunStatement& run_statement) {
  const NestedContext context;
  context->ddl.cluster_statement = statement;
  switch (nodeTag(statement)) {
    case T_CreateStmt:
      return create_table(castNode(CreateStmt, statement), run_statement);
    case T_AlterTableStmt:
      return alter_with_partitions(
          statement, [&] { alter_table(castNode(AlterTableStmt, statement), run_statement); });
    case T_ViewStmt:
      return create_view(castNode(ViewStmt, statement), run_statement);
    case T_CreateSeqStmt:
      return create_sequence(castNode(CreateSeqStmt, statement), run_statement);
    case T_AlterSeqStmt:
      return alter_sequence(castNode(AlterSeqStmt, statement), run_statement);
    case T_AlterEnumStmt:
      return alter_enum(castNode(AlterEnumStmt, statement), run_statement);
    case T_AlterDomainStmt:
      return alter_domain(castNode(AlterDomainStmt, statement), run_statement);
    case T_AlterRoleStmt:
      run_statement();
      return record_password_change(castNode(AlterRoleStmt, statement));
    case T_IndexStmt:
      return create_index(castNode(IndexStmt, statement), run_statement);
    case T_DropStmt:
      return drop_objects(castNode(DropStmt, statement), run_statement);
    case T_CreateTableAsStmt:
      return create_materialized_view(castNode(CreateTableAsStmt, statement), run_statement);
    case T_RefreshMatViewStmt:
      return clear_materialized_view(castNode(RefreshMatViewStmt, statement));
    case T_TruncateStmt:
      return truncate_tables(castNode(TruncateStmt, statement), run_statement);
    case T_AlterObjectSchemaStmt:
    case T_RenameStmt:
      return alter_with_partitions(statement, [&] { rename_objects(statement, run_statement); });
    default:
      return run_statement();
  }
}

/// Runs a statement that PostgreSQL generated as a part of a statement with cluster scope.
void run_subcommand(Node* statement, const RunStatement& run_statement) {
  // The result of these is checked as a whole, by check_table_definition.
  const bool is_part_of_table =
      (IsA(find_cluster_statement(), CreateStmt) ||
       IsA(find_cluster_statement(), AlterTableStmt)) &&
      (IsA(statement, IndexStmt) || IsA(statement, AlterTableStmt) || IsA(statement, CommentStmt));
  if (is_part_of_table) return run_statement();
  classify_statement(statement);
  check_type_references(statement);
  run_cluster_statement(statement, run_statement);
}

/// The result increases only if something has been written.
CommandId advance_command_id() {
  return pg_call([] {
    CommandCounterIncrement();
    return GetCurrentCommandId(false);
  });
}

/// True if `statement` can change the defaults and checks of tables that it does not name.
bool can_change_other_tables(Node* statement) {
  if (IsA(statement, AlterTableStmt)) {
    foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
      if (command->behavior == DROP_CASCADE) return true;
    }
  }
  return IsA(statement, AlterSeqStmt) || IsA(statement, RenameStmt) ||
         IsA(statement, AlterObjectSchemaStmt) || IsA(statement, DropStmt) ||
         IsA(statement, DropOwnedStmt) || IsA(statement, CreateSeqStmt) ||
         IsA(statement, AlterEnumStmt) || IsA(statement, AlterDomainStmt);
}

/// Runs a statement in PostgreSQL, which may change its tree. Requires C++ mode.
using RunPlannedStatement = std::function<void(PlannedStmt*)>;

void run_statement_copy(const PlannedStmt* planned, const RunPlannedStatement& run_planned) {
  auto* copy = static_cast<PlannedStmt*>(pg_call([&] { return copyObjectImpl(planned); }));
  run_cluster_statement(copy->utilityStmt, [&] { run_planned(copy); });
}

/// Omits single OIDs, which have dependencies, and differ between two runs that create an object.
std::vector<std::string> list_compound_constants(CommandId first_command_id) {
  std::vector<std::string> constants = list_stored_constants(first_command_id);
  std::erase_if(constants,
                [](const std::string& node) { return node.contains(":constbyval true"); });
  return constants;
}

struct ProbeResult {
  bool has_failed = true;
  std::vector<std::string> compound_constants;
};

/// PostgreSQL records no dependency for some uses of a relation, such as an element of a regclass
/// array. A probe without the session's temporary relations finds those. Changes nothing. Returns
/// nothing if the statement names no such relation.
std::optional<ProbeResult> probe_without_temporary_relations(
    const PlannedStmt* planned, const std::string& text, const RunPlannedStatement& run_planned) {
  if (IsA(planned->utilityStmt, TruncateStmt)) return std::nullopt;
  const std::vector<Oid> relation_ids = find_named_temporary_relations(text);
  if (relation_ids.empty()) return std::nullopt;
  std::optional<ProbeResult> result;
  catch_permanent_error([&] {
    run_with_local_settings([&] {
      set_setting("client_min_messages", "error");
      set_setting("check_function_bodies", "off");
      hide_relations(relation_ids);
      const CommandId first_command_id = advance_command_id();
      result.emplace();
      run_statement_copy(planned, run_planned);
      result = {.has_failed = false,
                .compound_constants = list_compound_constants(first_command_id)};
    });
    throw SqlError{.message = "the probe is rolled back"};
  });
  return result;
}

void run_worker_statement(PlannedStmt* planned, const RunPlannedStatement& run_planned) {
  report_replay_step();
  Node* statement = planned->utilityStmt;
  // The statements for a native client's changes are not logged, and must replace nothing.
  const LoggedStatement* logged = get_replayed_statement();
  if (logged != nullptr && logged->is_nonblocking_restart && IsA(statement, AlterSeqStmt)) {
    return replay_nonblocking_restart(castNode(AlterSeqStmt, statement));
  }
  const NestedContext context;
  context->ddl.has_implicit_cascade = logged == nullptr || !has_explicit_cascade(statement);
  drop_dependent_objects(statement);
  if (IsA(statement, DropStmt))
    pg_call([&] { omit_internal_functions(castNode(DropStmt, statement)); });
  allow_stored_roles(statement);
  create_missing_collations(statement);
  // A nextval that waits for this replay releases the sequence, but does not end its transaction.
  if (!IsA(statement, AlterSeqStmt)) wait_for_table_users(statement);
  if (const auto object = logged != nullptr ? find_conflicting_object(statement) : std::nullopt) {
    std::optional<SqlError> error;
    if (has_or_replace(statement)) {
      error = catch_permanent_error([&] { run_statement_copy(planned, run_planned); });
      if (!error) return;
    }
    if (!error || is_replacement_error(error->sqlstate)) remove_conflicting_object(*object);
  }
  run_cluster_statement(statement, [&] { run_planned(planned); });
}

/// True if `statement` changes no definition, so that other gateways must not replay it.
bool removes_only_rows(Node* statement) {
  return IsA(statement, TruncateStmt) || is_concurrent_refresh(statement);
}

void run_logged_statement(PlannedStmt* planned, const char* query_string,
                          const RunPlannedStatement& run_planned) {
  if (const LoggedStatement* replayed = get_replayed_statement();
      replayed != nullptr && replayed->is_legacy) {
    return run_legacy_statement(planned->utilityStmt, *replayed,
                                [&] { run_worker_statement(planned, run_planned); });
  }
  if (is_catalog_worker()) return run_worker_statement(planned, run_planned);
  const RunStatement run_statement = [&] { run_planned(planned); };
  Node* statement = planned->utilityStmt;
  pg_call([&] { PreventCommandIfReadOnly(CreateCommandName(statement)); });
  if (find_cluster_statement() != nullptr) throw_unsupported("DDL cannot run inside other DDL");
  check_type_references(statement);
  check_collations(statement);
  wait_for_table_users(statement);
  begin_ddl(removes_only_rows(statement));
  check_owner_statement(statement);
  LoggedStatement logged = capture_statement(planned, query_string);
  if (!IsA(statement, CommentStmt)) check_oid_literals(logged.text);
  const bool restarts_sequences =
      IsA(statement, TruncateStmt) &&
      std::exchange(castNode(TruncateStmt, statement)->restart_seqs, false);
  const bool has_quota = has_log_quota();
  const std::optional<ProbeResult> probe =
      probe_without_temporary_relations(planned, logged.text, run_planned);
  const CommandId first_command_id = advance_command_id();
  const auto run_checked_statement = [&] {
    const NestedContext context;
    context->ddl.captured_statement = &logged;
    run_without_temporary_objects(statement, logged.text,
                                  [&] { run_cluster_statement(statement, run_statement); });
  };
  if (can_change_other_tables(statement)) {
    record_dependent_rules([&] { record_cascaded_column_drops(statement, run_checked_statement); });
  } else {
    run_checked_statement();
  }
  if (probe && (probe->has_failed ||
                probe->compound_constants != list_compound_constants(first_command_id))) {
    throw_temporary_object_error();
  }
  check_money_constants(first_command_id);
  check_domain_evaluation(first_command_id);
  // The log need not grow by statements that wrote no catalog row, as with IF NOT EXISTS.
  if (advance_command_id() != first_command_id && !removes_only_rows(statement)) {
    if (has_quota) charge_log_quota(logged);
    record_statement(std::move(logged));
  }
  get_writer_locks().add_view_locks();
  get_writer_locks().exclude_writers();
  run_scheduled_restarts();
  if (restarts_sequences) restart_owned_sequences(castNode(TruncateStmt, statement));
  release_idle_ddl_lock();
  if (!has_pending_ddl()) wait_for_earlier_ddl(statement);
}

}  // namespace

void run_ddl_statement(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  const bool is_subcommand = call.context == PROCESS_UTILITY_SUBCOMMAND;
  const bool has_cluster_scope =
      is_subcommand ? find_cluster_statement() != nullptr : cpp_call([&] {
        return !is_bootstrapping() &&
               classify_statement(call.get_statement()) == StatementScope::kCluster;
      });
  if (!has_cluster_scope) return run_next(call);

  PlannedStmt* const planned = castNode(PlannedStmt, copyObjectImpl(call.planned));
  cpp_call([&] {
    remove_concurrently(planned->utilityStmt, call.context == PROCESS_UTILITY_TOPLEVEL);
    const auto run_planned = [&](PlannedStmt* statement) {
      pg_call([&] { run_next(call.replace_statement(statement)); });
    };
    if (is_subcommand) return run_subcommand(planned->utilityStmt, [&] { run_planned(planned); });
    run_logged_statement(planned, call.query_string, run_planned);
  });
}

void check_object_change(ObjectAccessType access, Oid class_id, Oid object_id, int column_number,
                         void* argument) {
  if (access == OAT_DROP && get_statement_context().ddl.has_implicit_cascade) {
    if (const int pid = find_owning_session(class_id, object_id))
      cpp_call([&] { terminate_session(pid); });
  }
  const char* rejection = nullptr;
  if (access == OAT_POST_CREATE && class_id == LargeObjectRelationId) {
    rejection = "large objects are not supported by Nyala";
  } else if (access == OAT_DROP && class_id == RelationRelationId && column_number == 0 &&
             is_nyala_relation(object_id)) {
    cpp_call([&] { record_dropped_table(object_id); });
  } else if (access == OAT_DROP && class_id == RelationRelationId && column_number == 0 &&
             !is_catalog_worker() && OidIsValid(find_partition_parent(object_id))) {
    cpp_call([&] { check_partition_drop(find_cluster_statement(), object_id); });
  } else if (access == OAT_POST_CREATE && find_cluster_statement() == nullptr &&
             !is_catalog_worker() &&
             !static_cast<const ObjectAccessPostCreate*>(argument)->is_internal) {
    cpp_call([&] { check_unlogged_object(class_id, object_id); });
  }
  if (rejection != nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("%s", rejection));
  }
}

void check_catalog_permissions(List* permissions) {
  if (find_cluster_statement() == nullptr && !is_catalog_worker()) {
    cpp_call([&] { check_catalog_writes(permissions); });
  }
}

}  // namespace nyala
