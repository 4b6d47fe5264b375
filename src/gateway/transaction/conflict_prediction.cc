#include "gateway/transaction/conflict_prediction.h"

#include <algorithm>
#include <map>
#include <set>

#include "gateway/catalog/relation_table.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/buffer/pending_rows.h"

namespace nyala {
namespace {

constexpr size_t kMaxGroupRowCount = 4096;

bool is_expected_outcome(const WriteChunk& chunk, const WriteSpec& spec, RowOutcome outcome) {
  if (chunk.role == ChunkRole::kOperation && !chunk.options.is_predicted) return true;
  const auto is_kept = [](const Assignment& assignment) {
    return assignment.update_action == UpdateAction::kKeep;
  };
  // Unlike a tablet, apply_operation counts an update without a change as applied.
  if (outcome == RowOutcome::kUpdated && !spec.is_rewrite && spec.program.empty() &&
      std::ranges::all_of(spec.assignments, is_kept)) {
    outcome = RowOutcome::kSkipped;
  }
  return chunk.options.allowed_outcomes.has_outcome(outcome);
}

/// `chunks` are consecutive among those of their relation.
bool has_changed_group_outcome(WriteBuffer& buffer, std::span<const WriteChunk* const> chunks) {
  const OpenRelation relation(chunks.front()->relation_id, NoLock);
  const std::shared_ptr<const RelationTable> local = get_relation_table(relation.get_relation());
  RowRequest request{.operation_limit = chunks.front()->first_operation};
  std::set<ColumnId> columns;
  for (const WriteChunk* chunk : chunks) {
    const std::shared_ptr<const WriteBatch> batch = buffer.load_batch(*chunk);
    request.keys.append_range(encode_keys(batch->rows, chunk->key_column_count));
    columns.insert_range(list_input_columns(batch->spec));
  }
  request.columns.assign_range(columns);
  auto rows = read_pending_rows(relation.get_relation(), std::move(request));
  for (const WriteChunk* chunk : chunks) {
    const std::shared_ptr<const WriteBatch> batch = buffer.load_batch(*chunk);
    const std::vector<std::string> keys = encode_keys(batch->rows, chunk->key_column_count);
    for (size_t row = 0; row < keys.size(); ++row) {
      const RowOutcome outcome = apply_operation(local->schema, *batch, row, rows[keys[row]]);
      if (!is_expected_outcome(*chunk, batch->spec, outcome)) return true;
    }
  }
  return false;
}

}  // namespace

void copy_version_checks(WriteBuffer& buffer, WriteBuffer& checks) {
  for (const WriteChunk& check : buffer.get_checks()) {
    if (!check.is_version_check) continue;
    checks.set_stored_table(check.relation_id, buffer.get_stored_table(check.relation_id));
    WriteChunk& copy = checks.append_check(check.relation_id, check.role, *buffer.load_batch(check),
                                           check.options.allowed_outcomes, 0);
    copy.discarded_by = check.discarded_by;
  }
}

bool has_changed_outcome(WriteBuffer& buffer) {
  struct ChunkGroup {
    std::vector<const WriteChunk*> chunks;
    size_t row_count = 0;
  };
  std::map<Oid, ChunkGroup> groups;
  for (const WriteChunk* chunk : order_chunks(buffer)) {
    if (chunk->is_version_check || chunk->discarded_by || !chunk->options.has_stored_table)
      continue;
    ChunkGroup& group = groups[chunk->relation_id];
    if (group.row_count >= kMaxGroupRowCount &&
        has_changed_group_outcome(buffer, std::exchange(group, {}).chunks)) {
      return true;
    }
    group.chunks.push_back(chunk);
    group.row_count += chunk->row_count;
  }
  return std::ranges::any_of(groups, [&](const auto& entry) {
    return has_changed_group_outcome(buffer, entry.second.chunks);
  });
}

}  // namespace nyala
