#include "client/enum_labels.h"

#include "client/write/sql_type_text.h"
#include "common/data/hidden_key.h"

namespace nyala {

EnumLabelDecoder::EnumLabelDecoder(const SqlRules& rules, const Schema& schema,
                                   std::span<const ColumnId> columns) {
  if (rules.column_types.empty()) return;
  size_t index = 0;
  const auto add_column = [&](const ColumnSchema& column) {
    if (const auto type = find_text_stored_type(rules, column); type && !type->is_array) {
      for (const SqlRules::EnumValue& value : type->enum_values) {
        if (value.label != value.stored_text) labels_[index][value.stored_text] = value.label;
      }
    }
    ++index;
  };
  for (const ColumnId id : columns) add_column(*schema.find_column(id));
  for (const ColumnSchema& column : schema.columns) {
    if (columns.empty() && !is_hidden_column(column.id)) add_column(column);
  }
}

void EnumLabelDecoder::decode_batch(ColumnBatch& batch) const {
  for (const auto& [index, labels] : labels_) {
    const Column texts = std::exchange(batch.columns[index], Column({TypeKind::kText}));
    for (size_t row = 0; row < texts.get_row_count(); ++row) {
      const auto label = texts.is_null(row) ? labels.end() : labels.find(texts.get_bytes(row));
      batch.columns[index].append_value(label == labels.end() ? texts.get_value(row)
                                                              : ValueView(label->second));
    }
  }
}

}  // namespace nyala
