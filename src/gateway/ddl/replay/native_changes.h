// Makes the local catalog follow table changes that come without SQL, as a native client's do.
// Requires C++ mode.
#pragma once

namespace nyala {

namespace pb {
class DdlEntry;
}

/// A table that PostgreSQL cannot represent, such as one with the name of a view, is left out of
/// the local catalog, identically on every gateway.
void apply_native_changes(const pb::DdlEntry& entry);

/// Drops from the local catalog the tables of `entry` whose columns differ from the cluster's.
void drop_mismatched_relations(const pb::DdlEntry& entry);

}  // namespace nyala
