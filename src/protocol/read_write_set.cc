#include "protocol/read_write_set.h"

#include <algorithm>

#include "protocol/transaction_protocol.h"

namespace nyala {

void ReadWriteSet::add_operations(std::string_view operations, bool is_checked) {
  has_checked_key_ |= is_checked;
  if (has_all_keys_) return;
  OperationReader reader;
  reader.reset_input(operations);
  while (reader.advance_run()) {
    while (reader.advance_row()) keys_[hash_bytes(reader.get_key())] |= is_checked;
  }
}

void ReadWriteSet::add_groups(std::string_view groups) {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    const OperationGroup group = read_group(reader);
    add_operations(group.operations, group.allowed_outcomes.has_value());
  }
}

void ReadWriteSet::add_all_keys(bool is_checked) {
  has_all_keys_ = true;
  has_checked_key_ |= is_checked;
  keys_.clear();
}

bool ReadWriteSet::checks_key_of(const ReadWriteSet& other) const {
  if (!has_checked_key_ || other.is_empty()) return false;
  if (has_all_keys_ || other.has_all_keys_) return true;
  if (keys_.size() <= other.keys_.size()) {
    return std::ranges::any_of(
        keys_, [&](const auto& key) { return key.second && other.keys_.contains(key.first); });
  }
  return std::ranges::any_of(other.keys_, [&](const auto& key) {
    const auto found = keys_.find(key.first);
    return found != keys_.end() && found->second;
  });
}

std::string ReadWriteSet::encode_read_write_set() const {
  std::vector<std::pair<uint64_t, bool>> keys(keys_.begin(), keys_.end());
  std::ranges::sort(keys);
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_fixed<uint8_t>(has_all_keys_);
  writer.write_fixed<uint8_t>(has_checked_key_);
  for (const auto& [hash, is_checked] : keys) {
    writer.write_fixed(hash);
    writer.write_fixed<uint8_t>(is_checked);
  }
  return encoded;
}

Result<ReadWriteSet> ReadWriteSet::decode_read_write_set(std::string_view encoded) {
  ReadWriteSet read_write_set;
  ByteReader reader(encoded);
  read_write_set.has_all_keys_ = reader.read_fixed<uint8_t>() != 0;
  read_write_set.has_checked_key_ = reader.read_fixed<uint8_t>() != 0;
  while (!reader.is_at_end()) {
    const auto hash = reader.read_fixed<uint64_t>();
    read_write_set.keys_[hash] = reader.read_fixed<uint8_t>() != 0;
  }
  if (!reader.has_failed()) return read_write_set;
  return make_error(ErrorCode::kInvalidArgument, "decode_footprint: malformed input: size={}",
                    encoded.size());
}

bool has_checked_group(std::string_view groups) {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    if (read_group(reader).allowed_outcomes) return true;
  }
  return false;
}

}  // namespace nyala
