#include "storage/index/rowset_index.h"

#include "exec/plan/index_filter.h"
#include "storage/index/key_index.h"

namespace nyala::storage {

static_assert(BlockSet().size() == KeyIndex::kMaxBlockCount);

RowsetIndex::RowsetIndex(MemoryAccounts& accounts, ColumnId column, bool is_complete)
    : column_(column),
      is_complete_(is_complete),
      accounts_(accounts),
      unsaved_charge_(accounts.unsaved_metadata),
      pinned_charge_(accounts.metadata) {
  pinned_charge_.set_bytes(sizeof(RowsetIndex) + 2 * sizeof(CachedRun));
}

void RowsetIndex::age_runs() {
  for (CachedRun* cached : {base_.get(), delta_.get()}) {
    if (cached == nullptr || cached->chunks.empty() || !cached->usage.advance_age()) continue;
    decltype(cached->chunks)().swap(cached->chunks);
    cached->missed_chunk_count = 0;
    cached->charge.set_bytes(0);
    cached->reservation.reset();
  }
}

StoredIndex RowsetIndex::get_stored() const {
  return {column_, horizon_, delta_cost_, base_ ? base_->run : IndexRun(),
          delta_ ? delta_->run : IndexRun()};
}

void RowsetIndex::begin_flush() {
  // The first set has entries only if the previous flush failed.
  if (!flushed_entries_.is_empty()) {
    flushed_entries_.add_entries(std::exchange(recent_entries_, {}));
    update_charge();
  } else {
    std::swap(flushed_entries_, recent_entries_);
  }
}

void RowsetIndex::complete_flush(const std::optional<StoredIndex>& stored) {
  flushed_entries_ = {};
  update_charge();
  if (!stored) return;
  is_complete_ = true;
  horizon_ = stored->horizon;
  delta_cost_ = stored->delta_cost;
  set_run(base_, stored->base);
  set_run(delta_, stored->delta);
}

void RowsetIndex::set_run(std::shared_ptr<CachedRun>& cached, const IndexRun& run) {
  if (run.entry_count == 0) return cached.reset();
  if (cached == nullptr || cached->run.chunk_table.file != run.chunk_table.file ||
      cached->run.chunk_table.offset != run.chunk_table.offset) {
    cached = std::make_shared<CachedRun>(run, accounts_.cache);
  }
}

void RowsetIndex::update_charge() {
  unsaved_charge_.set_bytes(recent_entries_.get_size_bytes() + flushed_entries_.get_size_bytes());
}

bool RowsetIndexes::apply_layout(MemoryAccounts& accounts, const ColumnLayout& layout,
                                 bool is_rowset_empty) {
  const auto is_dropped = [&](const std::shared_ptr<RowsetIndex>& index) {
    const ColumnInfo* column = layout.find_column(index->get_column());
    return column == nullptr || !column->is_indexed;
  };
  bool is_changed = std::erase_if(indexes_, is_dropped) != 0;
  for (const ColumnInfo& column : layout.get_columns()) {
    if (!column.is_indexed || find_index(column.id) != nullptr) continue;
    indexes_.push_back(std::make_shared<RowsetIndex>(accounts, column.id, is_rowset_empty));
    is_changed = true;
  }
  return is_changed;
}

void RowsetIndexes::add_value(ColumnId column, const ValueView& value, size_t block_index) {
  RowsetIndex* index = find_index(column);
  if (index == nullptr || is_null(value)) return;
  index->add_entry(make_index_entry(exec::hash_indexed_value(value), block_index));
}

}  // namespace nyala::storage
