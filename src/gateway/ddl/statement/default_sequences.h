// The sequences that a table's defaults use. They are part of its pb::SqlRules, so that a table can
// be restored without the DDL log. Requires C++ mode.
#pragma once

#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {
namespace pb {
class SqlRules;
class SqlRules_Sequence;
}  // namespace pb

/// Adds the sequences that `relation` owns, and those of its default expressions, to `rules`.
void record_default_sequences(Relation relation, pb::SqlRules& rules);

/// Creates a sequence of a restored table, unless the table does not own it and it exists. Returns
/// its quoted name, which differs from that in `rule` if that was taken.
std::string create_default_sequence(Oid relation_id, const std::string& column_name,
                                    const pb::SqlRules_Sequence& rule);

}  // namespace nyala
