// The limit on the size of a stored row. See journal/design/row-size-limit.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/data/row_operation.h"

namespace nyala {

struct DecodedProgram;

/// Returns what a value adds to the size of its row. Small values add nothing, so that an operation
/// with only small values cannot fail because of the values that it does not read.
constexpr size_t get_counted_bytes(size_t size_bytes) {
  return size_bytes > kMaxUncountedCellBytes ? size_bytes : 0;
}
inline size_t get_counted_bytes(const ValueView& value) {
  const auto* bytes = std::get_if<std::string_view>(&value);
  return bytes != nullptr ? get_counted_bytes(bytes->size()) : 0;
}
size_t get_max_counted_bytes(Type type);

/// Tells without the stored row whether an operation can give kRowTooLarge.
class RowSizeBound {
 public:
  /// Requires a valid `spec`. `program` is its program, or null.
  RowSizeBound(const Schema& schema, const WriteSpec& spec, const DecodedProgram* program);

  /// For the current row of `reader`, whose spec must be the constructor's.
  bool may_exceed_limit(const OperationReader& reader) const {
    return reader.get_row_size() > max_unchecked_row_size_ && has_excess_bytes(reader.get_values());
  }

 private:
  /// The size of the row after an insert or an update is at most the sum of these.
  struct SizeTerms {
    size_t fixed_bytes = 0;
    absl::InlinedVector<uint32_t, 8> value_indexes;
  };

  bool has_excess_bytes(std::span<const ValueView> values) const;

  /// An encoded row of at most this size cannot exceed the limit.
  size_t max_unchecked_row_size_ = SIZE_MAX;
  SizeTerms inserted_;
  SizeTerms updated_;
};

}  // namespace nyala
