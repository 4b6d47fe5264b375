#include "exec/key_encoder.h"

#include "exec/operand_operations.h"

namespace nyala::exec {

uint32_t KeyEncoder::intern_string(std::string_view string, uint32_t hash) {
  const auto new_code = static_cast<uint32_t>(end_offsets_.size());
  table_.reserve_entries(new_code);
  const uint32_t code = table_.find_or_insert(
      hash, new_code, [&](uint32_t id) { return get_interned(id) == string; });
  if (code == new_code) {
    bytes_.append(string);
    end_offsets_.push_back(bytes_.size());
  }
  return code;
}

template <class GetString>
void KeyEncoder::intern_rows(const RowSet& rows, GetString get_string, uint32_t* codes) {
  // One word of rows at a time, so that the prefetches of a large table complete meanwhile.
  table_.reserve_entries(1);
  for (size_t index = 0; index < rows.get_word_count(); ++index) {
    const size_t first_row = index * kWordBits;
    for_each_set_bit(rows.get_words() + index, 1, [&](size_t bit) {
      codes[first_row + bit] = hash_bytes(get_string(first_row + bit));
      table_.prefetch_entry(codes[first_row + bit]);
    });
    for_each_set_bit(rows.get_words() + index, 1, [&](size_t bit) {
      codes[first_row + bit] = intern_string(get_string(first_row + bit), codes[first_row + bit]);
    });
  }
}

Operand KeyEncoder::encode_values(const Operand& values, const RowSet& rows, ScratchArena& arena) {
  if (!is_interning()) return make_comparable(values, true, rows.get_batch_size(), arena);
  const RowSet valid_rows = find_valid_rows(values, rows);
  const auto intern = [&](std::string_view string) {
    return intern_string(string, hash_bytes(string));
  };
  uint32_t* codes = map_dictionary_codes(values, intern, cache_, valid_rows, arena);
  if (codes == nullptr) {
    codes = arena.allocate_array<uint32_t>(rows.get_batch_size());
    if (values.has_strings()) {
      intern_rows(valid_rows, [&](size_t row) { return values.get_string(row); }, codes);
    } else {
      Int128 wide = 0;
      intern_rows(
          valid_rows, [&](size_t row) { return view_bytes(wide = values.get_wide_integer(row)); },
          codes);
    }
  }
  Operand encoded = make_array_operand(codes);
  encoded.null_bitmap = values.null_bitmap;
  encoded.known_bounds = {1, static_cast<int64_t>(get_interned_count())};
  return encoded;
}

void KeyEncoder::append_decoded(int64_t code, Column& column) const {
  switch (physical_type_) {
    case PhysicalType::kInt64:
      return column.append_int64(code);
    case PhysicalType::kDouble:
      return column.append_double(restore_double(code));
    case PhysicalType::kInt128:
      return column.append_int128(load_unaligned<Int128>(get_interned(code).data()));
    case PhysicalType::kBytes:
      return column.append_bytes(get_interned(code));
  }
}

void KeyEncoder::write_interned(ByteWriter& writer) const {
  if (!is_interning()) return;
  writer.write_varint(get_interned_count());
  for (size_t code = 1; code <= get_interned_count(); ++code)
    writer.write_string(get_interned(code));
}

KeyEncoder::Translation KeyEncoder::read_interned(ByteReader& reader) {
  if (!is_interning()) return {};
  Translation translation(1 + reader.read_count());
  std::string_view strings[kWordBits];
  for (size_t first = 1; first < translation.size() && !reader.has_failed(); first += kWordBits) {
    const size_t count = std::min(kWordBits, translation.size() - first);
    for (std::string_view& string : std::span(strings, count)) {
      string = reader.read_string();
      if (physical_type_ == PhysicalType::kInt128 && string.size() != sizeof(Int128)) {
        reader.mark_failed();
      }
    }
    if (reader.has_failed()) break;
    intern_rows(
        RowSet::make_full(count), [&](size_t row) { return strings[row]; }, &translation[first]);
  }
  return translation;
}

Operand KeyEncoder::translate_codes(const Operand& codes, const Translation& translation,
                                    const RowSet& valid_rows, ByteReader& reader,
                                    ScratchArena& arena) {
  if (translation.empty()) return codes;
  if (!Bounds{1, std::ssize(translation) - 1}.contains_bounds(find_bounds(codes, valid_rows))) {
    reader.mark_failed();
    return codes;
  }
  auto* local_codes = arena.allocate_array<uint32_t>(valid_rows.get_batch_size());
  Operand translated = make_array_operand(local_codes);
  scale_integers(codes, {}, valid_rows, local_codes);
  look_up_indexes(translated, translation, valid_rows.get_batch_size(), local_codes);
  translated.null_bitmap = codes.null_bitmap;
  return translated;
}

size_t KeyEncoder::get_size_bytes() const {
  return bytes_.capacity() + end_offsets_.capacity() * sizeof(size_t) + table_.get_size_bytes() +
         cache_.get_size_bytes();
}

}  // namespace nyala::exec
