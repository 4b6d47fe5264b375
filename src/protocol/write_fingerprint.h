// The bits of WriteIdentity::fingerprint. Its two lowest bits give its format.
//
//   x1  Version 0.3.0: a hash of the encoded operations.
//   10  Untagged: 32 bits that depend only on the rows, and 30 that also depend on their order and
//       their parts.
//   00  Tagged: the lowest 14 of those 30 bits are a hash of the definitions of the table's
//   columns.
//       The first 32 bits omit hidden keys.
//
// A client hashes the values that it has converted for those definitions. So different hashes prove
// different rows only under equal tags.
#pragma once

#include <cstdint>

namespace nyala {

inline constexpr uint64_t kFingerprintFormatMask = 3;
inline constexpr uint64_t kFingerprintTagMask = 0xffff & ~kFingerprintFormatMask;

constexpr uint64_t make_untagged_fingerprint(uint64_t rows_hash, uint64_t layout_hash) {
  return rows_hash >> 32 << 32 | layout_hash >> 34 << 2 | 2;
}

/// Never returns 0.
constexpr uint64_t make_tagged_fingerprint(uint64_t rows_hash, uint64_t layout_hash,
                                           uint64_t definition_hash) {
  const uint64_t tag = definition_hash & kFingerprintTagMask;
  return rows_hash >> 32 << 32 | layout_hash >> 48 << 16 | (tag != 0 ? tag : kFingerprintTagMask);
}

constexpr bool is_tagged_fingerprint(uint64_t fingerprint) {
  return (fingerprint & kFingerprintFormatMask) == 0;
}

/// True if both are of the same rows in the same order and parts.
constexpr bool are_fingerprints_equivalent(uint64_t left, uint64_t right) {
  const bool ignores_tag = left % 2 == 0 && right % 2 == 0 &&
                           (is_tagged_fingerprint(left) || is_tagged_fingerprint(right));
  return ignores_tag ? left >> 16 == right >> 16 : left == right;
}

/// False if no order of the same rows, under any definitions, gives both fingerprints.
constexpr bool may_have_same_rows(uint64_t stored, uint64_t sent) {
  const uint64_t format_mask = is_tagged_fingerprint(sent)
                                   ? kFingerprintFormatMask | kFingerprintTagMask
                                   : kFingerprintFormatMask;
  return stored >> 32 == sent >> 32 || ((stored ^ sent) & format_mask) != 0;
}

}  // namespace nyala
