#include "interchange/import/duplicate_keys.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "interchange/key_description.h"

namespace nyala {
namespace {

struct KeyOccurrence {
  std::string encoded_key;
  std::string position;
};

Result<std::vector<KeyOccurrence>> find_occurrences(const FileConverter& converter,
                                                    const absl::flat_hash_set<KeyHash>& hashes,
                                                    const InputBatch& batch) {
  ASSIGN_OR_RETURN(const ColumnBatch keys, converter.convert_keys(batch));
  std::vector<KeyOccurrence> occurrences;
  std::string key;
  for (size_t row = 0; row < keys.row_count; ++row) {
    key.clear();
    append_row_key(key, keys, keys.columns.size(), row);
    if (hashes.contains(compute_key_hash(key)))
      occurrences.push_back({key, batch.describe_position(row)});
  }
  return occurrences;
}

}  // namespace

void append_key_hashes(const ColumnBatch& rows, size_t key_column_count,
                       std::vector<KeyHash>& hashes) {
  std::string key;
  for (size_t row = 0; row < rows.row_count; ++row) {
    key.clear();
    append_row_key(key, rows, key_column_count, row);
    hashes.push_back(compute_key_hash(key));
  }
}

Result<std::string> describe_first_duplicate(const Schema& schema, std::span<const InputFile> files,
                                             std::span<const FileConverter> converters,
                                             const absl::flat_hash_set<KeyHash>& duplicate_hashes,
                                             const ProgressObserver& observer) {
  absl::flat_hash_map<KeyHash, std::string> first_locations;
  std::string description;
  for (const auto& [file, converter] : std::views::zip(files, converters)) {
    const auto select_keys = [&](const InputBatch& batch) {
      return find_occurrences(converter, duplicate_hashes, batch);
    };
    const auto check_keys = [&](const std::vector<KeyOccurrence>& occurrences) -> Result<void> {
      for (const auto& [key, position] : occurrences) {
        const std::string location = fmt::format("{} of {}", position, file.path);
        const auto [first, is_new] = first_locations.try_emplace(compute_key_hash(key), location);
        if (is_new) continue;
        description = fmt::format("duplicate key {} in {} and {}", describe_key(schema, key),
                                  first->second, location);
        return make_error(ErrorCode::kCancelled, "the duplicate key was found");
      }
      return {};
    };
    const Result<void> result =
        process_file(file, "Searching " + file.path, observer, select_keys, check_keys);
    if (!description.empty()) return description;
    RETURN_IF_ERROR(result);
  }
  return make_error(ErrorCode::kConflict, "the keys of the input changed between two passes");
}

}  // namespace nyala
