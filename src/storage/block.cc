#include "storage/block.h"

namespace nyala::storage {

void KeyCache::clear_cache() {
  index = {};
  excess_probe_count = 0;
  std::string().swap(bloom_filter);
  update_charge();
}

void KeyCache::age_cache() {
  if (charge.get_bytes() != 0 && pin_count == 0 && usage.advance_age()) clear_cache();
}

Block::Block(MemoryAccounts& accounts, const ColumnLayout& layout, uint64_t id)
    : undo(accounts.undo),
      keys(accounts.cache),
      id(id),
      accounts_(accounts),
      metadata_charge_(accounts.metadata) {
  add_slots(layout);
}

Block::~Block() {
  for (Slot& slot : slots) release_page(slot);
}

void Block::add_slots(const ColumnLayout& layout) {
  const size_t first_new_slot = slots.size();
  slots.reserve(layout.get_slot_count());
  slots.resize(std::max(first_new_slot, layout.get_slot_count()));
  for (const ColumnInfo& column : layout.get_columns()) {
    if (column.slot < first_new_slot) continue;
    slots[column.slot].bounds.add_value(view_value(column.default_value));
    has_only_dirty_pages = false;
  }
  update_metadata_charge();
}

void Block::restore_from(std::shared_ptr<const StoredBlock> stored_block) {
  stored = std::move(stored_block);
  summary = stored->summary;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (const StoredPage* page = stored->find_page(index)) {
      slots[index].bounds = page->bounds;
      slots[index].updated_at = page->updated_at;
    }
  }
  update_metadata_charge();
}

void Block::complete_flush(std::shared_ptr<const StoredBlock> stored_block,
                           const ColumnLayout& layout, Timestamp flush_timestamp) {
  stored = std::move(stored_block);
  undo.discard_through(flush_timestamp);
  has_dirty_page = has_only_dirty_pages = false;
  for (size_t index = 0; index < slots.size(); ++index) {
    Slot& slot = slots[index];
    const bool is_in_layout = layout.find_column_in_slot(index) != nullptr;
    if (!is_in_layout && index < layout.get_slot_count()) {
      release_page(slot);
    } else if (slot.is_dirty && is_in_layout &&
               std::max(slot.updated_at, summary.appended_at) <= flush_timestamp) {
      slot.bounds = stored->pages[index].bounds;
      slot.usage.record_use();
      update_charge(slot, false);
    }
    has_dirty_page |= slot.is_dirty;
  }
  update_metadata_charge();
}

void Block::cache_page(size_t slot_index, Page page) {
  slots[slot_index].page = std::move(page);
  update_charge(slots[slot_index], false);
}

void Block::add_dirty_page(size_t slot_index, Page page) {
  Slot& slot = slots[slot_index];
  slot.bounds = compute_bounds(page, page.get_row_count());
  slot.page = std::move(page);
  update_charge(slot, true);
}

void Block::age_pages() {
  keys.age_cache();
  if (pin_count != 0 || cached_units_ == 0) return;
  for (Slot& slot : slots) {
    if (slot.page && !slot.is_dirty && slot.usage.advance_age()) release_page(slot);
  }
}

void Block::evict_clean_pages() {
  for (Slot& slot : slots) {
    if (pin_count == 0 && !slot.is_dirty) release_page(slot);
  }
}

void Block::update_charge(Slot& slot, bool is_dirty) {
  const auto units =
      static_cast<uint32_t>(slot.page ? slot.page.get_size_bytes() / kChargeUnitBytes + 1 : 0);
  if (units == slot.charged_units && is_dirty == slot.is_dirty) return;
  const auto add_units = [&](bool is_dirty_account, int64_t unit_count) {
    if (unit_count == 0) return;
    if (!is_dirty_account) cached_units_ += unit_count;
    (is_dirty_account ? accounts_.dirty_pages : accounts_.cache)
        .add_bytes(unit_count * int64_t{kChargeUnitBytes});
  };
  add_units(is_dirty, units);
  add_units(slot.is_dirty, -int64_t{slot.charged_units});
  slot.charged_units = units;
  slot.is_dirty = is_dirty;
  has_dirty_page |= is_dirty;
}

void Block::release_page(Slot& slot) {
  slot.page = {};
  update_charge(slot, false);
}

void Block::update_metadata_charge() {
  size_t size_bytes = sizeof(Block) + slots.size() * sizeof(Slot);
  if (stored != nullptr) {
    size_bytes += sizeof(StoredBlock) + stored->pages.size() * sizeof(StoredPage) +
                  stored->undo_segments.size() * sizeof(UndoSegment) +
                  2 * (summary.min_key.size() + summary.max_key.size());
  }
  metadata_charge_.set_bytes(size_bytes);
}

}  // namespace nyala::storage
