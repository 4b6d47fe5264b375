// The JSON form of source_catalog.h, which the catalog query returns and the ingest state stores.
#pragma once

#include <nlohmann/json.hpp>

#include "ingest/postgres/source_catalog.h"

namespace nyala {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceEnumValue, oid, label, catalog_version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceColumn, number, name, type_oid, type_modifier, target_type,
                                   catalog_version, enum_values, initial_value)
// The state of release 0.5.0 lacks filter_version.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceTable, oid, schema_name, name, columns,
                                                key_names, publication_version, filter_version,
                                                file_node, toast_oid, is_partitioned,
                                                can_be_unlogged)

}  // namespace nyala
