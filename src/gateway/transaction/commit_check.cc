#include "gateway/transaction/commit_check.h"

#include <algorithm>
#include <map>

#include "gateway/backend_client.h"
#include "gateway/relation_table.h"
#include "gateway/transaction/column_rows.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/pending_rows.h"
#include "gateway/transaction/write_errors.h"

namespace nyala {
namespace {

constexpr size_t kMaxCheckedRows = 32768;

/// Checks the chunks of one relation, many small ones per request.
class RelationCheck {
 public:
  RelationCheck(WriteBuffer& buffer, Oid relation_id)
      : buffer_(buffer),
        relation_(relation_id, NoLock),
        table_(open_table_for_scan(relation_.get_relation())) {}

  /// `rows` are those that the commit will send.
  void add_chunk(const WriteChunk& chunk, std::span<const uint32_t> rows) {
    has_deletions_ |= chunk.spec.kind == OperationKind::kDelete;
    if (table_ == nullptr || rows.empty()) return;
    if (chunk.spec.unchanged_since) {
      // An update without assignments only tests its condition.
      probes_.push_back(
          {{.kind = OperationKind::kUpdate, .unchanged_since = chunk.spec.unchanged_since},
           select_rows(buffer_.load_batch(chunk)->rows, rows, chunk.key_column_count)});
      probe_count_ += rows.size();
    } else if (chunk.spec.kind == OperationKind::kInsert && IsTransactionBlock()) {
      add_inserted_keys(chunk, rows);
    }
    if (probe_count_ + inserted_keys_.size() >= kMaxCheckedRows) check_rows();
  }

  void check_rows() {
    if (!probes_.empty()) check_probes();
    if (!inserted_keys_.empty()) check_inserted_keys();
  }

 private:
  void add_inserted_keys(const WriteChunk& chunk, std::span<const uint32_t> rows) {
    const std::shared_ptr<const WriteBatch> batch = buffer_.load_batch(chunk);
    for (const uint32_t row : rows) {
      std::string key;
      append_row_key(key, batch->rows, chunk.key_column_count, row);
      const bool follows_deletion =
          has_deletions_ && !chunk.options.replaces_earlier &&
          !buffer_.list_operations(chunk.relation_id, key, chunk.first_operation).empty();
      if (follows_deletion) continue;
      inserted_keys_.push_back(std::move(key));
      insertions_.push_back(chunk.first_operation + row);
    }
  }

  void check_probes() {
    const WriteResult result = get_or_throw(get_backend_client().write_rows(
        get_write_session(), table_, probes_, {.timeout = get_commit_timeout()}));
    if (result.error) {
      // A probe changes nothing, so the transaction's outcome is known.
      const bool is_unknown = result.error->code == ErrorCode::kOutcomeUnknown;
      throw_error(
          {is_unknown ? ErrorCode::kUnavailable : result.error->code, result.error->message});
    }
    if (std::ranges::count(result.outcomes, RowOutcome::kSkipped) != std::ssize(result.outcomes)) {
      throw make_conflict_error();
    }
    probes_.clear();
    probe_count_ = 0;
  }

  void check_inserted_keys() {
    const auto stored_rows = read_pending_rows(relation_.get_relation(),
                                               {.keys = inserted_keys_, .expects_absence = true});
    for (size_t index = 0; !stored_rows.empty() && index < inserted_keys_.size(); ++index) {
      if (!stored_rows.contains(inserted_keys_[index])) continue;
      const WriteChunk& chunk = buffer_.find_chunk(insertions_[index]);
      throw make_row_error(
          relation_.get_relation(),
          chunk.options.is_plain_insert ? RowOutcome::kDuplicateKey : RowOutcome::kConflict,
          buffer_.load_batch(chunk)->rows, insertions_[index] - chunk.first_operation);
    }
    inserted_keys_.clear();
    insertions_.clear();
  }

  WriteBuffer& buffer_;
  const OpenRelation relation_;
  const TableHandle table_;
  bool has_deletions_ = false;
  std::vector<WriteBatch> probes_;
  size_t probe_count_ = 0;
  std::vector<std::string> inserted_keys_;
  std::vector<OperationIndex> insertions_;
};

}  // namespace

void check_for_conflicts(WriteBuffer& buffer) {
  if (buffer.get_operation_count() <= 1) return;
  const std::vector<bool> is_live = buffer.find_live_operations();
  std::map<Oid, RelationCheck> checks;
  for (const WriteChunk& chunk : buffer.get_chunks()) {
    if (chunk.discarded_by) continue;
    checks.try_emplace(chunk.relation_id, buffer, chunk.relation_id)
        .first->second.add_chunk(chunk, list_live_rows(chunk, is_live));
  }
  for (auto& [relation_id, check] : checks) check.check_rows();
}

}  // namespace nyala
