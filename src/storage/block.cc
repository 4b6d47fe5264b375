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

const OldVersion* OldVersionCache::find_version(Timestamp timestamp) {
  const auto version = std::ranges::find(versions_, timestamp, &OldVersion::timestamp);
  if (version == versions_.end()) return nullptr;
  usage_.record_use();
  return &*version;
}

void OldVersionCache::add_page(Timestamp timestamp, size_t row_count, size_t slot_index,
                               const Page& page) {
  auto version = std::ranges::find(versions_, timestamp, &OldVersion::timestamp);
  if (version == versions_.end()) {
    if (std::ssize(versions_) == kMaxVersionCount)
      versions_.erase(std::ranges::min_element(versions_, {}, &OldVersion::is_leased));
    version = versions_.insert(versions_.end(), {timestamp, row_count});
  }
  if (page) {
    version->pages.resize(std::max(version->pages.size(), slot_index + 1));
    version->pages[slot_index] = page;
  }
  update_charge();
}

void OldVersionCache::update_charge() {
  size_t size_bytes = 0;
  for (const OldVersion& cached : versions_) {
    size_bytes += sizeof cached + cached.pages.size() * sizeof(Page);
    for (const Page& other : cached.pages) size_bytes += other ? other.get_size_bytes() : 0;
  }
  charge_.set_bytes(size_bytes);
}

void OldVersionCache::mark_leased_versions(std::span<const Timestamp> leases) {
  for (OldVersion& version : versions_) {
    version.is_leased = std::ranges::binary_search(leases, version.timestamp);
    if (version.is_leased) usage_.record_costly_use();
  }
}

void OldVersionCache::retain_leased_versions(std::span<const Timestamp> leases) {
  mark_leased_versions(leases);
  std::erase_if(versions_, [](const OldVersion& version) { return !version.is_leased; });
  versions_.shrink_to_fit();
  update_charge();
}

std::vector<Slot> create_slots(const ColumnLayout& layout, const StoredPageList& pages) {
  std::vector<Slot> slots(layout.get_slot_count());
  for (size_t index = 0; index < slots.size(); ++index) {
    const PageSummary summary = pages.get_summary(index, layout.get_default_bounds(index));
    slots[index].bounds = summary.bounds;
    slots[index].updated_at = summary.updated_at;
  }
  return slots;
}

Block::Block(MemoryAccounts& accounts, uint64_t id)
    : undo(accounts.undo),
      keys(accounts.cache),
      old_versions(accounts.cache),
      id(id),
      accounts_(accounts),
      slot_charge_(accounts) {}

Block::~Block() {
  for (Slot& slot : slots) release_page(slot);
  set_rowset_share(0, false);
}

void Block::join_rowset(BlockGroup& group, RowsetIndexes& indexes, size_t block_index) {
  indexes_ = &indexes;
  block_index_ = static_cast<uint32_t>(block_index);
  group_ = &group;
  update_metadata_charge();
}

void Block::add_slots(const ColumnLayout& layout) {
  slots.reserve(layout.get_slot_count());
  for (size_t index = slots.size(); index < layout.get_slot_count(); ++index) {
    slots.emplace_back().bounds = layout.get_default_bounds(index);
    has_only_dirty_pages = false;
  }
  update_metadata_charge();
}

void Block::restore_from(BlockImage image, const ColumnLayout& layout) {
  stored = std::move(image.block);
  summary = stored->summary;
  if (image.pages == nullptr) return;
  std::vector<Slot> stored_slots = create_slots(layout, *image.pages);
  // A merge has cached some of the pages that it wrote.
  for (size_t index = 0; index < slots.size(); ++index) {
    stored_slots[index].page = std::move(slots[index].page);
    stored_slots[index].charged_units = slots[index].charged_units;
  }
  restore_slots(std::move(image.pages), std::move(stored_slots));
}

void Block::restore_slots(std::shared_ptr<const StoredPageList> pages,
                          std::vector<Slot> stored_slots) {
  if (std::exchange(stored_pages, std::move(pages)) != nullptr) page_list_usage.record_costly_use();
  slots = std::move(stored_slots);
  if (saved_writes != nullptr) {
    for (const auto& [column, cells] : saved_writes->get_columns()) {
      Slot& slot = slots[saved_writes->get_layout().find_column(column)->slot];
      slot.bounds.add_bounds(cells.bounds);
      slot.updated_at =
          std::max(slot.updated_at, std::min(cells.updated_at, get_last_saved_write_time()));
      slot.has_deferred_cells = true;
    }
  }
  if (deferred != nullptr) {
    deferred->visit_all_cells([&](const ColumnInfo& column, const ValueView& value,
                                  Timestamp time) { record_deferred_cell(column, value, time); });
  }
  slot_usage.record_use();
  // The statistics of the rowset may have only its total for this block.
  report_change();
  update_metadata_charge();
}

void Block::try_evict_slots() {
  if (!has_slots() || pin_count != 0 || cached_units_ != 0 || has_unsaved_slots() ||
      slot_pin_count.load(std::memory_order_acquire) != 0) {
    return;
  }
  std::vector<Slot>().swap(slots);
  if (!page_list_usage.has_recent_use()) stored_pages.reset();
  slot_usage = {};
  update_metadata_charge();
}

void Block::complete_flush(const BlockImage& image, const ColumnLayout& layout,
                           Timestamp flush_timestamp) {
  stored = image.block;
  summary.deleted_row_weight = stored->summary.deleted_row_weight;
  if ((has_slots() || stored_pages != nullptr) && image.pages != nullptr)
    stored_pages = image.pages;
  undo.discard_through(flush_timestamp);
  report_change();
  if (has_deferred_write(flush_timestamp)) discard_deferred_writes(flush_timestamp);
  has_dirty_page = has_only_dirty_pages = false;
  for (size_t index = 0; index < slots.size(); ++index) {
    Slot& slot = slots[index];
    const bool is_unchanged = std::max(slot.updated_at, summary.appended_at) <= flush_timestamp;
    if (layout.find_column_in_slot(index) == nullptr) {
      if (index < layout.get_slot_count()) release_page(slot);
    } else if ((slot.is_dirty || slot.has_deferred_cells) && stored_pages->has_page(index)) {
      if (is_unchanged) slot.bounds = stored_pages->get_summary(index, {}).bounds;
      // Without undo, every later change is deferred and has not reached the page.
      if (slot.is_dirty && (is_unchanged || undo.is_empty())) {
        slot.usage.record_use();
        update_charge(slot, false);
      }
    }
    slot.has_deferred_cells &= slot.updated_at > flush_timestamp;
    has_dirty_page |= slot.is_dirty;
  }
  update_metadata_charge();
}

void Block::complete_run_flush(const BlockImage& image,
                               const std::shared_ptr<const SavedWrites>& writes,
                               Timestamp flush_timestamp) {
  // Otherwise it has no record in the runs, or the writer has applied them during the flush.
  if (has_deferred_write(flush_timestamp)) saved_writes = writes;
  discard_writes_through(deferred, flush_timestamp);
  if (image.block == nullptr || image.block == stored) return;
  stored = image.block;
  if (stored_pages != nullptr && image.pages != nullptr) stored_pages = image.pages;
  update_metadata_charge();
}

void Block::discard_deferred_writes(Timestamp flush_timestamp) {
  std::vector<UndoChunk> chunks;
  if (std::exchange(saved_writes, nullptr) != nullptr) {
    for (Slot& slot : slots) {
      NYALA_CHECK(!slot.is_dirty);
      if (slot.has_deferred_cells) release_page(slot);
    }
  } else if (has_slots()) {
    chunks = deferred->collect_chunks();
  }
  for (const UndoRecord& record : split_chunks(chunks, {}, flush_timestamp)) {
    visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      Slot& slot = slots[deferred->get_layout()->find_column(id)->slot];
      if (slot.page && slot.page.set_value(record.row, value)) update_charge(slot, slot.is_dirty);
    });
  }
  summary.deleted_row_count = stored->summary.deleted_row_count;
  summary.string_bytes = stored->summary.string_bytes;
  discard_writes_through(deferred, flush_timestamp);
}

void Block::mark_stale() {
  is_change_reported = true;
  stale_block_indexes_->push_back(block_index_);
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
  has_recent_miss = false;
  keys.excess_probe_count /= 2;
  keys.age_cache();
  old_versions.age_versions();
  if (pin_count != 0) return;
  for (size_t index = 0; index < slots.size() && cached_units_ != 0; ++index) {
    Slot& slot = slots[index];
    if (slot.page && !slot.is_dirty && slot.usage.advance_age()) release_page(slot);
  }
  if (slot_usage.advance_age()) try_evict_slots();
  if (page_list_usage.advance_age() && !has_slots() &&
      std::exchange(stored_pages, nullptr) != nullptr)
    update_metadata_charge();
}

void Block::evict_clean_pages() {
  for (Slot& slot : slots) {
    if (pin_count == 0 && !slot.is_dirty) release_page(slot);
  }
  try_evict_slots();
}

void Block::update_charge(Slot& slot, bool is_dirty) {
  const auto units =
      static_cast<uint32_t>(slot.page ? slot.page.get_size_bytes() / kChargeUnitBytes + 1 : 0);
  if (units == slot.charged_units && is_dirty == slot.is_dirty) return;
  accounts_.record_block(summary.string_bytes);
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
  if (is_dirty && !std::exchange(has_dirty_page, true)) update_metadata_charge();
}

void Block::release_page(Slot& slot) {
  slot.page = {};
  update_charge(slot, false);
}

void Block::update_metadata_charge() {
  accounts_.record_block(summary.string_bytes);
  slot_charge_.set_state(
      slots.capacity() * sizeof(Slot) + (stored_pages ? stored_pages->get_size_bytes() : 0),
      has_unsaved_slots() ? 1 : 0);
  set_rowset_share(
      sizeof(Block) + summary.get_heap_bytes() + (stored ? stored->get_size_bytes() : 0),
      has_unsaved_slots());
}

void Block::set_rowset_share(size_t size_bytes, bool is_unsaved) {
  if (group_ == nullptr) return;
  group_->charge.add_state(static_cast<int64_t>(size_bytes) - charged_bytes_,
                           int{is_unsaved} - int{is_counted_unsaved_});
  charged_bytes_ = static_cast<uint32_t>(size_bytes);
  is_counted_unsaved_ = is_unsaved;
}

}  // namespace nyala::storage
