// The definition under which `nyala recover` lists tablets that have stored another one. Sans-IO.
#pragma once

#include <optional>

#include "common/data/schema.h"
#include "master/catalog/catalog.h"

namespace nyala {

/// Returns the schema with which tablets that have `stored` can serve in `table`, if there is one.
/// `replaces_all` means that no other tablet of the table remains.
std::optional<Schema> fit_stored_schema(const pb::TableDefinition& table,
                                        const pb::TableDefinition& stored, bool replaces_all);

/// Returns the creation of the table `recovered_ID`, for `first_id`. It has the columns of
/// `stored`, and the ranges and options of `table`.
pb::CatalogEntry::ChangeTables make_recovered_table(const Catalog& catalog,
                                                    const pb::TableRecord& table,
                                                    const pb::TableDefinition& stored,
                                                    TabletId first_id);

}  // namespace nyala
