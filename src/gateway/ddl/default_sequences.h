// The sequences that a table's defaults use. They are part of its pb::SqlRules, so that a table can
// be restored without the DDL log. Requires C++ mode.
#pragma once

#include "common/schema.h"
#include "gateway/postgres.h"

namespace nyala {
namespace pb {
class SqlRules;
}

/// Adds the sequences of the identity columns and default expressions of `relation` to `rules`.
void record_default_sequences(Relation relation, pb::SqlRules& rules);

/// Creates the sequences of `rules` for a restored table, except for a shared one that exists. An
/// owned sequence whose name is taken gets another. Returns the rules that remain to be applied.
pb::SqlRules create_default_sequences(Oid relation_id, const Schema& schema, pb::SqlRules rules);

}  // namespace nyala
