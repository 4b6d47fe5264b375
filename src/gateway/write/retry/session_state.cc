#include "gateway/write/retry/session_state.h"

#include <map>
#include <set>
#include <string>

#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/write/retry/session_locks.h"

extern "C" {
#include <commands/prepare.h>
#include <tcop/pquery.h>
#include <utils/portal.h>
}

namespace nyala {

struct SavedSessionObjects {
  /// Of the cursors that were held before the first attempt, by name: the position, and whether it
  /// is after the last row.
  std::map<std::string, std::pair<uint64, bool>> cursor_positions;
  /// The statements that the attempts have prepared.
  std::set<std::string> prepared_names;
};

void record_session_changes(const UtilityCall& call) {
  Node* const statement = call.get_statement();
  const bool declares_holdable_cursor =
      IsA(statement, DeclareCursorStmt) &&
      (castNode(DeclareCursorStmt, statement)->options & CURSOR_OPT_HOLD) != 0;
  get_session_context().may_have_held_cursors |= declares_holdable_cursor;
  const std::shared_ptr<RetryContext>& retry = get_statement_context().retry;
  if (retry == nullptr) return;
  retry->has_declared_holdable_cursor |= declares_holdable_cursor;
  SavedSessionObjects& saved = retry->session_objects.get_state();
  if (IsA(statement, PrepareStmt)) {
    const char* name = castNode(PrepareStmt, statement)->name;
    if (FetchPreparedStatement(name, false) == nullptr)
      cpp_call([&] { saved.prepared_names.insert(name); });
  } else if (IsA(statement, DeallocateStmt)) {
    const char* name = castNode(DeallocateStmt, statement)->name;
    retry->has_permanent_effect |=
        name == nullptr || !cpp_call([&] { return saved.prepared_names.contains(name); });
  }
}

void save_session_state() {
  SavedSessionObjects& saved = get_statement_context().retry->session_objects.get_state();
  if (get_session_context().may_have_held_cursors) {
    foreach_ptr(PortalData, cursor, list_open_cursors()) {
      cpp_call([&] { saved.cursor_positions[cursor->name] = {cursor->portalPos, cursor->atEnd}; });
    }
    get_session_context().may_have_held_cursors = !saved.cursor_positions.empty();
  }
  cpp_call(save_current_values);
}

bool restore_session_state() {
  const SavedSessionObjects& saved = get_statement_context().retry->session_objects.get_state();
  if (get_statement_context().retry->has_permanent_effect) return false;
  for (const auto& [name, position] : saved.cursor_positions) {
    const Portal cursor = GetPortalByName(name.c_str());
    if (cursor == nullptr || position != std::pair(cursor->portalPos, cursor->atEnd)) return false;
  }
  if (!cpp_call(restore_current_values)) return false;
  for (const std::string& name : saved.prepared_names) DropPreparedStatement(name.c_str(), false);
  restore_session_locks();
  return true;
}

// PostgreSQL does not export its table of portals, and ThereAreNoReadyPortals leaks its scan of it.
// But the memory contexts of all portals are siblings, and carry their names.
List* list_open_cursors() {
  List* cursors = NIL;
  for (MemoryContext memory = ActivePortal->portalContext->parent->firstchild; memory != nullptr;
       memory = memory->nextchild) {
    for (const char* name : {memory->ident, ""}) {
      const Portal portal = GetPortalByName(name);
      if (portal != nullptr && portal->portalContext == memory && portal->status == PORTAL_READY) {
        cursors = lappend(cursors, portal);
      }
    }
  }
  return cursors;
}

}  // namespace nyala
