// The temporary objects of this gateway's sessions, which can make the replay of valid DDL fail.
// Requires C++ mode and a transaction.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "gateway/postgres.h"

extern "C" {
#include <catalog/objectaddress.h>
#include <storage/lock.h>
}

namespace nyala {

struct TemporaryObject {
  ObjectAddress address;
  /// 0 if no client's session has the object: a crash or the replay itself has left it behind.
  int session_pid = 0;
};

std::vector<TemporaryObject> list_temporary_objects();

/// Also drops whatever depends on them.
void drop_temporary_objects(const std::vector<TemporaryObject>& objects);

/// Drops those without a session. Returns false if there were none.
bool drop_orphaned_objects();

/// Returns the sessions with one of `objects` that depends on a role, or on the row type of a
/// relation, that is among the exclusive `locks`.
std::set<int> find_dependent_sessions(const std::vector<TemporaryObject>& objects,
                                      const std::vector<LockInstanceData>& locks);

/// True if a command of this transaction since `first_command_id` has made an object depend on a
/// temporary schema or its contents.
bool has_new_temporary_dependency(CommandId first_command_id);

/// Returns the temporary relations of this session whose names may occur in `text`.
std::vector<Oid> find_named_temporary_relations(std::string_view text);

/// Renames relations and their row types, so that a statement no longer finds them.
void hide_relations(const std::vector<Oid>& relation_ids);

/// Returns the process ID of the other session whose temporary relation is or contains the object,
/// or 0. A view counts only if it hides another relation. Requires PostgreSQL mode.
int find_owning_session(Oid class_id, Oid object_id);
/// Ends a session whose temporary objects conflict with the DDL log.
void terminate_session(int pid);

}  // namespace nyala
