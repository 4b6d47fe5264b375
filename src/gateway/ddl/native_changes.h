// Applies to the local catalog the table changes that a native client made. Requires C++ mode.
#pragma once

namespace nyala {

namespace pb {
class DdlEntry;
}

/// A table that PostgreSQL cannot represent, such as one with the name of a view, is left out of
/// the local catalog, identically on every gateway.
void apply_native_changes(const pb::DdlEntry& entry);

}  // namespace nyala
