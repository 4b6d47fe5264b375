// The tablet counts of tables that specify none. Sans-IO. See journal/design/small-tables.md.
#pragma once

#include "master/placement/cluster_load.h"

namespace nyala {

/// Returns the number of tablets for each range of a table that is not small.
uint32_t choose_default_tablet_count(ClusterLoad& load, bool has_range_column);

/// True if MasterOptions::max_oversplit_table_count tables have the default count and few rows,
/// including `new_table_count` that the catalog lacks yet.
bool should_start_small(const Catalog& catalog, const ClusterView& view, size_t new_table_count);

/// Returns the lowest count whose expansion is nearly a multiple of the number of servers.
uint32_t choose_small_bucket_count(ClusterLoad& load, bool has_range_column);

/// True if the small table of `tablet` should be expanded.
bool is_tablet_large(const TabletView& tablet, const MasterOptions& options);

/// Returns the change that splits a small table into equal tablets, about the default number.
pb::CatalogEntry::ExpandTable plan_expansion(ClusterLoad& load, const pb::TableRecord& table);

}  // namespace nyala
