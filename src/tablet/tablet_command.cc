#include "tablet/tablet_command.h"

#include "common/check.h"
#include "protocol/transaction_fields.h"
#include "storage/format/compression.h"

namespace nyala {
namespace {

/// The first byte of a compressed payload, which wraps another one.
constexpr char kCompressedKind = 64;
constexpr char kWriteKind = 0;
constexpr char kTransactionKind = 4;
static_assert(std::is_same_v<std::variant_alternative_t<kTransactionKind, TabletCommand>,
                             TransactionCommand>);

void write_fields(ByteWriter& writer, const WriteCommand& command) {
  write_identity(writer, command.identity);
  writer.write_varint(command.schema_version);
  writer.write_raw(command.operations);
}

void write_fields(ByteWriter& writer, const AlterCommand& command) {
  writer.write_raw(encode_descriptor(command.descriptor));
}

void write_fields(ByteWriter& writer, const LeaseCommand& command) {
  writer.write_fixed(command.lease_id);
  writer.write_fixed(command.timestamp);
  writer.write_fixed(command.duration.count());
}

void write_fields(ByteWriter&, const AdvanceTimeCommand&) {}

void write_fields(ByteWriter& writer, const TransactionCommand& command) {
  FieldEncoder encoder(writer);
  encoder.code_fields(command.header, command.step);
  visit_trailing_fields(encoder, command.header);
  encoder.code_fields(command.holds_rejected_work, command.max_mark_bytes,
                      command.header.min_commit_time);
}

void write_fields(ByteWriter&, const CloseCommand&) {}

void write_fields(ByteWriter& writer, const SplitCommand& command) {
  writer.write_fixed(command.first_successor_id);
  writer.write_raw(encode_configuration(command.configuration));
}

void write_fields(ByteWriter& writer, const EvictMarksCommand& command) {
  writer.write_varint(command.max_bytes);
}

void write_fields(ByteWriter& writer, const AttachCommand& command) {
  writer.write_fixed(command.file_id.expiry);
  writer.write_fixed(command.file_id.nonce);
  writer.write_fixed(command.first_attempt);
  writer.write_varint(command.schema_version);
  writer.write_varint(command.writes.size());
  for (const AttachedWrite& write : command.writes) {
    write_identity(writer, write.identity);
    writer.write_varint(write.row_count);
  }
}

AttachCommand read_attach_command(ByteReader& reader) {
  AttachCommand command{{reader.read_fixed<Timestamp>(), reader.read_fixed<uint64_t>()},
                        reader.read_fixed<Timestamp>(),
                        static_cast<uint32_t>(reader.read_varint())};
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count)
    command.writes.push_back({read_identity(reader), static_cast<uint32_t>(reader.read_varint())});
  return command;
}

TransactionCommand read_transaction_command(ByteReader& reader) {
  const SharedBytes input(nullptr, reader.get_remaining());
  FieldDecoder decoder(input);
  TransactionCommand command;
  decoder.code_fields(command.header, command.step);
  if (!decoder.get_reader().is_at_end()) visit_trailing_fields(decoder, command.header);
  command.holds_rejected_work = false;
  if (!decoder.get_reader().is_at_end()) {
    decoder.code_fields(command.holds_rejected_work, command.max_mark_bytes,
                        command.header.min_commit_time);
  }
  if (decoder.get_reader().has_failed()) reader.mark_failed();
  return command;
}

Result<TabletCommand> read_command(ByteReader& reader) {
  switch (const auto kind = reader.read_fixed<uint8_t>()) {
    case 0:
      return WriteCommand{.identity = read_identity(reader),
                          .schema_version = static_cast<uint32_t>(reader.read_varint()),
                          .operations = reader.get_remaining()};
    case 1: {
      ASSIGN_OR_RETURN(TabletDescriptor descriptor, decode_descriptor(reader.get_remaining()));
      return AlterCommand{std::move(descriptor)};
    }
    case 2:
      return LeaseCommand{.lease_id = reader.read_fixed<uint64_t>(),
                          .timestamp = reader.read_fixed<Timestamp>(),
                          .duration = Duration(reader.read_fixed<Duration::rep>())};
    case 3:
      return AdvanceTimeCommand{};
    case 4:
      return read_transaction_command(reader);
    case 5:
      return CloseCommand{};
    case 6: {
      SplitCommand command{reader.read_fixed<TabletId>()};
      ASSIGN_OR_RETURN(command.configuration, decode_configuration(reader.get_remaining()));
      return command;
    }
    case 7:
      return EvictMarksCommand{reader.read_varint()};
    case 8:
      return read_attach_command(reader);
    default:
      return make_error(ErrorCode::kUnsupported, "decode_command: unknown kind={}", kind);
  }
}

}  // namespace

void append_command(std::string& output, const TabletCommand& command) {
  ByteWriter writer(output);
  writer.write_fixed(static_cast<uint8_t>(command.index()));
  std::visit([&](const auto& alternative) { write_fields(writer, alternative); }, command);
}

SharedBytes encode_command(const TabletCommand& command) {
  std::string payload;
  append_command(payload, command);
  return SharedBytes(std::move(payload));
}

SharedBytes compress_payload(std::string_view payload) {
  // The reserved keys of an abort are hashes, and decode_control_step must find it.
  if (decode_control_step(payload)) return SharedBytes(std::string(payload));
  std::string compressed(1, kCompressedKind);
  ByteWriter writer(compressed);
  writer.write_varint(payload.size());
  storage::write_compressed(writer, payload, storage::Compression::kZstd);
  return SharedBytes(std::move(compressed));
}

size_t get_uncompressed_size(std::string_view payload) {
  return payload.starts_with(kCompressedKind) ? ByteReader(payload.substr(1)).read_varint()
                                              : payload.size();
}

bool is_small_write(std::string_view payload) {
  // The gap keeps a writer whose sizes vary from having both small and bulk entries.
  return (payload.starts_with(kWriteKind) || payload.starts_with(kTransactionKind)) &&
         payload.size() < kMinBulkEntryBytes / 4;
}

Result<TabletCommand> decode_command(std::string_view payload, std::string& scratch) {
  ByteReader reader(payload);
  if (payload.starts_with(kCompressedKind)) {
    ByteReader wrapper(payload.substr(1));
    const uint64_t size = wrapper.read_varint();
    reader = ByteReader(storage::read_compressed(wrapper, scratch));
    if (wrapper.has_failed() || reader.get_remaining().size() != size) reader.mark_failed();
  }
  Result<TabletCommand> command = read_command(reader);
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruption, "decode_command: malformed payload: size={}",
                      payload.size());
  }
  return command;
}

std::optional<TransactionHeader> decode_control_step(std::string_view payload) {
  // Only payloads with operations are compressed.
  if (!payload.starts_with(kTransactionKind)) return std::nullopt;
  ByteReader reader(payload.substr(1));
  TransactionCommand command = read_transaction_command(reader);
  if (reader.has_failed() || has_operations(command.header.step)) return std::nullopt;
  return std::move(command.header);
}

WriteCommand decode_blocked_write(const SharedBytes& payload) {
  ByteReader reader(payload.get_view());
  return std::get<WriteCommand>(check_ok(read_command(reader)));
}

}  // namespace nyala
