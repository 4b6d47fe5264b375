#include "protocol/tserver_protocol.h"

#include <algorithm>
#include <concepts>
#include <type_traits>

namespace nyala {
namespace {

constexpr uint8_t kFormatVersion = 1;
/// Decoded durations are clamped to this, so that adding one to a time cannot overflow.
constexpr std::chrono::microseconds kMaxDuration = std::chrono::days(365);

/// `Value` is `Message` when decoding and `const Message` when encoding.
template <class Value, class Message>
concept MessageOf = std::same_as<std::remove_const_t<Value>, Message>;

// Each visit_fields lists the fields of one structure in wire order, for both directions.

void visit_fields(auto& codec, MessageOf<TabletError> auto& value) {
  codec.code_fields(value.tablet_id, value.error.code, value.error.message, value.leader_id,
                    value.leader_address, value.retry_delay);
}
void visit_fields(auto& codec, MessageOf<TabletWrite> auto& value) {
  codec.code_fields(value.tablet_id, value.identity, value.schema_version, value.operations);
}
void visit_fields(auto& codec, MessageOf<WriteRequest> auto& value) {
  codec.code_fields(value.timeout, value.writes);
}
void visit_fields(auto& codec, MessageOf<TabletWriteResult> auto& value) {
  codec.code_fields(value.status);
  if (value.status == WriteStatus::kApplied) {
    codec.code_fields(value.commit_timestamp, value.outcomes);
  } else if (value.status == WriteStatus::kFailed) {
    codec.code_fields(value.failure);
    codec.require_condition(value.failure.has_value());
  }
}
void visit_fields(auto& codec, MessageOf<WriteResponse> auto& value) {
  codec.code_fields(value.server_clock, value.results);
}
void visit_fields(auto& codec, MessageOf<LatestSnapshotRequest> auto& value) {
  codec.code_fields(value.timeout, value.tablets, value.is_for_query);
}
void visit_fields(auto& codec, MessageOf<LatestSnapshotResponse> auto& value) {
  codec.code_fields(value.server_clock, value.confirmed_tablets, value.errors);
}
void visit_fields(auto& codec, MessageOf<SnapshotLeaseRequest> auto& value) {
  codec.code_fields(value.timeout, value.lease_id, value.timestamp, value.duration, value.tablets);
}
void visit_fields(auto& codec, MessageOf<SnapshotLeaseResponse> auto& value) {
  codec.code_fields(value.server_clock, value.errors);
}
void visit_fields(auto& codec, MessageOf<ScanRequest> auto& value) {
  codec.code_fields(value.timeout, value.snapshot_mode, value.timestamp, value.schema_version,
                    value.plan, value.tablets);
}
void visit_fields(auto& codec, MessageOf<ScanResponse> auto& value) {
  codec.code_fields(value.server_clock, value.snapshot, value.covered_tablets, value.errors,
                    value.partial_result);
}
void visit_fields(auto& codec, MessageOf<ReadChunkRequest> auto& value) {
  codec.code_fields(value.scan, value.start_keys, value.target_bytes);
  codec.require_condition(value.start_keys.size() == value.scan.tablets.size());
}
void visit_fields(auto& codec, MessageOf<TabletChunk> auto& value) {
  codec.code_fields(value.tablet_id, value.next_key, value.batches);
}
void visit_fields(auto& codec, MessageOf<ReadChunkResponse> auto& value) {
  codec.code_fields(value.server_clock, value.snapshot, value.chunks, value.errors);
}
void visit_fields(auto& codec, MessageOf<ChecksumRequest> auto& value) {
  codec.code_fields(value.timeout, value.timestamp, value.tablets);
}
void visit_fields(auto& codec, MessageOf<TabletChecksum> auto& value) {
  codec.code_fields(value.tablet_id, value.schema_version, value.row_count, value.checksum);
}
void visit_fields(auto& codec, MessageOf<ChecksumResponse> auto& value) {
  codec.code_fields(value.server_clock, value.checksums, value.errors);
}

constexpr ErrorCode get_last_value(ErrorCode) { return ErrorCode::kInternal; }
constexpr WriteStatus get_last_value(WriteStatus) { return WriteStatus::kFailed; }
constexpr SnapshotMode get_last_value(SnapshotMode) { return SnapshotMode::kLatest; }
constexpr RowOutcome get_last_value(RowOutcome) { return RowOutcome::kOverflow; }

template <class Enum>
constexpr bool is_valid_value(Enum value) {
  return value != Enum{} && value <= get_last_value(value);
}

class Encoder {
 public:
  explicit Encoder(std::string& output) : writer_(output) {}

  void code_fields(const auto&... fields) { (write_field(fields), ...); }
  /// The receiver checks it.
  void require_condition(bool) {}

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
  template <class Tag>
  void write_field(TaggedInteger<Tag> value) {
    writer_.write_varint(value.value);
  }
  template <class T>
  void write_field(const std::optional<T>& value) {
    writer_.write_fixed<uint8_t>(value.has_value());
    if (value) write_field(*value);
  }
  template <class T>
  void write_field(const std::vector<T>& values) {
    writer_.write_varint(values.size());
    for (const T& value : values) write_field(value);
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

class Decoder {
 public:
  explicit Decoder(const SharedBytes& input) : input_(input), reader_(input.get_view()) {}

  void code_fields(auto&... fields) { (read_field(fields), ...); }
  void require_condition(bool condition) {
    if (!condition) reader_.mark_failed();
  }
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
        std::min(reader_.read_varint(), static_cast<uint64_t>(kMaxDuration.count())));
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
  template <class Tag>
  void read_field(TaggedInteger<Tag>& value) {
    value.value = reader_.read_varint();
  }
  template <class T>
  void read_field(std::optional<T>& value) {
    if (reader_.read_fixed<uint8_t>() != 0) read_field(value.emplace());
  }
  template <class T>
  void read_field(std::vector<T>& values) {
    const size_t count = reader_.read_count();
    values.reserve(std::min(count, kMaxReservedElements));
    while (values.size() < count && !reader_.has_failed()) read_field(values.emplace_back());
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
};

}  // namespace

void write_identity(ByteWriter& writer, const WriteIdentity& identity) {
  writer.write_fixed(identity.client_id.value);
  writer.write_fixed(identity.first_attempt.value);
  writer.write_fixed<uint8_t>(identity.is_restartable);
  writer.write_varint(identity.sequence);
  writer.write_varint(identity.sequence - identity.lowest_unfinished_sequence);
  writer.write_varint(
      identity.predecessor_sequence == 0 ? 0 : identity.sequence - identity.predecessor_sequence);
}

WriteIdentity read_identity(ByteReader& reader) {
  WriteIdentity identity;
  identity.client_id.value = reader.read_fixed<uint64_t>();
  identity.first_attempt.value = reader.read_fixed<uint64_t>();
  identity.is_restartable = reader.read_fixed<uint8_t>() != 0;
  identity.sequence = reader.read_varint();
  const uint64_t unfinished_distance = reader.read_varint();
  const uint64_t predecessor_distance = reader.read_varint();
  if (!identity.client_id || identity.first_attempt > kMaxTimestamp ||
      unfinished_distance > identity.sequence || predecessor_distance >= identity.sequence) {
    reader.mark_failed();
    return {};
  }
  identity.lowest_unfinished_sequence = identity.sequence - unfinished_distance;
  if (predecessor_distance != 0) {
    identity.predecessor_sequence = identity.sequence - predecessor_distance;
  }
  return identity;
}

template <class Message>
std::string encode_message(const Message& message) {
  std::string encoded(1, static_cast<char>(kFormatVersion));
  if constexpr (std::same_as<Message, WriteRequest>) {
    constexpr size_t kHeaderBytes = 48;
    size_t size_bytes = kHeaderBytes;
    for (const TabletWrite& write : message.writes) {
      size_bytes += kHeaderBytes + write.operations.get_size();
    }
    encoded.reserve(size_bytes);
  }
  Encoder(encoded).code_fields(message);
  return encoded;
}

template <class Message>
Result<Message> decode_message(const SharedBytes& encoded) {
  Decoder decoder(encoded);
  ByteReader& reader = decoder.get_reader();
  if (const auto version = reader.read_fixed<uint8_t>(); version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "decode_message: format_version={} supported={}",
                      version, kFormatVersion);
  }
  Message message;
  decoder.code_fields(message);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_message: malformed tablet message: size={}",
                      encoded.get_size());
  }
  return message;
}

#define NYALA_INSTANTIATE_MESSAGE(Message)             \
  template std::string encode_message(const Message&); \
  template Result<Message> decode_message(const SharedBytes&)

NYALA_INSTANTIATE_MESSAGE(WriteRequest);
NYALA_INSTANTIATE_MESSAGE(WriteResponse);
NYALA_INSTANTIATE_MESSAGE(LatestSnapshotRequest);
NYALA_INSTANTIATE_MESSAGE(LatestSnapshotResponse);
NYALA_INSTANTIATE_MESSAGE(SnapshotLeaseRequest);
NYALA_INSTANTIATE_MESSAGE(SnapshotLeaseResponse);
NYALA_INSTANTIATE_MESSAGE(ScanRequest);
NYALA_INSTANTIATE_MESSAGE(ScanResponse);
NYALA_INSTANTIATE_MESSAGE(ReadChunkRequest);
NYALA_INSTANTIATE_MESSAGE(ReadChunkResponse);
NYALA_INSTANTIATE_MESSAGE(ChecksumRequest);
NYALA_INSTANTIATE_MESSAGE(ChecksumResponse);

}  // namespace nyala
