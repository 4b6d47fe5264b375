#include "exec/aggregate/key_encoder.h"

#include "exec/expression/operand_operations.h"

namespace nyala::exec {

namespace {

/// Returns the bytes of the strings or Int128 values of `valid_rows`.
const std::string_view* view_rows(const Operand& values, const RowSet& valid_rows,
                                  ScratchArena& arena) {
  if (values.layout == Layout::kStrings) return static_cast<const std::string_view*>(values.data);
  auto* views = arena.allocate_array<std::string_view>(valid_rows.get_batch_size());
  if (values.has_strings()) {
    valid_rows.for_each_row([&](size_t row) { views[row] = values.get_string(row); });
  } else {
    auto* wide = arena.allocate_array<Int128>(valid_rows.get_batch_size());
    valid_rows.for_each_row(
        [&](size_t row) { views[row] = view_bytes(wide[row] = values.get_wide_integer(row)); });
  }
  return views;
}

}  // namespace

Operand KeyEncoder::encode_values(const Operand& values, const RowSet& rows, ScratchArena& arena) {
  if (!is_interning()) return make_comparable(values, true, rows.get_batch_size(), arena);
  const RowSet valid_rows = find_valid_rows(values, rows);
  const auto intern = [&](std::string_view string) { return pool_.intern_string(string); };
  const uint32_t* table = cache_.find_table(values, intern, valid_rows.count_rows());
  Operand encoded;
  if (table != nullptr && cache_.is_consecutive()) {
    // The tablets of a table share a dictionary, whose entries were interned in their order.
    encoded = {.width = values.width, .base = values.base + table[0], .data = values.data};
  } else {
    auto* codes = arena.allocate_array<uint32_t>(rows.get_batch_size());
    if (table != nullptr) {
      look_up_indexes(values, {table, values.dictionary.entries.size()}, rows.get_batch_size(),
                      codes);
    } else {
      pool_.intern_rows(view_rows(values, valid_rows, arena), valid_rows, codes);
    }
    encoded = make_array_operand(codes);
  }
  encoded.null_bitmap = values.null_bitmap;
  encoded.known_bounds = {1, static_cast<int64_t>(pool_.get_string_count())};
  return encoded;
}

void KeyEncoder::append_decoded(int64_t code, Column& column) const {
  switch (physical_type_) {
    case PhysicalType::kInt64:
      return column.append_int64(code);
    case PhysicalType::kDouble:
      return column.append_double(restore_double(code));
    case PhysicalType::kInt128:
      return column.append_int128(load_unaligned<Int128>(pool_.get_string(code).data()));
    case PhysicalType::kBytes:
      return column.append_bytes(pool_.get_string(code));
  }
}

void KeyEncoder::keep_codes(std::span<int64_t> codes) {
  if (!is_interning()) return;
  const StringPool old_pool = std::exchange(pool_, {});
  cache_ = {};
  for (int64_t& code : codes) {
    if (code != 0) code = pool_.intern_string(old_pool.get_string(code));
  }
}

void KeyEncoder::write_interned(ByteWriter& writer) const {
  if (!is_interning()) return;
  writer.write_varint(pool_.get_string_count());
  for (size_t code = 1; code <= pool_.get_string_count(); ++code) {
    writer.write_string(pool_.get_string(code));
  }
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
    pool_.intern_rows(strings, RowSet::make_full(count), &translation[first]);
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

}  // namespace nyala::exec
