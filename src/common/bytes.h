// Byte buffers, and the little-endian primitives of every flat format.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

namespace nyala {

static_assert(std::endian::native == std::endian::little);

/// An immutable, reference-counted byte range. Copies and slices share the buffer.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  /// `view` must stay valid for the lifetime of `owner`.
  SharedBytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  std::string_view get_view() const { return view_; }
  size_t get_size() const { return view_.size(); }
  /// Requires `view` to lie within this range.
  SharedBytes make_slice(std::string_view view) const { return {owner_, view}; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

template <class T>
T load_unaligned(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

constexpr uint64_t encode_zigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}
constexpr int64_t decode_zigzag(uint64_t value) {
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

/// Appends to a string that the caller owns.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  template <class T>
    requires std::is_trivially_copyable_v<T>
  void write_fixed(T value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<char>(value | 0x80));
    output_.push_back(static_cast<char>(value));
  }
  void write_raw(std::string_view bytes) { output_.append(bytes); }
  /// Writes a varint length and the bytes.
  void write_string(std::string_view bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }
  /// Writes the elements without a length.
  template <class T>
  void write_array(std::span<const T> values) {
    write_raw({reinterpret_cast<const char*>(values.data()), values.size_bytes()});
  }
  /// Lets `encode(char* output)` write up to `max_size` bytes and return their end.
  template <class Encode>
  void write_in_place(size_t max_size, Encode encode) {
    const size_t offset = output_.size();
    output_.resize_and_overwrite(offset + max_size, [&](char* data, size_t) {
      return static_cast<size_t>(encode(data + offset) - data);
    });
  }

 private:
  std::string& output_;
};

/// Reads untrusted input. A read past the end returns zero or an empty view and sets a sticky
/// failure flag, so a decoder checks has_failed() once, before it uses the values.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  template <class T>
    requires std::is_trivially_copyable_v<T>
  T read_fixed() {
    const std::string_view bytes = read_raw(sizeof(T));
    return bytes.empty() ? T{} : load_unaligned<T>(bytes.data());
  }
  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    mark_failed();
    return 0;
  }
  /// Reads an element count, and fails if the remaining input is shorter than one byte each.
  size_t read_count() {
    const uint64_t count = read_varint();
    if (count <= input_.size()) return count;
    mark_failed();
    return 0;
  }
  std::string_view read_raw(size_t size) {
    if (size > input_.size()) [[unlikely]] {
      mark_failed();
      return {};
    }
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }
  std::string_view read_string() { return read_raw(read_varint()); }

  std::string_view get_remaining() const { return input_; }
  bool is_at_end() const { return input_.empty(); }
  bool has_failed() const { return failed_; }
  void mark_failed() {
    failed_ = true;
    input_ = {};
  }

 private:
  std::string_view input_;
  bool failed_ = false;
};

/// Returns XXH3-64. It is stable across releases, so it may be stored or decide placement.
uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0);

}  // namespace nyala
