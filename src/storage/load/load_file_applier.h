// Implements TabletStore::check_load_file and apply_load_file.
#pragma once

#include <optional>
#include <string>

#include "storage/load/load_file_reader.h"
#include "storage/store_state.h"

namespace nyala::storage {

class LoadFileApplier {
 public:
  explicit LoadFileApplier(StoreState& state) : state_(state) {}

  Result<bool> check_file(const std::string& path);
  Result<LoadFileOutcome> apply_file(Timestamp timestamp, const std::string& path,
                                     bool is_continued);

 private:
  /// The first row that insert_rows has not applied.
  struct Position {
    size_t rowset_index = 0;
    size_t block_index = 0;
    size_t row = 0;
  };

  /// Returns the live rowsets that may have a key of the file.
  RowsetList list_unchecked_rowsets(const std::string& path) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Returns nothing if the rows must be inserted one by one.
  Result<std::optional<LoadFileOutcome>> try_attach_file(Timestamp timestamp,
                                                         const LoadFileReader& reader);
  /// Returns false if the slice ends first.
  Result<bool> insert_rows(Timestamp timestamp, const LoadFileReader& reader);

  StoreState& state_;
  /// Only the writer uses it.
  Position position_;
  /// The last file for which check_file has found rowsets that will never have one of its keys.
  std::string checked_path_ ABSL_GUARDED_BY(state_.mutex);
  std::vector<uint64_t> disjoint_rowset_ids_ ABSL_GUARDED_BY(state_.mutex);
};

}  // namespace nyala::storage
