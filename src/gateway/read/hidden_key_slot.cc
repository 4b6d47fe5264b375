#include "gateway/read/hidden_key_slot.h"

#include <algorithm>

#include "gateway/catalog/relation_table.h"

namespace nyala {
namespace {

// slot_getsysattr answers ctid and tableoid without the slot's callback.
static_assert(get_attribute_number(kHiddenKeyColumns[0]) == MinTransactionIdAttributeNumber);
static_assert(get_attribute_number(kHiddenKeyColumns[1]) == MinCommandIdAttributeNumber);

struct HiddenKeySlot {
  VirtualTupleTableSlot base;
  std::array<int64_t, kHiddenKeyColumns.size()> key;
};

Datum get_hidden_value(TupleTableSlot* slot, int attribute, bool* is_null) {
  const auto* column = std::ranges::find(kHiddenKeyColumns, attribute, get_attribute_number);
  if (column == kHiddenKeyColumns.end()) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a Nyala table has no system column other than tableoid"));
  }
  *is_null = false;
  return Int64GetDatum(
      reinterpret_cast<HiddenKeySlot*>(slot)->key[column - kHiddenKeyColumns.begin()]);
}

}  // namespace

Var* make_hidden_key_variable(int relation_index, AttrNumber attribute) {
  return makeVar(relation_index, attribute, INT8OID, -1, InvalidOid, 0);
}

bool is_hidden_key_variable(const Node* node) {
  const auto* variable = reinterpret_cast<const Var*>(node);
  return IsA(node, Var) && variable->varattno < 0 && variable->vartype == INT8OID;
}

const TupleTableSlotOps* get_hidden_key_slot_type() {
  static const TupleTableSlotOps kSlotType = [] {
    TupleTableSlotOps slot_type = TTSOpsVirtual;
    slot_type.base_slot_size = sizeof(HiddenKeySlot);
    slot_type.getsysattr = get_hidden_value;
    return slot_type;
  }();
  return &kSlotType;
}

void store_hidden_key(TupleTableSlot* slot, std::span<const Column> columns, size_t row) {
  auto column = columns.begin();
  for (int64_t& value : reinterpret_cast<HiddenKeySlot*>(slot)->key)
    value = column++->get_int64(row);
}

}  // namespace nyala
