#include "common/data/hidden_key.h"

#include <algorithm>

namespace nyala {
namespace {

/// More than one writer generates, so its next statement starts above its previous one.
constexpr uint64_t kRowNumbersPerMicrosecond = 64;
/// The same for the usual size of a submission. The product stays below 2^63.
constexpr uint64_t kRowNumbersPerSequence = 1 << 16;

}  // namespace

void add_hidden_key(Schema& schema) {
  schema.columns.push_back({kHiddenKeyColumns[0], "nyala:row_number", {TypeKind::kInt64}, false});
  schema.columns.push_back({kHiddenKeyColumns[1], "nyala:writer_id", {TypeKind::kInt64}, false});
  schema.key_columns.insert_range(schema.key_columns.begin(), kHiddenKeyColumns);
}

Schema remove_hidden_key(Schema schema) {
  std::erase_if(schema.columns,
                [](const ColumnSchema& column) { return is_hidden_column(column.id); });
  std::erase_if(schema.key_columns, is_hidden_column);
  return schema;
}

std::span<const ColumnId> get_primary_key(const Schema& schema) {
  return has_hidden_key(schema) ? std::span<const ColumnId>() : schema.key_columns;
}

HiddenKeyGenerator::HiddenKeyGenerator(uint64_t writer_id, std::chrono::microseconds wall_time)
    : writer_id_(writer_id),
      next_row_number_(static_cast<uint64_t>(wall_time.count()) * kRowNumbersPerMicrosecond) {}

HiddenKeyGenerator HiddenKeyGenerator::create_for_producer(ClientId client_id, uint64_t sequence) {
  std::string identity;
  ByteWriter writer(identity);
  writer.write_fixed(client_id.value);
  writer.write_fixed(sequence);
  HiddenKeyGenerator generator(hash_bytes(identity), {});
  generator.next_row_number_ = sequence * kRowNumbersPerSequence;
  return generator;
}

void HiddenKeyGenerator::prepend_keys(ColumnBatch& rows) {
  rows.columns.insert(rows.columns.begin(), kHiddenKeyColumns.size(), Column({TypeKind::kInt64}));
  for (size_t row = 0; row < rows.row_count; ++row) {
    auto column = rows.columns.begin();
    for (const int64_t value : generate_key()) column++->append_int64(value);
  }
}

bool lacks_hidden_keys(const Schema& schema, std::span<const WriteBatch> batches) {
  return has_hidden_key(schema) && std::ranges::any_of(batches, [&](const WriteBatch& batch) {
           return batch.rows.columns.size() + kHiddenKeyColumns.size() ==
                  schema.key_columns.size() + batch.spec.get_value_count();
         });
}

Result<void> check_keyless_operation(const Schema& schema, OperationKind kind) {
  if (kind == OperationKind::kInsert || !has_hidden_key(schema)) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the table has no primary key, so a native client can only insert and scan its "
                    "rows; use SQL to update or delete them");
}

}  // namespace nyala
