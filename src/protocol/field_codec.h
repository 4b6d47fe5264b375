// Encodes and decodes structures field by field. A structure defines visit_fields, which lists its
// fields in wire order for both directions, and an enumeration defines get_last_value.
#pragma once

#include <algorithm>
#include <concepts>
#include <ranges>
#include <type_traits>

#include "common/limits.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr uint8_t kMessageFormatVersion = 1;
/// Decoded durations are clamped to this, so that adding one to a time cannot overflow.
inline constexpr std::chrono::microseconds kMaxDecodedDuration = std::chrono::days(365);

/// `Value` is `Message` when decoding and `const Message` when encoding.
template <class Value, class Message>
concept MessageOf = std::same_as<std::remove_const_t<Value>, Message>;

void visit_fields(auto& codec, MessageOf<Error> auto& value) {
  codec.code_fields(value.code, value.message);
}
void visit_fields(auto& codec, MessageOf<IssuedTimestamp> auto& value) {
  codec.code_fields(value.timestamp, value.tablet_id, value.fence_epoch);
}
void visit_fields(auto& codec, MessageOf<RequestOrigin> auto& value) {
  codec.code_fields(value.query_id, value.history_key, value.group_id);
}
void visit_fields(auto& codec, MessageOf<ScanRequest> auto& value) {
  codec.code_fields(value.timeout, value.snapshot_mode, value.timestamp, value.schema_version,
                    value.plan, value.tablets, value.issued, value.is_new_query);
}
void visit_fields(auto& codec, MessageOf<TabletError> auto& value) {
  codec.code_fields(value.tablet_id, value.error, value.leader_id, value.leader_address,
                    value.retry_delay, value.first_successor_id);
}

constexpr ErrorCode get_last_value(ErrorCode) { return ErrorCode::kStaleCatalog; }
constexpr WriteStatus get_last_value(WriteStatus) { return WriteStatus::kRenewable; }
constexpr SnapshotMode get_last_value(SnapshotMode) { return SnapshotMode::kLatest; }
constexpr RowOutcome get_last_value(RowOutcome) { return RowOutcome::kDatetimeOverflow; }

template <class Enum>
constexpr bool is_valid_value(Enum value) {
  return value != Enum{} && value <= get_last_value(value);
}

class FieldEncoder {
 public:
  explicit FieldEncoder(std::string& output) : writer_(output) {}
  explicit FieldEncoder(ByteWriter writer) : writer_(writer) {}

  void code_fields(const auto&... fields) { (write_field(fields), ...); }
  /// The receiver checks it.
  void require_condition(bool) {}
  bool has_version(uint8_t) const { return true; }

 private:
  void write_field(Timestamp value) { writer_.write_fixed(value.value); }
  void write_field(Duration value) {
    const auto microseconds = std::chrono::ceil<std::chrono::microseconds>(value).count();
    writer_.write_varint(static_cast<uint64_t>(std::max<int64_t>(microseconds, 0)));
  }
  void write_field(const std::string& value) { writer_.write_string(value); }
  void write_field(const SharedBytes& value) { writer_.write_string(value.get_view()); }
  void write_field(const WriteIdentity& value) { write_identity(writer_, value); }
  void write_field(const RowOutcomes& values) {
    writer_.write_varint(values.size());
    writer_.write_array(std::span(values.data(), values.size()));
  }
  template <class Tag, class Integer>
  void write_field(TaggedInteger<Tag, Integer> value) {
    writer_.write_varint(value.value);
  }
  template <class T>
  void write_field(const std::optional<T>& value) {
    writer_.write_fixed<uint8_t>(value.has_value());
    if (value) write_field(*value);
  }
  template <class First, class Second>
  void write_field(const std::pair<First, Second>& value) {
    code_fields(value.first, value.second);
  }
  template <std::ranges::sized_range Range>
  void write_field(const Range& values) {
    writer_.write_varint(values.size());
    for (const auto& value : values) write_field(value);
  }
  template <class T>
  void write_field(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      writer_.write_fixed(value);
    } else if constexpr (std::is_unsigned_v<T>) {
      writer_.write_varint(value);
    } else {
      visit_fields(*this, value);
    }
  }

  ByteWriter writer_;
};

class FieldDecoder {
 public:
  /// `format_version` is that of the file that `input` was read from.
  explicit FieldDecoder(const SharedBytes& input, uint8_t format_version = UINT8_MAX)
      : input_(input), reader_(input.get_view()), format_version_(format_version) {}

  void code_fields(auto&... fields) { (read_field(fields), ...); }
  void require_condition(bool condition) {
    if (!condition) reader_.mark_failed();
  }
  /// True if the input has the fields that `format_version` added.
  bool has_version(uint8_t format_version) const { return format_version <= format_version_; }
  ByteReader& get_reader() { return reader_; }

 private:
  /// Bounds the memory that a count reserves before its elements are known to be present.
  static constexpr size_t kMaxReservedElements = 4096;

  void read_field(Timestamp& value) {
    value.value = reader_.read_fixed<uint64_t>();
    require_condition(value <= kMaxTimestamp);
  }
  void read_field(Duration& value) {
    value = std::chrono::microseconds(
        std::min(reader_.read_varint(), static_cast<uint64_t>(kMaxDecodedDuration.count())));
  }
  void read_field(std::string& value) { value = reader_.read_string(); }
  void read_field(SharedBytes& value) { value = input_.make_slice(reader_.read_string()); }
  void read_field(WriteIdentity& value) { value = read_identity(reader_); }
  void read_field(RowOutcomes& values) {
    const std::string_view bytes = reader_.read_string();
    const auto* outcomes = reinterpret_cast<const RowOutcome*>(bytes.data());
    values.assign(outcomes, outcomes + bytes.size());
    require_condition(std::ranges::all_of(values, is_valid_value<RowOutcome>));
  }
  template <class Tag, class Integer>
  void read_field(TaggedInteger<Tag, Integer>& value) {
    read_field(value.value);
  }
  template <class T>
  void read_field(std::optional<T>& value) {
    if (reader_.read_fixed<uint8_t>() != 0) read_field(value.emplace());
  }
  template <class First, class Second>
  void read_field(std::pair<First, Second>& value) {
    code_fields(value.first, value.second);
  }
  template <std::ranges::sized_range Range>
  void read_field(Range& values) {
    const size_t count = reader_.read_count();
    // An ID can have one byte, for which a server builds a state or an error of a hundred.
    if constexpr (std::same_as<std::ranges::range_value_t<Range>, TabletId>) {
      require_condition(count <= kMaxTabletsPerCluster);
    }
    if constexpr (requires { values.reserve(count); }) {
      values.reserve(std::min(count, kMaxReservedElements));
    }
    for (size_t index = 0; index < count && !reader_.has_failed(); ++index) {
      if constexpr (requires { typename Range::mapped_type; }) {
        std::pair<typename Range::key_type, typename Range::mapped_type> entry;
        read_field(entry);
        values.insert(values.end(), std::move(entry));
      } else {
        read_field(values.emplace_back());
      }
    }
  }
  template <class T>
  void read_field(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = reader_.read_fixed<T>();
      require_condition(is_valid_value(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      const uint64_t number = reader_.read_varint();
      value = static_cast<T>(number);
      require_condition(value == number);
    } else {
      visit_fields(*this, value);
    }
  }

  const SharedBytes& input_;
  ByteReader reader_;
  uint8_t format_version_;
};

/// Returns the optional field that follows those of visit_fields, or nullptr if `message` has no
/// such field. It has no bytes while it is absent, as version 6 requires.
auto find_trailing_field(auto& message) {
  if constexpr (requires { message.origin->history_key; }) {
    return &message.origin;
  } else if constexpr (requires { message.scan.origin; }) {
    return &message.scan.origin;
  } else if constexpr (requires { message.attributed_cpu_time; }) {
    return &message.attributed_cpu_time;
  } else {
    return nullptr;
  }
}

template <class Message>
std::string encode_message(const Message& message) {
  std::string encoded(1, static_cast<char>(kMessageFormatVersion));
  if constexpr (requires { estimate_encoded_size(message); }) {
    encoded.reserve(estimate_encoded_size(message));
  }
  FieldEncoder encoder(encoded);
  encoder.code_fields(message);
  if constexpr (auto field = find_trailing_field(message); std::is_pointer_v<decltype(field)>) {
    if (*field) encoder.code_fields(**field);
  }
  return encoded;
}

template <class Message>
Result<Message> decode_message(const SharedBytes& encoded) {
  FieldDecoder decoder(encoded);
  ByteReader& reader = decoder.get_reader();
  if (const auto version = reader.read_fixed<uint8_t>(); version > kMessageFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "decode_message: format_version={} supported={}",
                      version, kMessageFormatVersion);
  }
  Message message;
  decoder.code_fields(message);
  if constexpr (auto field = find_trailing_field(message); std::is_pointer_v<decltype(field)>) {
    if (!reader.is_at_end()) decoder.code_fields(field->emplace());
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_message: malformed tablet message: size={}",
                      encoded.get_size());
  }
  return message;
}

#define NYALA_INSTANTIATE_MESSAGE(Message)             \
  template std::string encode_message(const Message&); \
  template Result<Message> decode_message(const SharedBytes&)

}  // namespace nyala
