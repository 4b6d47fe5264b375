// Order-preserving primary key encoding: encoded keys compare with memcmp as their columns do.
//
// kInt64 and kInt128: 8 and 16 bytes, big-endian, sign bit flipped. kDouble: 8 bytes in total
// order, with one zero and one NaN, which is greatest. kBytes: 0x00 becomes 0x00 0x01, and
// 0x00 0x00 terminates. So the encoding of leading columns is a prefix of the key's encoding.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/data/types.h"

namespace nyala {

/// The encoded keys in [lower, upper). An empty `upper` is unbounded.
struct KeyRange {
  std::string lower;
  std::string upper;

  bool contains_key(std::string_view key) const {
    return key >= lower && (upper.empty() || key < upper);
  }
  friend bool operator==(const KeyRange&, const KeyRange&) = default;
};

/// Requires that `value` is not NULL.
void append_key_column(std::string& key, const ValueView& value);

/// Removes the first column from `key` and returns its encoding, or an empty view if malformed.
std::string_view split_key_column(std::string_view& key, PhysicalType type);

/// Decodes a result of split_key_column. A kBytes value refers to `encoded` or to `scratch`.
ValueView decode_key_column(std::string_view encoded, PhysicalType type, std::string& scratch);

/// Returns the least string above every string that starts with `prefix`, or "" if none exists.
std::string get_prefix_successor(std::string_view prefix);

}  // namespace nyala
