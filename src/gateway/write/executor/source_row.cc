#include "gateway/write/executor/source_row.h"

#include <algorithm>

#include "common/data/key_encoding.h"
#include "common/data/value_validator.h"
#include "common/limits.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {

std::optional<ValueView> convert_operand(Type column_type, Oid operand_type, Datum datum) {
  if (column_type.kind == TypeKind::kText && operand_type != TEXTOID && operand_type != VARCHAROID)
    return format_stored_text(operand_type, datum);
  operand_type = get_base_type(operand_type);
  Type type = column_type;
  if (operand_type == INT2OID) type.kind = TypeKind::kInt16;
  if (operand_type == INT4OID) type.kind = TypeKind::kInt32;
  if (operand_type == INT8OID) type.kind = TypeKind::kInt64;
  const std::optional<ValueView> value = convert_datum(type, datum);
  return value && ValueValidator(column_type).is_valid_value(*value) ? value : std::nullopt;
}

ValueView get_slot_value(const TupleTableSlot* row, const ColumnSchema& column) {
  const int index = get_attribute_number(column.id) - 1;
  if (row->tts_isnull[index]) return {};
  return convert_column_datum(column, TupleDescAttr(row->tts_tupleDescriptor, index)->atttypid,
                              row->tts_values[index]);
}

TupleTableSlot* create_row_slot(Relation relation, EState* executor) {
  return ExecInitNullTupleSlot(executor, RelationGetDescr(relation), &TTSOpsVirtual);
}

HiddenKeyGenerator create_key_generator() {
  uint64_t writer_id = 0;
  if (!pg_strong_random(&writer_id, sizeof writer_id)) {
    throw SqlError{.message = "could not generate a writer ID"};
  }
  return {writer_id, std::chrono::duration_cast<std::chrono::microseconds>(
                         std::chrono::system_clock::now().time_since_epoch())};
}

SourceRow::SourceRow(const WritePlan& plan, Relation relation, const Schema& schema,
                     EState* executor)
    : plan_(plan),
      context_(pg_call([&] { return GetPerTupleExprContext(executor); })),
      key_values_(schema.key_columns.size()) {
  for (const ColumnId id : schema.key_columns) key_columns_.push_back(schema.find_column(id));
  for (const ColumnId id : schema.key_columns)
    padded_key_lengths_.push_back(find_padded_length(relation, id));
  if (!is_insertion(plan.command)) return;
  if (has_hidden_key(schema)) key_generator_ = create_key_generator();
  pg_call([&] {
    proposed_row_ = create_row_slot(relation, executor);
    constraints_ = RowConstraints::create_for_insert(plan, relation, executor);
  });
}

bool SourceRow::load_row(TupleTableSlot* slot) {
  slot_getallattrs(slot);
  context_->ecxt_outertuple = slot;
  if (is_insertion(plan_.command)) {
    foreach_int(attribute, plan_.source_attributes) {
      proposed_row_->tts_values[attribute - 1] = slot->tts_values[foreach_current_index(attribute)];
      proposed_row_->tts_isnull[attribute - 1] = slot->tts_isnull[foreach_current_index(attribute)];
    }
    context_->ecxt_innertuple = proposed_row_;
    if (key_generator_) std::ranges::copy(key_generator_->generate_key(), key_values_.begin());
    for (size_t index = key_generator_ ? kHiddenKeyColumns.size() : 0; index < key_columns_.size();
         ++index) {
      key_values_[index] = get_slot_value(proposed_row_, *key_columns_[index]);
    }
    return true;
  }
  if (plan_.command == SqlWriteCommand::kMerge) {
    if (slot->tts_isnull[key_columns_.size()]) return false;
    clause_index_ = DatumGetInt32(slot->tts_values[key_columns_.size()]);
    has_key_ = !slot->tts_isnull[0];
    if (!has_key_) return true;
  }
  size_t key_bytes = 0;
  for (size_t index = 0; index < key_columns_.size(); ++index) {
    if (slot->tts_isnull[index]) return false;
    std::optional<ValueView> value = convert_operand(
        key_columns_[index]->type, TupleDescAttr(slot->tts_tupleDescriptor, index)->atttypid,
        slot->tts_values[index]);
    if (!value) return false;
    if (const std::optional<int> length = padded_key_lengths_[index])
      value = pad_text(std::get<std::string_view>(*value), *length);
    if (const auto* bytes = std::get_if<std::string_view>(&*value)) key_bytes += bytes->size();
    key_values_[index] = *value;
  }
  return key_bytes <= kMaxKeyBytes;
}

void SourceRow::enforce_constraints() const {
  if (constraints_) constraints_->enforce_constraints(proposed_row_);
}

const std::string& SourceRow::encode_key() {
  key_.clear();
  if (!has_key_) return key_;
  for (const ValueView& value : key_values_) append_key_column(key_, value);
  return key_;
}

}  // namespace nyala
