#include "storage/format/column_layout.h"

#include "storage/unique_id.h"

namespace nyala::storage {

Page ColumnInfo::create_default_page(size_t row_count) const {
  return create_page(std::vector(row_count, default_value));
}

Page ColumnInfo::create_page(std::span<const ValueView> values) const {
  if (!has_long_default()) {
    Page page(physical_type, dictionary.get(), values.size());
    for (const ValueView& value : values) page.append_value(value);
    return page;
  }
  std::vector<std::string_view> strings(values.size());
  RowBitmap nulls{};
  for (size_t row = 0; row < values.size(); ++row) {
    if (is_null(values[row])) {
      set_bit(nulls.data(), row);
    } else {
      strings[row] = std::get<std::string_view>(values[row]);
    }
  }
  return Page::create_strings(strings, nulls == RowBitmap{} ? nullptr : nulls.data());
}

ColumnLayout::ColumnLayout(Schema schema, const ColumnLayout* previous, MemoryAccount& account)
    : id_(allocate_unique_id()), schema_(std::move(schema)) {
  columns_.push_back({.id = kDeletedColumnId, .slot = kDeletedSlot});
  columns_.push_back({.id = kLastWriteColumnId, .slot = kLastWriteSlot});
  columns_.push_back({.id = kInsertionColumnId, .slot = kInsertionSlot});
  columns_.push_back({.id = kLastLockColumnId, .slot = kLastLockSlot});
  size_t slot_count = previous != nullptr ? previous->get_slot_count() : columns_.size();
  for (const ColumnSchema& column : schema_.columns) {
    if (const ColumnInfo* existing = previous ? previous->find_column(column.id) : nullptr) {
      columns_.push_back(*existing);
      continue;
    }
    const PhysicalType physical_type = get_physical_type(column.type);
    const bool is_unique = schema_.key_columns == std::vector{column.id};
    columns_.push_back({.id = column.id,
                        .slot = static_cast<uint32_t>(slot_count++),
                        .physical_type = physical_type,
                        .is_nullable = column.is_nullable,
                        .type = column.type,
                        .dictionary = physical_type == PhysicalType::kBytes && !is_unique
                                          ? std::make_shared<StringDictionary>(account)
                                          : nullptr});
  }
  columns_by_slot_.resize(slot_count);
  if (previous != nullptr) default_bounds_ = previous->default_bounds_;
  default_bounds_.resize(slot_count);
  for (ColumnInfo& column : columns_) {
    if (const ColumnSchema* declared = schema_.find_column(column.id)) {
      column.is_nullable = declared->is_nullable;
      column.is_indexed = declared->is_indexed;
      column.type = declared->type;
      column.default_value = view_value(declared->default_value);
    }
    default_bounds_[column.slot].add_value(column.default_value);
    has_long_default_ |= column.has_long_default();
    column_pointers_.push_back(&column);
    columns_by_slot_[column.slot] = columns_by_id_[column.id.value] = &column;
  }
  columns_by_small_id_.resize(2 * columns_.size());
  for (const ColumnInfo& column : columns_) {
    if (column.id.value < columns_by_small_id_.size())
      columns_by_small_id_[column.id.value] = &column;
  }
  for (const ColumnId id : schema_.key_columns) key_columns_.push_back(find_column(id));
}

std::shared_ptr<const ColumnLayout> LayoutRegistry::get_layout(
    Schema schema, const std::shared_ptr<const ColumnLayout>& previous) {
  std::pair key(hash_bytes(encode_schema(schema)), previous.get());
  const StoreLock lock(mutex_);
  if (entries_.size() >= sweep_size_) {
    std::erase_if(entries_, [](const auto& entry) { return entry.second.layout.expired(); });
    sweep_size_ = 2 * entries_.size() + 1;
  }
  Entry& entry = entries_[std::move(key)];
  std::shared_ptr<const ColumnLayout> layout = entry.layout.lock();
  if (layout && entry.previous.lock() == previous && layout->get_schema() == schema) return layout;
  layout = std::make_shared<const ColumnLayout>(std::move(schema), previous.get(), account_);
  entry = {previous, layout};
  return layout;
}

}  // namespace nyala::storage
