// Carries the hidden key of a row (common/data/hidden_key.h) from a scan to UPDATE or DELETE.
//
// The catalog has no attribute for it. In a plan, each hidden column is a Var with the number of a
// system column and the type bigint, which the parser never produces. Requires PostgreSQL mode.
#pragma once

#include <span>

#include "common/data/hidden_key.h"
#include "gateway/postgres.h"

namespace nyala {

/// `attribute` is the attribute number of one of kHiddenKeyColumns.
Var* make_hidden_key_variable(int relation_index, AttrNumber attribute);
bool is_hidden_key_variable(const Node* node);

/// Returns the type of a virtual slot from which such Vars can be read.
const TupleTableSlotOps* get_hidden_key_slot_type();
/// Requires a slot of that type. `columns` begins with the values of kHiddenKeyColumns.
void store_hidden_key(TupleTableSlot* slot, std::span<const Column> columns, size_t row);

}  // namespace nyala
