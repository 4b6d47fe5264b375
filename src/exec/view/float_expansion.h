#pragma once

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <span>

#include "common/bytes.h"

namespace nyala::exec {

/// An exact sum of doubles, as *partials* whose bits do not overlap (Shewchuk's expansions). So a
/// retraction leaves no rounding error behind, however large its value was. Nothing may overflow.
class FloatExpansion {
 public:
  /// This and the next two return the growth of the allocated bytes.
  size_t add_value(double value) {
    size_t kept_count = 0;
    for (double partial : partials_) {
      if (std::abs(value) < std::abs(partial)) std::swap(value, partial);
      const double sum = value + partial;
      const double error = partial - (sum - value);
      if (error != 0) partials_[kept_count++] = error;
      value = sum;
    }
    partials_.resize(kept_count);
    const size_t old_capacity = partials_.capacity();
    if (value != 0) partials_.push_back(value);
    return (partials_.capacity() - old_capacity) * sizeof(double);
  }

  /// It is exact unless the product's lowest bit underflows.
  size_t add_product(double left, double right) {
    const double product = left * right;
    const size_t size_bytes = add_value(std::fma(left, right, -product));
    return size_bytes + add_value(product);
  }

  /// Adds `sign` times an untrusted output of write_partials.
  size_t merge_partials(ByteReader& reader, int sign) {
    size_t size_bytes = 0;
    for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
      const auto partial = reader.read_fixed<double>();
      if (!std::isfinite(partial)) reader.mark_failed();
      if (!reader.has_failed()) size_bytes += add_value(sign * partial);
    }
    return size_bytes;
  }

  void write_partials(ByteWriter& writer) const {
    writer.write_varint(partials_.size());
    writer.write_array(get_partials());
  }

  /// Ascending in magnitude, and not zero.
  std::span<const double> get_partials() const { return partials_; }

  double round_sum(double zero = 0.0) const {
    for (const double partial : partials_) zero += partial;
    return zero;
  }

 private:
  absl::InlinedVector<double, 3> partials_;
};

}  // namespace nyala::exec
