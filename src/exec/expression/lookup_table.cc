#include "exec/expression/lookup_table.h"

#include "exec/expression/operand_operations.h"
#include "exec/expression/scalar_operations.h"

namespace nyala::exec {
namespace {

/// Up to this many keys or ranges, one pass over the batch for each is cheaper than a lookup.
constexpr size_t kMaxPassCount = 8;

template <class Map, class Key>
uint32_t find_code(const Map& codes, const Key& key) {
  const auto entry = codes.find(key);
  return entry == codes.end() ? 0 : entry->second;
}

template <class FindCode>
const uint32_t* find_row_codes(const RowSet& rows, ScratchArena& arena, FindCode find_row_code) {
  auto* codes = arena.allocate_array<uint32_t>(rows.get_batch_size());
  std::fill_n(codes, rows.get_batch_size(), 0);
  rows.for_each_row([&](size_t row) { codes[row] = find_row_code(row); });
  return codes;
}

bool is_less(const ValueView& left, const ValueView& right) {
  return compare_values(left, right) < 0;
}

}  // namespace

LookupTable::LookupTable(const Expression& expression, uint64_t dictionary_id)
    : result_type_(expression.type), dictionary_id_(dictionary_id) {
  const std::vector<Value>& values = expression.values;
  if (expression.kind == ExpressionKind::kIn) {
    for (const Value& key : values) {
      has_null_key_ |= is_null(key);
      if (is_null(key)) continue;
      add_key(key, 1);
      sorted_keys_.push_back(view_value(key));
    }
    if (!std::ranges::is_sorted(sorted_keys_, is_less)) std::ranges::sort(sorted_keys_, is_less);
  } else {
    StringCodes result_codes;
    const size_t key_count = values.size() / 2;
    for (size_t index = 0; index < key_count; ++index) {
      add_key(values[index], add_result(values[key_count + index], result_codes));
    }
  }
  if (expression.kind != ExpressionKind::kRangeLookup) index_integer_keys();
}

uint32_t LookupTable::add_result(const Value& result, StringCodes& result_codes) {
  if (is_null(result)) return 0;
  if (const auto* string = std::get_if<std::string>(&result)) {
    const auto [entry, is_new] = result_codes.try_emplace(*string, string_results_.size());
    if (is_new) string_results_.emplace_back(*string);
    return entry->second;
  }
  Int128 number = 0;
  if (const auto* integer = std::get_if<int64_t>(&result)) number = *integer;
  if (const auto* real = std::get_if<double>(&result)) number = std::bit_cast<int64_t>(*real);
  if (const auto* wide = std::get_if<Int128>(&result)) number = *wide;
  result_bounds_.include_bounds({static_cast<int64_t>(number), static_cast<int64_t>(number)});
  number_results_.push_back(number);
  return number_results_.size() - 1;
}

void LookupTable::add_key(const Value& key, uint32_t code) {
  const auto* wide = std::get_if<Int128>(&key);
  if (wide != nullptr && *wide != static_cast<int64_t>(*wide)) {
    string_codes_.try_emplace(view_bytes(*wide), code);
  } else if (const auto* string = std::get_if<std::string>(&key)) {
    string_codes_.try_emplace(*string, code);
  } else {
    const auto* real = std::get_if<double>(&key);
    const int64_t integer = wide != nullptr   ? static_cast<int64_t>(*wide)
                            : real != nullptr ? order_double(*real)
                                              : std::get<int64_t>(key);
    integer_keys_.push_back(integer);
    integer_key_codes_.push_back(code);
    integer_key_bounds_.include_bounds({integer, integer});
  }
}

size_t LookupTable::count_dense_codes(Bounds key_bounds, size_t key_count) {
  constexpr size_t kMaxSlotsPerKey = 64;
  const bool is_dense = !key_bounds.is_empty() &&
                        key_bounds.get_span() / kMaxSlotsPerKey <= key_count &&
                        key_bounds.min != kMinInt64;
  return is_dense ? key_bounds.get_span() + 2 : 0;
}

void LookupTable::index_integer_keys() {
  if (integer_keys_.empty()) return;
  dense_codes_.resize(count_dense_codes(integer_key_bounds_, integer_keys_.size()));
  const bool is_dense = !dense_codes_.empty();
  for (size_t index = 0; index < integer_keys_.size(); ++index) {
    const int64_t key = integer_keys_[index];
    (is_dense ? dense_codes_[key - integer_key_bounds_.min + 1] : sparse_codes_[key]) =
        integer_key_codes_[index];
  }
}

bool LookupTable::has_key_between(const ValueView& min, const ValueView& max) const {
  const auto key = std::ranges::lower_bound(sorted_keys_, min, is_less);
  return key != sorted_keys_.end() && !is_less(max, *key);
}

uint32_t LookupTable::find_string_code(std::string_view key) const {
  return find_code(string_codes_, key);
}

const uint32_t* LookupTable::find_number_codes(const Operand& keys, const RowSet& rows,
                                               ScratchArena& arena) const {
  if (keys.is_packed() && !dense_codes_.empty()) {
    RowSet candidate_rows = rows;
    keep_within_bounds(keys, integer_key_bounds_, candidate_rows);
    auto* codes = arena.allocate_array<uint32_t>(rows.get_batch_size());
    scale_integers(keys, {integer_key_bounds_.min - 1}, candidate_rows, codes);
    look_up_indexes(make_array_operand(codes), dense_codes_, rows.get_batch_size(), codes);
    return codes;
  }
  return find_row_codes(rows, arena, [&](size_t row) -> uint32_t {
    const Int128 wide = keys.get_wide_integer(row);
    const auto key = static_cast<int64_t>(wide);
    if (key != wide) return find_string_code(view_bytes(wide));
    if (!integer_key_bounds_.contains_bounds({key, key})) return 0;
    if (dense_codes_.empty()) return find_code(sparse_codes_, key);
    return dense_codes_[key - integer_key_bounds_.min + 1];
  });
}

void LookupTable::keep_members(const Operand& keys, DictionaryCache<uint8_t>& cache, RowSet& rows,
                               ScratchArena& arena) const {
  if (keys.has_strings()) {
    const auto is_member = [&](std::string_view key) { return find_string_code(key) != 0; };
    return keep_matching_strings(keys, is_member, cache, rows);
  }
  const Operand numbers = make_comparable(keys, true, rows.get_batch_size(), arena);
  if (!numbers.is_packed() || integer_keys_.size() > kMaxPassCount) {
    return keep_within_bounds(make_array_operand(find_number_codes(numbers, rows, arena)), {1, 1},
                              rows);
  }
  RowSet members = RowSet::make_empty(rows.get_batch_size());
  for (const int64_t key : integer_keys_) {
    RowSet equal_rows = rows;
    keep_within_bounds(numbers, {key, key}, equal_rows);
    members.add_rows(equal_rows);
  }
  rows = members;
}

Operand LookupTable::look_up_keys(const Operand& keys, DictionaryCache<uint32_t>& cache,
                                  const RowSet& rows, ScratchArena& arena) const {
  const size_t batch_size = rows.get_batch_size();
  const auto find_key_code = [&](std::string_view key) { return find_string_code(key); };
  const uint32_t* codes = nullptr;
  if (!keys.has_strings()) {
    codes = find_number_codes(make_comparable(keys, true, batch_size, arena), rows, arena);
  } else if (uint32_t* mapped = map_dictionary_codes(keys, find_key_code, cache, rows, arena)) {
    scale_integers(make_array_operand(mapped), {}, rows, mapped);
    codes = mapped;
  } else {
    codes = find_row_codes(rows, arena,
                           [&](size_t row) { return find_key_code(keys.get_string(row)); });
  }
  return get_results(make_array_operand(codes), batch_size, arena);
}

Result<Operand> LookupTable::look_up_ranges(const Operand& keys, const RowSet& rows,
                                            ScratchArena& arena) const {
  const auto find_range = [&](int64_t key) -> size_t {
    return std::upper_bound(integer_keys_.begin(), integer_keys_.end() - 1, key) -
           integer_keys_.begin();
  };
  const Bounds bounds = find_bounds(keys, rows);
  if (bounds.max >= integer_keys_.back()) {
    RowSet excess_rows = rows;
    keep_within_bounds(keys, {integer_keys_.back(), kMaxInt64 - 1}, excess_rows);
    if (!excess_rows.is_empty()) {
      return make_error(ErrorCode::kDatetimeOverflow,
                        "value is above the last bound of a range lookup: range_count={}",
                        integer_keys_.size());
    }
  }
  const size_t batch_size = rows.get_batch_size();
  const size_t first_range = find_range(bounds.min);
  const size_t last_range = find_range(bounds.max);
  const Operand first_code = make_integer_constant(integer_key_codes_[first_range]);
  if (first_range == last_range && first_code.base != 0 &&
      get_physical_type(result_type_) == PhysicalType::kInt64) {
    return make_integer_constant(static_cast<int64_t>(number_results_[first_code.base]));
  }
  if (last_range - first_range > kMaxPassCount) {
    const uint32_t* codes = find_row_codes(rows, arena, [&](size_t row) {
      return integer_key_codes_[find_range(keys.get_integer(row))];
    });
    return get_results(make_array_operand(codes), batch_size, arena);
  }
  auto* codes = arena.allocate_array<uint32_t>(batch_size);
  scale_integers(first_code, {}, rows, codes);
  RowSet later_rows = rows;
  for (size_t range = first_range + 1; range <= last_range; ++range) {
    keep_within_bounds(keys, {integer_keys_[range - 1], kMaxInt64}, later_rows);
    blend_integers(make_integer_constant(integer_key_codes_[range]), later_rows,
                   {codes, sizeof(uint32_t)});
  }
  return get_results(make_array_operand(codes), batch_size, arena);
}

Operand LookupTable::get_results(const Operand& codes, size_t batch_size,
                                 ScratchArena& arena) const {
  const auto gather_numbers = [&]<class Element>(Element, Layout layout) {
    auto* numbers = arena.allocate_array<Element>(batch_size);
    for (size_t row = 0; row < batch_size; ++row) {
      numbers[row] = static_cast<Element>(number_results_[codes.get_packed<uint32_t>(row)]);
    }
    return make_array_operand(numbers, layout);
  };
  Operand results = codes;
  switch (get_physical_type(result_type_)) {
    case PhysicalType::kInt64:
      results = gather_numbers(int64_t{}, Layout::kIntegers);
      if (!result_bounds_.is_empty()) results.known_bounds = result_bounds_;
      break;
    case PhysicalType::kDouble:
      results = gather_numbers(int64_t{}, Layout::kDoubles);
      break;
    case PhysicalType::kInt128:
      results = gather_numbers(Int128{}, Layout::kWideIntegers);
      break;
    case PhysicalType::kBytes:
      results.layout = Layout::kDictionary;
      results.dictionary = {dictionary_id_, string_results_};
      break;
  }
  const RowSet all_rows = RowSet::make_full(batch_size);
  RowSet valid_rows = all_rows;
  keep_within_bounds(codes, {1, kMaxInt64}, valid_rows);
  results.null_bitmap = make_null_bitmap(all_rows, valid_rows, arena);
  return results;
}

}  // namespace nyala::exec
