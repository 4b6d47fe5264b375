#include "interchange/import/key_hash_set.h"

#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "common/bytes.h"

namespace nyala {
namespace {

constexpr size_t kMaxExampleCount = 65'536;

Result<void> make_spill_error(int error_number) {
  return make_error(
      ErrorCode::kIoError,
      "the search for duplicate keys cannot use its temporary file: {}. Set TMPDIR to "
      "a directory with 16 free bytes per row, or pass --duplicate-keys keep-last",
      std::strerror(error_number));
}

}  // namespace

KeyHash compute_key_hash(std::string_view encoded_key) {
  return {hash_bytes(encoded_key), hash_bytes(encoded_key, /*seed=*/0x9e3779b97f4a7c15)};
}

Result<void> KeyHashSet::add_hash(KeyHash hash) {
  Partition& partition = partitions_[hash.first % partitions_.size()];
  partition.hashes.push_back(hash);
  const size_t capacity = max_hash_count_ / partitions_.size();
  if (partition.hashes.size() < capacity) return {};
  // Otherwise a frequent key would make its partition much larger than the others.
  reset_distinct_hashes(capacity);
  std::erase_if(partition.hashes, std::bind_front(&KeyHashSet::record_hash, this));
  return partition.hashes.size() < capacity / 2 ? Result<void>() : spill_partition(partition);
}

Result<DuplicateHashes> KeyHashSet::find_duplicates(const ProgressObserver& observer) {
  for (size_t index = 0; index < partitions_.size(); ++index) {
    RETURN_IF_ERROR(observer.report_progress("Comparing keys",
                                             static_cast<double>(index) / partitions_.size()));
    RETURN_IF_ERROR(search_partition(std::exchange(partitions_[index], {})));
  }
  return std::move(duplicates_);
}

bool KeyHashSet::record_hash(KeyHash hash) {
  if (distinct_hashes_.insert(hash).second) return false;
  ++duplicates_.duplicate_count;
  if (duplicates_.examples.size() < kMaxExampleCount) duplicates_.examples.insert(hash);
  return true;
}

void KeyHashSet::reset_distinct_hashes(size_t capacity) {
  distinct_hashes_.clear();
  distinct_hashes_.reserve(capacity);
}

Result<void> KeyHashSet::open_spill_file() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "nyala-keys-XXXXXX";
  if (error) return make_spill_error(error.value());
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return make_spill_error(errno);
  spill_file_.open(path, std::ios::in | std::ios::out | std::ios::binary);
  const Result<void> result = spill_file_ ? Result<void>() : make_spill_error(errno);
  unlink(path.c_str());
  close(descriptor);
  return result;
}

Result<void> KeyHashSet::spill_partition(Partition& partition) {
  if (!spill_file_.is_open()) RETURN_IF_ERROR(open_spill_file());
  partition.runs.push_back({spill_file_.tellp(), partition.hashes.size()});
  partition.spilled_count += partition.hashes.size();
  spill_file_.write(reinterpret_cast<const char*>(partition.hashes.data()),
                    partition.hashes.size() * sizeof(KeyHash));
  partition.hashes.clear();
  return spill_file_.flush() ? Result<void>() : make_spill_error(errno);
}

Result<void> KeyHashSet::search_partition(const Partition& partition) {
  const size_t hash_count = partition.spilled_count + partition.hashes.size();
  const size_t pass_count = hash_count / max_hash_count_ + 1;
  std::vector<KeyHash> spilled_hashes;
  for (size_t pass_index = 0; pass_index < pass_count; ++pass_index) {
    reset_distinct_hashes(hash_count / pass_count);
    const auto record_hashes = [&](const std::vector<KeyHash>& hashes) {
      for (const KeyHash& hash : hashes) {
        if (hash.second % pass_count == pass_index) record_hash(hash);
      }
    };
    record_hashes(partition.hashes);
    for (const SpilledRun& run : partition.runs) {
      spilled_hashes.resize(run.hash_count);
      spill_file_.seekg(run.offset);
      spill_file_.read(reinterpret_cast<char*>(spilled_hashes.data()),
                       run.hash_count * sizeof(KeyHash));
      if (!spill_file_) return make_spill_error(errno);
      record_hashes(spilled_hashes);
    }
  }
  return {};
}

}  // namespace nyala
