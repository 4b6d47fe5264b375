// The table that a simulation writes and reads: its schema, its keys and random values for it.
#pragma once

#include <optional>

#include "client/catalog.h"
#include "simulation/history.h"
#include "simulation/scenario.h"

namespace nyala::simulation {

inline constexpr std::string_view kTableName = "events";
inline constexpr ColumnId kIdColumn{1};
inline constexpr ColumnId kZoneColumn{2};
/// Like kCounterColumn, a NOT NULL bigint that defaults to 0.
inline constexpr ColumnId kVersionColumn{4};
/// Later columns are added and dropped during the run.
inline constexpr ColumnId kLastPermanentColumn{7};

CreateTable make_table_definition(const Scenario& scenario);
/// Requires index < scenario.range_count.
KeyRange make_range(const Scenario& scenario, uint32_t index);
/// True if `table` has a range for `key`.
bool covers_key(const Table& table, RowKey key);

/// The value of kIdColumn, which increases with `key`.
int64_t get_id(RowKey key);
std::optional<RowKey> find_key(int64_t id);
/// Returns the key columns for `keys`.
ColumnBatch make_key_batch(const Schema& schema, std::span<const RowKey> keys);

Type draw_type(Random& random);
Value draw_value(Random& random, const ColumnSchema& column, uint32_t max_text_bytes);

}  // namespace nyala::simulation
