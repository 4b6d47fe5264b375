#include "exec/expression/array_search.h"

namespace nyala::exec {

ArraySearch::ArraySearch(std::span<const Value> elements) {
  for (const Value& element : elements) elements_.emplace(std::get<std::string>(element));
}

bool ArraySearch::has_element(std::string_view array) const {
  bool is_in_quotes = false;
  size_t begin = 0;
  for (size_t offset = 0; offset < array.size(); ++offset) {
    const char character = array[offset];
    if (character == '\\') ++offset;
    is_in_quotes ^= character == '"';
    if (is_in_quotes || (character != ',' && character != '{' && character != '}')) continue;
    // Only the bounds can precede an opening brace.
    if (character != '{' && elements_.contains(array.substr(begin, offset - begin))) return true;
    begin = offset + 1;
  }
  return false;
}

Operand ArraySearch::search_rows(const Operand& arrays, const RowSet& rows,
                                 ScratchArena& arena) const {
  auto* results = arena.allocate_array<uint8_t>(rows.get_batch_size());
  rows.for_each_row([&](size_t row) { results[row] = has_element(arrays.get_string(row)); });
  return make_array_operand(results);
}

}  // namespace nyala::exec
