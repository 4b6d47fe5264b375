#include "storage/history/change_cursor.h"

#include <ranges>

#include "storage/read/snapshot_cursor.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {
namespace {

using Kind = ChangeSource::Kind;

/// Sets the bits of the rows whose value in the kInt64 `timestamps` is above `limit`, and clears
/// the others. Ignores NULLs.
template <class Element>
void select_later_elements(const Vector& timestamps, size_t row_count, Timestamp limit,
                           RowBitmap& rows) {
  const auto* elements = static_cast<const Element*>(timestamps.data);
  for (size_t start = 0; start < row_count; start += 64) {
    uint64_t word = 0;
    for (size_t row = std::min(start + 64, row_count); row-- > start;) {
      const uint64_t offset = timestamps.width == 0 ? 0 : elements[row];
      word = 2 * word + (timestamps.base + timestamps.multiplier * offset > limit.value);
    }
    rows[start / 64] = word;
  }
}

RowBitmap select_later_rows(const Vector& timestamps, size_t row_count, Timestamp limit) {
  const auto select_elements = timestamps.width == 8   ? select_later_elements<uint64_t>
                               : timestamps.width == 4 ? select_later_elements<uint32_t>
                               : timestamps.width == 2 ? select_later_elements<uint16_t>
                                                       : select_later_elements<uint8_t>;
  RowBitmap rows{};
  select_elements(timestamps, row_count, limit, rows);
  for (size_t word = 0; timestamps.null_bitmap && word < get_word_count(row_count); ++word) {
    rows[word] &= ~timestamps.null_bitmap[word];
  }
  return rows;
}

/// Reads the sources one after another, and hides their unchanged rows.
class ChangeCursor final : public BlockCursor {
 public:
  ChangeCursor(std::shared_ptr<const ChangeSources> sources, const RowSelection& selection,
               size_t part_index, size_t part_count)
      : sources_(std::move(sources)),
        later_(*sources_->later),
        selection_(selection),
        part_index_(part_index),
        part_count_(part_count) {}

  Result<size_t> advance_block() override {
    has_changed_rows_ = false;
    for (; source_index_ < sources_->list.size(); ++source_index_, cursor_.reset()) {
      if (!cursor_) cursor_.emplace(get_source().rows, selection_, part_index_, part_count_);
      ASSIGN_OR_RETURN(row_count_, cursor_->advance_block());
      if (row_count_ != 0) return row_count_;
    }
    return 0;
  }

  BlockStatistics get_statistics(ColumnId column) override {
    return cursor_->get_statistics(column);
  }

  Result<const uint64_t*> read_visible_rows() override {
    if (!has_changed_rows_) RETURN_IF_ERROR(find_changed_rows());
    has_changed_rows_ = true;
    return changed_rows_.data();
  }

  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override {
    if (column != kChangeColumnId) return cursor_->read_column(column, selected_rows);
    RETURN_IF_ERROR(read_visible_rows());
    return Vector{.encoding = VectorEncoding::kPlain, .data = labels_.data()};
  }

 private:
  /// A row of the current block, and a row of the later snapshot's rowsets with the same key.
  struct RowPair {
    size_t row = 0;
    RowLocation later;
  };

  const ChangeSource& get_source() const { return sources_->list[source_index_]; }

  /// Calls `visit(size_t row)` for each set bit of changed_rows_.
  void visit_changed_rows(const auto& visit) const {
    for (size_t word = 0; word < get_word_count(row_count_); ++word) {
      for (uint64_t bits = changed_rows_[word]; bits != 0; bits &= bits - 1) {
        visit(64 * word + std::countr_zero(bits));
      }
    }
  }

  void restrict_changed_rows(const uint64_t* rows) {
    for (size_t word = 0; word < get_word_count(row_count_); ++word)
      changed_rows_[word] &= rows[word];
  }

  Result<void> find_changed_rows() {
    labels_.resize(std::max(labels_.size(), row_count_ + kVectorPaddingBytes));
    if (get_source().kind == Kind::kTombstones) return find_tombstones();
    changed_rows_ = {};
    std::fill_n(changed_rows_.begin(), row_count_ / 64, ~uint64_t{0});
    changed_rows_[row_count_ / 64] = (uint64_t{1} << row_count_ % 64) - 1;
    ASSIGN_OR_RETURN(const uint64_t* visible_rows, cursor_->read_visible_rows());
    if (visible_rows != nullptr) restrict_changed_rows(visible_rows);
    return get_source().kind == Kind::kLaterRows ? find_written_rows() : find_removed_rows();
  }

  Result<void> find_tombstones() {
    const Timestamp since = sources_->selection.since;
    const Timestamp last_earlier_expiry =
        since ? convert_to_timestamp(make_deletion_flag(later_.get_schema(), since)) : Timestamp();
    ASSIGN_OR_RETURN(changed_rows_, cursor_->read_tombstones(
                                        std::max(sources_->tombstone_time, last_earlier_expiry)));
    if (last_earlier_expiry > sources_->tombstone_time) {
      // A provisional tombstone from the timestamp after `since` has that expiry.
      ASSIGN_OR_RETURN(const RowBitmap tombstones,
                       cursor_->read_tombstones({last_earlier_expiry.value - 1}));
      if (tombstones != changed_rows_) {
        ASSIGN_OR_RETURN(const Vector last_writes, cursor_->read_column(kLastWriteColumnId, {}));
        const RowBitmap later_rows = select_later_rows(last_writes, row_count_, since);
        for (size_t word = 0; word < get_word_count(row_count_); ++word)
          changed_rows_[word] |= tombstones[word] & later_rows[word];
      }
    }
    visit_changed_rows([this](size_t row) { labels_[row] = kDeleteChange; });
    return {};
  }

  Result<void> find_written_rows() {
    if (const Timestamp since = sources_->selection.since) {
      ASSIGN_OR_RETURN(const Vector last_writes, cursor_->read_column(kLastWriteColumnId, {}));
      restrict_changed_rows(select_later_rows(last_writes, row_count_, since).data());
    }
    visit_changed_rows([this](size_t row) { labels_[row] = kUpsertChange; });
    return {};
  }

  Result<void> find_removed_rows() {
    visit_changed_rows([this](size_t row) { labels_[row] = kDeleteChange; });
    RowsetPins pins;
    ASSIGN_OR_RETURN(const std::vector<RowPair> pairs, locate_later_rows(pins));
    const auto has_same_block = [](const RowPair& left, const RowPair& right) {
      return left.later.block == right.later.block;
    };
    for (const auto block_pairs : pairs | std::views::chunk_by(has_same_block)) {
      RETURN_IF_ERROR(compare_later_rows(block_pairs));
    }
    return {};
  }

  /// The result is grouped by block, and is valid while `pins` exist.
  Result<std::vector<RowPair>> locate_later_rows(RowsetPins& pins) {
    constexpr size_t kKeysPerLock = 64;
    const RowLocation first = cursor_->get_first_location();
    std::vector<RowPair> unmoved;
    visit_changed_rows(
        [&](size_t row) { unmoved.push_back({row, {first.block, first.row + row}}); });
    // A key stays in its row for as long as its rowset is live.
    if (get_source().kind == Kind::kKeptRows) return unmoved;

    StoreState& state = *later_.state;
    std::vector<RowPair> pairs;
    std::vector<KeySegment> segments;
    StoreLock lock(state.mutex);
    ASSIGN_OR_RETURN(KeyReader keys,
                     KeyReader::open_reader(state, lock, *later_.layout, *first.block));
    for (const auto& [index, pair] : std::views::enumerate(unmoved)) {
      const HashedKey key(keys.read_key(pair.later.row));
      segments.clear();
      RETURN_IF_ERROR(collect_segments(state, lock, *later_.version, key.key, segments, pins,
                                       LoadMode::kMayBlock));
      // A key that a merge has purged after the later snapshot may be in the tail too.
      for (const KeySegment& segment : segments) {
        ASSIGN_OR_RETURN(const RowLocation location,
                         find_row(state, lock, *later_.layout, segment, key, LoadMode::kMayBlock));
        if (location) pairs.push_back({pair.row, location});
      }
      if (index % kKeysPerLock == kKeysPerLock - 1) run_unlocked(lock, [] {});
    }
    lock.unlock();
    std::ranges::sort(pairs, {}, [](const RowPair& pair) { return pair.later.block->id; });
    return pairs;
  }

  /// Relabels or hides the rows that are not deleted. The later rows of `pairs` are of one block.
  Result<void> compare_later_rows(std::span<const RowPair> pairs) {
    const ColumnLayout& layout = *later_.layout;
    const ChangeSelection& selection = sources_->selection;
    BlockReader reader(*later_.state, layout, later_.timestamp);
    StoreLock lock(later_.state->mutex);
    ASSIGN_OR_RETURN(const size_t row_count, reader.open_block(lock, *pairs.front().later.block));
    lock.unlock();
    ASSIGN_OR_RETURN(const Page deleted, reader.read_page(layout.get_deleted_column()));
    Page last_writes;
    if (selection.includes_replaced_rows) {
      ASSIGN_OR_RETURN(last_writes, reader.read_page(layout.get_last_write_column()));
    }
    for (const auto& [row, later] : pairs) {
      if (later.row >= row_count || !deleted.is_null(later.row)) continue;
      if (last_writes && convert_to_timestamp(last_writes.get_value(later.row)) > selection.since) {
        labels_[row] = kReplacedChange;
      } else {
        clear_bit(changed_rows_.data(), row);
      }
    }
    return {};
  }

  const std::shared_ptr<const ChangeSources> sources_;
  const Snapshot& later_;
  const RowSelection selection_;
  const size_t part_index_;
  const size_t part_count_;
  size_t source_index_ = 0;
  std::optional<SnapshotCursor> cursor_;

  // These describe the current block.
  size_t row_count_ = 0;
  bool has_changed_rows_ = false;
  RowBitmap changed_rows_{};
  /// By row. Only those of changed_rows_ are set.
  std::vector<std::string_view> labels_;
};

}  // namespace

std::unique_ptr<BlockCursor> open_change_cursor(std::shared_ptr<const ChangeSources> sources,
                                                const RowSelection& selection, size_t part_index,
                                                size_t part_count) {
  return std::make_unique<ChangeCursor>(std::move(sources), selection, part_index, part_count);
}

}  // namespace nyala::storage
