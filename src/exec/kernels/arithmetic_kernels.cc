// The kernels of kernels.h that compute one result per row.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/arithmetic_kernels.cc"
#include <hwy/foreach_target.h>

#include "exec/kernels/kernel_support-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nyala::exec::HWY_NAMESPACE {

void convert_integers(const Operand& values, size_t row_count, PackedOutput output) {
  visit_width(output.width, [&]<class Lane>(Lane) HWY_ATTR {
    auto* lanes = static_cast<Lane*>(output.data);
    visit_lanes<Lane>(values, output.base, [&](auto tag, auto load) HWY_ATTR {
      for_each_vector(tag, row_count,
                      [=](size_t row) HWY_ATTR { hn::StoreU(load(row), tag, lanes + row); });
    });
  });
}

void blend_integers(const Operand& values, const RowSet& rows, PackedOutput output) {
  visit_width(output.width, [&]<class Lane>(Lane) HWY_ATTR {
    auto* lanes = static_cast<Lane*>(output.data);
    visit_lanes<Lane>(values, output.base, [&](auto tag, auto load) HWY_ATTR {
      for_each_masked_vector(tag, rows, [=](size_t row, auto mask, size_t) HWY_ATTR {
        hn::StoreU(hn::IfThenElse(mask, load(row), hn::LoadU(tag, lanes + row)), tag, lanes + row);
      });
    });
  });
}

template <class Lane>
void combine_lanes(ExpressionKind kind, const Operand& left, const Operand& right, size_t row_count,
                   PackedOutput output) {
  const Tag<Lane> tag;
  const auto* left_lanes = static_cast<const Lane*>(left.data);
  const auto* right_lanes = static_cast<const Lane*>(right.data);
  auto* lanes = static_cast<Lane*>(output.data);
  const auto left_base = broadcast_integer(tag, left.base);
  const auto right_base = broadcast_integer(tag, right.base);
  const auto output_base = broadcast_integer(tag, output.base);
  const auto store_results = [&](auto combine) HWY_ATTR {
    for_each_vector(tag, row_count, [&](size_t row) HWY_ATTR {
      const auto result = combine(hn::Add(hn::LoadU(tag, left_lanes + row), left_base),
                                  hn::Add(hn::LoadU(tag, right_lanes + row), right_base));
      hn::StoreU(hn::Sub(result, output_base), tag, lanes + row);
    });
  };
  if (kind == ExpressionKind::kAdd) {
    store_results([](auto first, auto second) HWY_ATTR { return hn::Add(first, second); });
  } else if (kind == ExpressionKind::kSubtract) {
    store_results([](auto first, auto second) HWY_ATTR { return hn::Sub(first, second); });
  } else {
    store_results([](auto first, auto second) HWY_ATTR { return hn::Mul(first, second); });
  }
}

void combine_integers(ExpressionKind kind, const Operand& left, const Operand& right,
                      size_t row_count, PackedOutput output) {
  (output.width == 4 ? combine_lanes<uint32_t> : combine_lanes<uint64_t>)(kind, left, right,
                                                                          row_count, output);
}

void expand_integers(const Operand& elements, uint32_t multiplier, int64_t base, size_t row_count,
                     int64_t* output) {
  visit_lanes<uint64_t>(elements, 0, [&]<class D>(D tag, auto load) HWY_ATTR {
    // Both factors have 32 bits, which even SSE2 multiplies with one instruction.
    const hn::Repartition<uint32_t, D> halves;
    const auto multipliers = hn::Set(halves, multiplier);
    const auto bases = broadcast_integer(tag, base);
    for_each_vector(tag, row_count, [&](size_t row) HWY_ATTR {
      const auto products = hn::MulEven(hn::BitCast(halves, load(row)), multipliers);
      hn::StoreU(hn::Add(products, bases), tag, reinterpret_cast<uint64_t*>(output) + row);
    });
  });
}

template <class Lane>
void divide_lanes(const Operand& values, Division division, size_t row_count, Lane* output) {
  visit_lanes<uint64_t>(values, 0, [&]<class D>(D tag, auto load) HWY_ATTR {
    // The mantissa of 2^52 + n is n, which converts without the instructions that AVX2 lacks.
    const hn::RebindToFloat<D> doubles;
    const hn::RebindToSigned<D> integers;
    const hn::Rebind<Lane, D> output_tag;
    const auto magic = hn::Set(doubles, 0x1p52);
    const auto offset = hn::Sub(hn::BitCast(tag, magic), broadcast_integer(tag, division.origin));
    const auto bias = broadcast_integer(tag, division.negative_bias);
    // (n + 0.5) / divisor is at least 0.5 / divisor from an integer, which exceeds the error.
    const auto magic_minus_half = hn::Set(doubles, 0x1p52 - 0.5);
    const auto reciprocal = hn::Set(doubles, 1.0 / static_cast<double>(division.divisor));
    for_each_vector(tag, row_count, [&](size_t row) HWY_ATTR {
      const auto value = load(row);
      const auto is_negative = hn::RebindMask(tag, hn::IsNegative(hn::BitCast(integers, value)));
      const auto bits = hn::Add(hn::MaskedAddOr(value, is_negative, value, bias), offset);
      const auto dividend = hn::Sub(hn::BitCast(doubles, bits), magic_minus_half);
      const auto quotient = hn::Add(hn::Floor(hn::Mul(dividend, reciprocal)), magic);
      hn::StoreU(resize_lanes(output_tag, hn::BitCast(tag, hn::Xor(quotient, magic))), output_tag,
                 output + row);
    });
  });
}

void divide_integers(const Operand& values, Division division, size_t row_count,
                     PackedOutput output) {
  if (output.width == 4) {
    divide_lanes(values, division, row_count, static_cast<uint32_t*>(output.data));
  } else {
    divide_lanes(values, division, row_count, static_cast<uint64_t*>(output.data));
  }
}

void scale_integers(const Operand& values, Scaling scaling, const RowSet& rows, uint32_t* output) {
  visit_lanes<uint32_t>(values, scaling.origin, [&](auto tag, auto load) HWY_ATTR {
    if (scaling.multiplier == 1 && scaling.addends == nullptr) {
      return for_each_masked_vector(tag, rows, [=](size_t row, auto mask, size_t) HWY_ATTR {
        hn::StoreU(hn::IfThenElseZero(mask, load(row)), tag, output + row);
      });
    }
    const auto multiplier = hn::Set(tag, scaling.multiplier);
    for_each_masked_vector(tag, rows, [=](size_t row, auto mask, size_t) HWY_ATTR {
      auto result = hn::IfThenElseZero(mask, hn::Mul(load(row), multiplier));
      if (scaling.addends != nullptr) {
        result = hn::Add(result, hn::LoadU(tag, scaling.addends + row));
      }
      hn::StoreU(result, tag, output + row);
    });
  });
}

/// Gather instructions are faster than scalar loads only from Sapphire Rapids on: they are slow on
/// AMD processors, and on earlier Intel ones with the microcode against Downfall. Their indexes are
/// signed.
bool uses_gathers(size_t table_size) {
  static const bool are_gathers_fast = (hwy::SupportedTargets() & HWY_AVX3_SPR) != 0;
  return HWY_MAX_BYTES == 64 && are_gathers_fast && table_size <= INT32_MAX;
}

void look_up_indexes(const Operand& indexes, std::span<const uint32_t> table, size_t row_count,
                     uint32_t* output) {
  using D = Tag<uint32_t>;
  constexpr size_t kRegisterEntryCount = 2 * kLaneCount<D>;
  if (table.size() <= kRegisterEntryCount && indexes.width != 8) {
    uint32_t entries[kRegisterEntryCount] = {};
    std::ranges::copy(table, entries);
    return visit_lanes<uint32_t>(indexes, 0, [&](auto tag, auto load) HWY_ATTR {
      if constexpr (std::is_same_v<decltype(tag), D>) {
        const auto low = hn::LoadU(tag, entries);
        const auto high = hn::LoadU(tag, entries + kLaneCount<D>);
        // The lanes of the padding are arbitrary.
        const auto index_mask = hn::Set(tag, kRegisterEntryCount - 1);
        for_each_vector(tag, row_count, [&](size_t row) HWY_ATTR {
          const auto lanes = hn::IndicesFromVec(tag, hn::And(load(row), index_mask));
          hn::StoreU(hn::TwoTablesLookupLanes(tag, low, high, lanes), tag, output + row);
        });
      }
    });
  }
  if (indexes.is_constant()) return static_cast<void>(std::fill_n(output, row_count, table[0]));
  visit_width(indexes.width, [&]<class Element>(Element) HWY_ATTR {
    const auto* elements = static_cast<const Element*>(indexes.data);
    size_t row = 0;
    if constexpr (sizeof(Element) <= sizeof(uint32_t)) {
      const D tag;
      const size_t vector_row_count = uses_gathers(table.size()) ? row_count : 0;
      for (; row + kLaneCount<D> <= vector_row_count; row += kLaneCount<D>) {
        const auto lanes = resize_lanes(tag, hn::LoadU(hn::Rebind<Element, D>(), elements + row));
        hn::StoreU(hn::GatherIndex(tag, table.data(), hn::BitCast(hn::RebindToSigned<D>(), lanes)),
                   tag, output + row);
      }
    }
#pragma GCC unroll 8
    for (; row < row_count; ++row) output[row] = table[elements[row]];
  });
}

void set_indexed_bits(const uint32_t* indexes, size_t row_count, uint64_t* words) {
  using D = Tag<uint32_t>;
  const D tag;
  size_t row = 0;
  HWY_ALIGN_MAX uint32_t new_indexes[kMaxBlockRows + kLaneCount<D>];
  size_t new_count = 0;
  // Most bits of a distinct count are set already, and testing them needs no store.
  const size_t vector_row_count = uses_gathers(0) ? row_count : 0;
  for (; row + kLaneCount<D> <= vector_row_count; row += kLaneCount<D>) {
    const auto lanes = hn::LoadU(tag, indexes + row);
    const auto halves =
        hn::GatherIndex(tag, reinterpret_cast<const uint32_t*>(words),
                        hn::BitCast(hn::RebindToSigned<D>(), hn::ShiftRight<5>(lanes)));
    const auto bits = hn::Shl(hn::Set(tag, 1), hn::And(lanes, hn::Set(tag, 31)));
    const auto is_new = hn::Eq(hn::And(halves, bits), hn::Zero(tag));
    hn::StoreU(hn::Compress(lanes, is_new), tag, new_indexes + new_count);
    new_count += hn::CountTrue(tag, is_new);
  }
#pragma GCC unroll 4
  for (size_t index = 0; index < new_count; ++index) set_bit(words, new_indexes[index]);
#pragma GCC unroll 4
  for (; row < row_count; ++row) set_bit(words, indexes[row]);
}

void order_doubles(const double* values, bool merges_zeros, size_t row_count, int64_t* output) {
  const Tag<double> doubles;
  const Tag<int64_t> integers;
  // -0 + 0 is 0, and x + -0 is x.
  const auto zero = hn::Set(doubles, merges_zeros ? 0.0 : -0.0);
  const auto nan = hn::Set(doubles, std::numeric_limits<double>::quiet_NaN());
  for_each_vector(doubles, row_count, [&](size_t row) HWY_ATTR {
    const auto value = hn::Add(hn::LoadU(doubles, values + row), zero);
    const auto bits = hn::BitCast(integers, hn::IfThenElse(hn::IsNaN(value), nan, value));
    const auto flipped_bits = hn::And(hn::BroadcastSignBit(bits), hn::Set(integers, kMaxInt64));
    hn::StoreU(hn::Xor(bits, flipped_bits), integers, output + row);
  });
}

void convert_to_doubles(const Operand& values, double divisor, size_t row_count, double* output) {
  visit_lanes<uint64_t>(values, 0, [&]<class D>(D tag, auto load) HWY_ATTR {
    const hn::RebindToFloat<D> doubles;
    for_each_vector(tag, row_count, [&](size_t row) HWY_ATTR {
      auto result = hn::ConvertTo(doubles, hn::BitCast(hn::RebindToSigned<D>(), load(row)));
      if (divisor != 1) result = hn::Div(result, hn::Set(doubles, divisor));
      hn::StoreU(result, doubles, output + row);
    });
  });
}

void combine_doubles(DoubleOperation operation, double* output, RowSet& rows) {
  const Tag<double> tag;
  const auto zero = hn::Zero(tag);
  const bool can_underflow =
      operation.kind == ExpressionKind::kMultiply || operation.kind == ExpressionKind::kDivide;
  const auto store_results = [&](auto combine) HWY_ATTR {
    keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
      const auto left = hn::LoadU(tag, operation.left + row);
      const auto right = hn::LoadU(tag, operation.right + row);
      auto result = combine(left, right);
      if (operation.rounds_to_float) {
        result = hn::PromoteTo(tag, hn::DemoteTo(hn::Rebind<float, Tag<double>>(), result));
      }
      hn::StoreU(result, tag, output + row);
      const auto is_not_finite = hn::Not(hn::IsFinite(result));
      if (!can_underflow) return is_not_finite;
      const auto has_zero_operand = hn::Or(hn::Eq(left, zero), hn::Eq(right, zero));
      return hn::Or(is_not_finite, hn::AndNot(has_zero_operand, hn::Eq(result, zero)));
    });
  };
  switch (operation.kind) {
    case ExpressionKind::kAdd:
      return store_results([](auto left, auto right) HWY_ATTR { return hn::Add(left, right); });
    case ExpressionKind::kSubtract:
      return store_results([](auto left, auto right) HWY_ATTR { return hn::Sub(left, right); });
    case ExpressionKind::kMultiply:
      return store_results([](auto left, auto right) HWY_ATTR { return hn::Mul(left, right); });
    case ExpressionKind::kDivide:
      return store_results([](auto left, auto right) HWY_ATTR { return hn::Div(left, right); });
    case ExpressionKind::kNegate:
      return store_results([](auto left, auto) HWY_ATTR { return hn::Neg(left); });
    default:
      // On SSE2, Floor drops the sign of -0.
      return store_results([](auto left, auto)
                               HWY_ATTR { return hn::CopySign(hn::Floor(left), left); });
  }
}

}  // namespace nyala::exec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::exec {

void convert_integers(const Operand& values, size_t row_count, PackedOutput output) {
  NYALA_DISPATCH(convert_integers, values, row_count, output);
}

void blend_integers(const Operand& values, const RowSet& rows, PackedOutput output) {
  NYALA_DISPATCH(blend_integers, values, rows, output);
}

void combine_integers(ExpressionKind kind, const Operand& left, const Operand& right,
                      size_t row_count, PackedOutput output) {
  NYALA_DISPATCH(combine_integers, kind, left, right, row_count, output);
}

void expand_integers(const Operand& elements, uint32_t multiplier, int64_t base, size_t row_count,
                     int64_t* output) {
  NYALA_DISPATCH(expand_integers, elements, multiplier, base, row_count, output);
}

void divide_integers(const Operand& values, Division division, size_t row_count,
                     PackedOutput output) {
  NYALA_DISPATCH(divide_integers, values, division, row_count, output);
}

void scale_integers(const Operand& values, Scaling scaling, const RowSet& rows, uint32_t* output) {
  NYALA_DISPATCH(scale_integers, values, scaling, rows, output);
}

void look_up_indexes(const Operand& indexes, std::span<const uint32_t> table, size_t row_count,
                     uint32_t* output) {
  NYALA_DISPATCH(look_up_indexes, indexes, table, row_count, output);
}

void set_indexed_bits(const uint32_t* indexes, size_t row_count, uint64_t* words) {
  NYALA_DISPATCH(set_indexed_bits, indexes, row_count, words);
}

void order_doubles(const double* values, bool merges_zeros, size_t row_count, int64_t* output) {
  NYALA_DISPATCH(order_doubles, values, merges_zeros, row_count, output);
}

void convert_to_doubles(const Operand& values, double divisor, size_t row_count, double* output) {
  NYALA_DISPATCH(convert_to_doubles, values, divisor, row_count, output);
}

void combine_doubles(DoubleOperation operation, double* output, RowSet& rows) {
  NYALA_DISPATCH(combine_doubles, operation, output, rows);
}

}  // namespace nyala::exec
#endif
