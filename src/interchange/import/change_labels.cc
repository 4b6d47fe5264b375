#include "interchange/import/change_labels.h"

#include <arrow/api.h>

#include "common/data/hidden_key.h"
#include "common/data/row_change.h"
#include "interchange/arrow/arrow_text.h"
#include "interchange/arrow/write_splitting.h"

namespace nyala {

std::optional<int> find_label_field(const InputFile& file, const Schema& schema) {
  const int index = file.fields->num_fields() - file.partition_field_count - 1;
  if (index < 1) return std::nullopt;
  Schema other_fields;
  for (int other = 0; other < index; ++other)
    other_fields.columns.push_back({.name = file.fields->field(other)->name()});
  const std::string& name = file.fields->field(index)->name();
  if (name != add_change_column(std::move(other_fields)).columns.back().name ||
      schema.find_column(name) != nullptr) {
    return std::nullopt;
  }
  return index;
}

Result<std::vector<bool>> read_deletion_flags(const InputBatch& batch, int field_index,
                                              const Schema& schema) {
  ASSIGN_OR_RETURN(const auto text, convert_result(format_array(*batch.rows->column(field_index))));
  const auto& labels = static_cast<const arrow::StringArray&>(*text);
  std::vector<bool> is_deletion(labels.length());
  for (int64_t row = 0; row < labels.length(); ++row) {
    const std::string_view label = labels.IsNull(row) ? "" : labels.GetView(row);
    is_deletion[row] = label == kDeleteChange;
    if (label == kUpsertChange || (is_deletion[row] && !has_hidden_key(schema))) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "{}, column {:?}, value {}: {}. To store the labels, give the table that column",
        batch.describe_position(row), batch.rows->column_name(field_index), quote_excerpt(label),
        is_deletion[row]           ? "the table has no primary key to find the row by"
        : label == kReplacedChange ? "the earlier version of a row cannot be applied"
                                   : "expected upsert or delete");
  }
  return is_deletion;
}

std::vector<WriteBatch> split_deletions(const Schema& schema, WriteBatch write,
                                        std::vector<const std::vector<bool>*> presence,
                                        const std::vector<bool>& is_deletion) {
  const size_t key_column_count = schema.key_columns.size();
  const std::vector<bool> all_rows(write.rows.row_count, true);
  presence.resize(write.spec.assignments.size(), &all_rows);
  // Only the deletions have this column, so they get batches of their own.
  presence.push_back(&is_deletion);
  write.spec.assignments.push_back({kChangeColumnId});
  write.rows.columns.push_back(Column(write.rows.columns.front()));
  std::vector<WriteBatch> parts = split_by_presence(write, key_column_count, presence);
  for (auto& [spec, rows] : parts) {
    if (!std::ranges::contains(spec.assignments, kChangeColumnId, &Assignment::column)) continue;
    spec.kind = OperationKind::kDelete;
    for (ptrdiff_t index = std::ssize(spec.assignments); index-- > 0;) {
      if (spec.assignments[index].column == schema.version_column) continue;
      spec.assignments.erase(spec.assignments.begin() + index);
      rows.columns.erase(rows.columns.begin() + std::ssize(schema.key_columns) + index);
    }
  }
  return parts;
}

}  // namespace nyala
