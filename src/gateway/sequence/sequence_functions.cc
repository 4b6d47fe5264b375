#include "gateway/sequence/sequence_functions.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>

#include "gateway/catalog/internal_objects.h"
#include "gateway/catalog/partition_markers.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/sequence/sequence_changes.h"
#include "gateway/sequence/sequence_values.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_sequence.h>
#include <funcapi.h>
#include <nodes/supportnodes.h>
#include <parser/parse_coerce.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
#include <utils/fmgrprotos.h>
}

namespace nyala {
namespace {

/// {0} is the library. The argument of type internal keeps SQL from calling take_identity_value,
/// which needs no privilege on the sequence.
constexpr char kBootstrapSql[] = R"(
CREATE FUNCTION nyala.nextval(regclass) RETURNS bigint STRICT LANGUAGE c AS {0}, 'nyala_nextval';
CREATE FUNCTION nyala.take_identity_value(regclass, internal) RETURNS bigint
  LANGUAGE c AS {0}, 'nyala_take_identity_value';
CREATE FUNCTION nyala.currval(regclass) RETURNS bigint STRICT LANGUAGE c AS {0}, 'nyala_currval';
CREATE FUNCTION nyala.lastval() RETURNS bigint LANGUAGE c AS {0}, 'nyala_lastval';
CREATE FUNCTION nyala.setval(regclass, bigint) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_setval';
CREATE FUNCTION nyala.setval(regclass, bigint, boolean) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_setval';
CREATE FUNCTION nyala.pg_sequence_last_value(regclass) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_sequence_last_value';
CREATE FUNCTION nyala.pg_get_sequence_data(regclass, OUT last_value bigint, OUT is_called boolean)
  STRICT LANGUAGE c AS {0}, 'nyala_pg_get_sequence_data';
CREATE FUNCTION nyala.replace_function_call(internal) RETURNS internal
  LANGUAGE c AS {0}, 'nyala_replace_function_call';
UPDATE pg_proc SET prosupport = 'nyala.replace_function_call'::regproc
  WHERE pronamespace = 'pg_catalog'::regnamespace
    AND proname IN (SELECT proname FROM pg_proc WHERE pronamespace = 'nyala'::regnamespace);
)";

}  // namespace

struct CurrentSequenceValues {
  /// The session's currval of each permanent sequence.
  absl::flat_hash_map<Oid, int64_t> current_values;
  /// The sequence of lastval, unless that is temporary.
  Oid last_sequence_id = InvalidOid;
};

/// See save_current_values. Only PostgreSQL has the values of temporary sequences.
struct SavedSequenceValues {
  CurrentSequenceValues session_values;
  /// The temporary sequences that were changed since, and those that were read before that.
  /// InvalidOid stands for lastval.
  absl::flat_hash_set<Oid> changed_ids;
  absl::flat_hash_set<Oid> read_ids;
  /// Of each temporary sequence, from before its first setval.
  absl::flat_hash_map<Oid, TemporarySequenceState> temporary_states;
};

namespace {

CurrentSequenceValues& get_session_values() {
  return get_session_context().sequence_values.get_state();
}

/// Returns nullptr unless the statement can be retried.
SavedSequenceValues* find_saved_values() {
  const std::shared_ptr<RetryContext>& retry = get_statement_context().retry;
  return retry != nullptr ? retry->sequence_values.find_state() : nullptr;
}

/// These two require PostgreSQL mode.
void record_temporary_read(Oid sequence_id) {
  SavedSequenceValues* saved = find_saved_values();
  if (saved == nullptr || saved->changed_ids.contains(sequence_id)) return;
  cpp_call([&] { saved->read_ids.insert(sequence_id); });
}

void record_temporary_change(Oid sequence_id) {
  if (SavedSequenceValues* saved = find_saved_values())
    cpp_call([&] { saved->changed_ids.insert(sequence_id); });
}

/// Runs ALTER SEQUENCE ... RESTART as the owner, so the caller checks privileges. Requires C++
/// mode.
void restart_sequence(Oid sequence_id, SequenceState state) {
  const Oid owner_id = OpenRelation(sequence_id, AccessShareLock).get_relation()->rd_rel->relowner;
  execute_sql_as(owner_id, fmt::format("ALTER SEQUENCE {} RESTART {}",
                                       get_relation_sql(sequence_id), state.last_value));
  if (state.is_called) skip_first_value(OpenRelation(sequence_id, NoLock).get_relation());
}

// All of the following require PostgreSQL mode.

/// ALTER SEQUENCE would give another SQLSTATE.
void check_setval_bounds(Oid sequence_id, int64_t value) {
  const HeapTuple tuple = SearchSysCacheCopy1(SEQRELID, ObjectIdGetDatum(sequence_id));
  if (tuple == nullptr) return;
  const auto* parameters = static_cast<Form_pg_sequence>(GETSTRUCT(tuple));
  if (value >= parameters->seqmin && value <= parameters->seqmax) return;
  ereport(ERROR, errcode(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE),
          errmsg("setval: value " INT64_FORMAT
                 " is out of bounds for sequence \"%s\" (" INT64_FORMAT ".." INT64_FORMAT ")",
                 value, get_rel_name(sequence_id), parameters->seqmin, parameters->seqmax));
}

Node* replace_function_call(Node* request) {
  if (!IsA(request, SupportRequestSimplify)) return nullptr;
  FuncExpr* call = copyObject(castNode(SupportRequestSimplify, request)->fcall);
  Oid* argument_types = nullptr;
  int argument_count = 0;
  get_func_signature(call->funcid, &argument_types, &argument_count);
  call->funcid = find_internal_function(get_func_name(call->funcid),
                                        std::span(argument_types, argument_count));
  return reinterpret_cast<Node*>(call);
}

/// False for a temporary sequence, and for anything that the original function rejects.
bool is_permanent_sequence(Oid relation_id) {
  return get_rel_relkind(relation_id) == RELKIND_SEQUENCE &&
         get_rel_persistence(relation_id) != RELPERSISTENCE_TEMP;
}

bool has_any_privilege(Oid sequence_id, AclMode privileges) {
  return pg_class_aclcheck(sequence_id, GetUserId(), privileges) == ACLCHECK_OK;
}

void require_any_privilege(Oid sequence_id, AclMode privileges) {
  if (has_any_privilege(sequence_id, privileges)) return;
  aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_SEQUENCE, get_rel_name(sequence_id));
}

int64_t advance_sequence(Oid sequence_id) {
  PreventCommandIfReadOnly("nextval()");
  return cpp_call([&] {
    const int64_t value = take_next_value(sequence_id);
    record_next_value(sequence_id, value);
    get_session_values().last_sequence_id = sequence_id;
    return get_session_values().current_values[sequence_id] = value;
  });
}

int64_t get_current_value(Oid sequence_id) {
  const auto current = get_session_values().current_values.find(sequence_id);
  // The original also raises the error for a sequence that has no current value.
  if (current == get_session_values().current_values.end() || !is_permanent_sequence(sequence_id)) {
    record_temporary_read(sequence_id);
    return DatumGetInt64(DirectFunctionCall1(currval_oid, ObjectIdGetDatum(sequence_id)));
  }
  require_any_privilege(sequence_id, ACL_SELECT | ACL_USAGE);
  return current->second;
}

/// Reports an unknown state at `level`, which is ERROR or WARNING.
SequenceState fetch_state(Oid sequence_id, int level) {
  const std::optional<SequenceState> state = cpp_call([&] {
    return fetch_sequence_state(OpenRelation(sequence_id, AccessShareLock).get_relation());
  });
  if (!state) report_unconfirmed_sequence(level, sequence_id);
  return state.value_or(SequenceState{});
}

}  // namespace

std::string make_sequence_bootstrap_sql(const std::string& quoted_library_path) {
  return fmt::format(kBootstrapSql, quoted_library_path);
}

Node* replace_identity_defaults(Node* expression, void* unused_context) {
  if (expression == nullptr) return nullptr;
  if (!IsA(expression, NextValueExpr)) {
    return expression_tree_mutator(expression, replace_identity_defaults, unused_context);
  }
  const NextValueExpr* identity = castNode(NextValueExpr, expression);
  constexpr std::array<Oid, 2> kArgumentTypes = {REGCLASSOID, INTERNALOID};
  List* arguments = lappend(NIL, makeConst(REGCLASSOID, -1, InvalidOid, sizeof(Oid),
                                           ObjectIdGetDatum(identity->seqid), false, true));
  FuncExpr* call =
      makeFuncExpr(find_internal_function("take_identity_value", kArgumentTypes), INT8OID,
                   lappend(arguments, makeNullConst(INTERNALOID, -1, InvalidOid)), InvalidOid,
                   InvalidOid, COERCE_EXPLICIT_CALL);
  return coerce_to_target_type(nullptr, reinterpret_cast<Node*>(call), INT8OID, identity->typeId,
                               -1, COERCION_ASSIGNMENT, COERCE_IMPLICIT_CAST, -1);
}

void run_scheduled_restarts() {
  for (const auto& [sequence_id, state] : take_scheduled_restarts()) {
    // The same ALTER TABLE may have dropped the identity.
    if (pg_call([&] { return is_permanent_sequence(sequence_id); }))
      restart_sequence(sequence_id, state);
  }
}

void discard_sequence_state(const UtilityCall& call) {
  if (!IsA(call.get_statement(), DiscardStmt)) return;
  const DiscardMode target = castNode(DiscardStmt, call.get_statement())->target;
  if (target != DISCARD_ALL && target != DISCARD_SEQUENCES) return;
  get_session_values().current_values.clear();
  get_session_values().last_sequence_id = InvalidOid;
}

void save_current_values() {
  get_statement_context().retry->sequence_values.get_state().session_values = get_session_values();
}

bool restore_current_values() {
  SavedSequenceValues& saved_values = *find_saved_values();
  for (const Oid id : saved_values.changed_ids) {
    if (saved_values.read_ids.contains(id) || saved_values.read_ids.contains(InvalidOid))
      return false;
  }
  for (const auto& [id, state] : std::exchange(saved_values.temporary_states, {})) {
    restore_temporary_sequence(id, state);
  }
  get_session_values() = saved_values.session_values;
  return true;
}

extern "C" {

PG_FUNCTION_INFO_V1(nyala_replace_function_call);
Datum nyala_replace_function_call(PG_FUNCTION_ARGS) {
  PG_RETURN_POINTER(replace_function_call(reinterpret_cast<Node*>(PG_GETARG_POINTER(0))));
}

PG_FUNCTION_INFO_V1(nyala_nextval);
Datum nyala_nextval(PG_FUNCTION_ARGS) {
  const Oid sequence_id = PG_GETARG_OID(0);
  if (!is_permanent_sequence(sequence_id)) {
    const Datum value = nextval_oid(fcinfo);
    get_session_values().last_sequence_id = InvalidOid;
    for (const Oid id : {sequence_id, InvalidOid}) record_temporary_change(id);
    return value;
  }
  require_any_privilege(sequence_id, ACL_USAGE | ACL_UPDATE);
  PG_RETURN_INT64(advance_sequence(sequence_id));
}

PG_FUNCTION_INFO_V1(nyala_take_identity_value);
Datum nyala_take_identity_value(PG_FUNCTION_ARGS) {
  PG_RETURN_INT64(advance_sequence(PG_GETARG_OID(0)));
}

PG_FUNCTION_INFO_V1(nyala_currval);
Datum nyala_currval(PG_FUNCTION_ARGS) { PG_RETURN_INT64(get_current_value(PG_GETARG_OID(0))); }

PG_FUNCTION_INFO_V1(nyala_lastval);
Datum nyala_lastval(PG_FUNCTION_ARGS) {
  if (!is_permanent_sequence(get_session_values().last_sequence_id)) {
    record_temporary_read(InvalidOid);
    return lastval(fcinfo);
  }
  PG_RETURN_INT64(get_current_value(get_session_values().last_sequence_id));
}

PG_FUNCTION_INFO_V1(nyala_setval);
Datum nyala_setval(PG_FUNCTION_ARGS) {
  const Oid sequence_id = PG_GETARG_OID(0);
  const int64_t value = PG_GETARG_INT64(1);
  const bool has_flag = PG_NARGS() == 3;
  // The plan of a retried statement does not lock the sequence.
  LockRelationOid(sequence_id, AccessShareLock);
  if (get_rel_relkind(sequence_id) == '\0') {
    ereport(ERROR, errcode(ERRCODE_UNDEFINED_TABLE),
            errmsg("relation with OID %u does not exist", sequence_id));
  }
  if (check_partition_marker(sequence_id, value)) PG_RETURN_INT64(value);
  if (!is_permanent_sequence(sequence_id)) {
    record_temporary_change(sequence_id);
    SavedSequenceValues* saved = find_saved_values();
    if (saved != nullptr && get_rel_relkind(sequence_id) == RELKIND_SEQUENCE) {
      require_any_privilege(sequence_id, ACL_UPDATE);
      cpp_call([&] {
        saved->temporary_states.try_emplace(sequence_id, read_temporary_sequence(sequence_id));
      });
    }
    return (has_flag ? setval3_oid : setval_oid)(fcinfo);
  }
  require_any_privilege(sequence_id, ACL_UPDATE);
  check_setval_bounds(sequence_id, value);
  const bool is_called = !has_flag || PG_GETARG_BOOL(2);
  cpp_call([&] {
    restart_sequence(sequence_id, {value, is_called});
    mark_setval_statement();
    record_setval(OpenRelation(sequence_id, NoLock).get_relation(), {value, is_called});
    if (is_called) get_session_values().current_values[sequence_id] = value;
  });
  PG_RETURN_INT64(value);
}

PG_FUNCTION_INFO_V1(nyala_pg_sequence_last_value);
Datum nyala_pg_sequence_last_value(PG_FUNCTION_ARGS) {
  const Oid sequence_id = PG_GETARG_OID(0);
  if (!is_permanent_sequence(sequence_id) ||
      !has_any_privilege(sequence_id, ACL_SELECT | ACL_USAGE)) {
    return pg_sequence_last_value(fcinfo);
  }
  // An error would keep pg_sequences from listing the sequences that need setval.
  const SequenceState state = fetch_state(sequence_id, WARNING);
  fcinfo->isnull = !state.is_called;
  PG_RETURN_INT64(state.last_value);
}

PG_FUNCTION_INFO_V1(nyala_pg_get_sequence_data);
Datum nyala_pg_get_sequence_data(PG_FUNCTION_ARGS) {
  const Oid sequence_id = PG_GETARG_OID(0);
  if (!is_permanent_sequence(sequence_id) || !has_any_privilege(sequence_id, ACL_SELECT)) {
    return pg_get_sequence_data(fcinfo);
  }
  const SequenceState state = fetch_state(sequence_id, ERROR);
  TupleDesc descriptor = nullptr;
  get_call_result_type(fcinfo, nullptr, &descriptor);
  const std::array values = {Int64GetDatum(state.last_value), BoolGetDatum(state.is_called)};
  constexpr std::array kNulls = {false, false};
  return HeapTupleGetDatum(
      heap_form_tuple(BlessTupleDesc(descriptor), values.data(), kNulls.data()));
}

}  // extern "C"

}  // namespace nyala
