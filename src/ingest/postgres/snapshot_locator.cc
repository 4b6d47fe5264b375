#include "ingest/postgres/snapshot_locator.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr auto kBatchTimeout = std::chrono::milliseconds(100);

}  // namespace

Result<bool> SnapshotLocator::changes_copied_table(const SourceTransaction& transaction) const {
  RowMessage row;
  for (ByteReader reader(transaction.messages.bytes.get_view()); !reader.is_at_end();) {
    const std::string_view message = reader.read_string();
    if (is_row_change(get_message_kind(message))) {
      RETURN_IF_ERROR(decode_row_message(message, row));
      if (table_oids_.contains(row.table_oid)) return true;
    } else if (get_message_kind(message) == PgoutputMessageKind::kTruncate) {
      ASSIGN_OR_RETURN(const std::vector<uint32_t> oids, decode_truncate_message(message));
      if (std::ranges::find_first_of(oids, table_oids_) != oids.end()) return true;
    }
  }
  return false;
}

void SnapshotLocator::add_visible_commit(Lsn end_lsn) {
  visible_lsn_ = std::max(visible_lsn_, end_lsn);
  has_visible_transaction_ = true;
}

Result<void> SnapshotLocator::read_stream(const TransactionVisibility& visibility, Lsn end_lsn) {
  std::erase_if(invisible_transactions_, [&](const InvisibleTransaction& transaction) {
    if (!visibility.is_visible(transaction.id)) return false;
    add_visible_commit(transaction.end_lsn);
    return true;
  });
  while (read_lsn_ < end_lsn) {
    ASSIGN_OR_RETURN(const TransactionBatch batch, stream_.take_batch(kBatchTimeout));
    read_lsn_ = batch.end_lsn;
    for (const SourceTransaction& transaction : batch.transactions) {
      if (visibility.is_visible(transaction.id)) {
        add_visible_commit(transaction.commit.end_lsn);
        continue;
      }
      ASSIGN_OR_RETURN(const bool is_relevant, changes_copied_table(transaction));
      invisible_transactions_.emplace_back(transaction.id, transaction.commit.end_lsn, is_relevant);
    }
  }
  return {};
}

std::optional<Lsn> SnapshotLocator::find_position() const {
  for (const InvisibleTransaction& transaction : invisible_transactions_) {
    if (transaction.end_lsn > visible_lsn_) return visible_lsn_;
    if (transaction.changes_copied_table) return std::nullopt;
  }
  return read_lsn_;
}

std::vector<uint32_t> SnapshotLocator::list_invisible_ids(Lsn position) const {
  std::vector<uint32_t> ids;
  for (const InvisibleTransaction& transaction : invisible_transactions_) {
    if (transaction.end_lsn <= position) ids.push_back(transaction.id);
  }
  return ids;
}

}  // namespace nyala
