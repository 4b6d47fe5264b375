#include "ingest/postgres/replication_messages.h"

#include <absl/strings/numbers.h>

#include "common/bytes.h"

namespace nyala {
namespace {

constexpr std::chrono::sys_days kPostgresEpoch = std::chrono::January / 1 / 2000;

template <class Integer>
Integer read_big_endian(ByteReader& reader) {
  return std::byteswap(reader.read_fixed<Integer>());
}

std::string_view read_terminated_string(ByteReader& reader) {
  const std::string_view text = reader.read_raw(reader.get_remaining().find('\0'));
  reader.read_raw(1);
  return text;
}

Result<void> check_end(const ByteReader& reader, std::string_view message) {
  if (!reader.has_failed() && reader.is_at_end()) return {};
  return make_error(ErrorCode::kCorruption,
                    "the source sent a malformed replication message: kind={:?} size={}",
                    message.substr(0, 1), message.size());
}

void read_tuple(ByteReader& reader, Tuple& tuple) {
  tuple.resize(read_big_endian<uint16_t>(reader));
  for (TupleValue& value : tuple) {
    value = {reader.read_fixed<TupleValue::Kind>()};
    if (value.kind == TupleValue::Kind::kText) {
      value.text = reader.read_raw(read_big_endian<uint32_t>(reader));
    } else if (value.kind != TupleValue::Kind::kNull &&
               value.kind != TupleValue::Kind::kUnchanged) {
      return reader.mark_failed();
    }
  }
}

}  // namespace

Result<Lsn> parse_lsn(std::string_view text) {
  const size_t separator_index = text.find('/');
  uint32_t high = 0;
  uint32_t low = 0;
  if (separator_index == std::string_view::npos ||
      !absl::SimpleHexAtoi(text.substr(0, separator_index), &high) ||
      !absl::SimpleHexAtoi(text.substr(separator_index + 1), &low)) {
    return make_error(ErrorCode::kCorruption, "expected an LSN, got \"{}\"", text);
  }
  return Lsn{uint64_t{high} << 32 | low};
}

std::string format_lsn(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn.value >> 32, static_cast<uint32_t>(lsn.value));
}

Result<StreamMessage> decode_stream_message(std::string_view message) {
  // The kind, two positions and a time.
  constexpr size_t kDataHeaderBytes = 25;
  if (message.starts_with('w') && message.size() > kDataHeaderBytes)
    return StreamMessage{message.substr(kDataHeaderBytes)};
  ByteReader reader(message);
  if (reader.read_fixed<char>() != 'k') reader.mark_failed();
  StreamMessage keepalive{.sent_lsn = {read_big_endian<uint64_t>(reader)}};
  reader.read_fixed<int64_t>();  // The send time.
  keepalive.needs_reply = reader.read_fixed<uint8_t>() != 0;
  RETURN_IF_ERROR(check_end(reader, message));
  return keepalive;
}

std::string encode_status_update(Lsn received_lsn, Lsn flushed_lsn, bool requests_reply) {
  const uint64_t send_time =
      (std::chrono::system_clock::now() - kPostgresEpoch) / std::chrono::microseconds(1);
  std::string message = "r";
  ByteWriter writer(message);
  for (const uint64_t field : {received_lsn.value, flushed_lsn.value, flushed_lsn.value, send_time})
    writer.write_fixed(std::byteswap(field));
  writer.write_fixed(requests_reply);
  return message;
}

Result<BeginMessage> decode_begin_message(std::string_view message) {
  ByteReader reader(message.substr(1));
  BeginMessage begin{.commit_lsn = {read_big_endian<uint64_t>(reader)}};
  reader.read_raw(sizeof(int64_t));  // The commit time.
  begin.transaction_id = read_big_endian<uint32_t>(reader);
  RETURN_IF_ERROR(check_end(reader, message));
  return begin;
}

Result<CommitMessage> decode_commit_message(std::string_view message) {
  // About 142 years, which the nanoseconds of system_clock can hold.
  constexpr uint64_t kMaxMicroseconds = uint64_t{1} << 52;
  ByteReader reader(message.substr(1));
  reader.read_raw(sizeof(uint8_t) + sizeof(Lsn));  // The flags and the start of the record.
  CommitMessage commit{.end_lsn = {read_big_endian<uint64_t>(reader)}};
  const uint64_t microseconds = std::min(read_big_endian<uint64_t>(reader), kMaxMicroseconds);
  commit.commit_time = kPostgresEpoch + std::chrono::microseconds(microseconds);
  RETURN_IF_ERROR(check_end(reader, message));
  return commit;
}

Result<RelationMessage> decode_relation_message(std::string_view message) {
  ByteReader reader(message.substr(1));
  RelationMessage relation{.table_oid = read_big_endian<uint32_t>(reader)};
  read_terminated_string(reader);  // The schema's name.
  read_terminated_string(reader);  // The table's name.
  relation.replica_identity = reader.read_fixed<char>();
  relation.columns.resize(read_big_endian<uint16_t>(reader));
  for (RelationMessage::Column& column : relation.columns) {
    column.is_identity = (reader.read_fixed<uint8_t>() & 1) != 0;
    column.name = read_terminated_string(reader);
    column.type_oid = read_big_endian<uint32_t>(reader);
    column.type_modifier = read_big_endian<int32_t>(reader);
  }
  RETURN_IF_ERROR(check_end(reader, message));
  return relation;
}

Result<void> decode_row_message(std::string_view message, RowMessage& row) {
  const PgoutputMessageKind kind = get_message_kind(message);
  ByteReader reader(message.substr(1));
  row.table_oid = read_big_endian<uint32_t>(reader);
  row.old_tuple.clear();
  if (reader.get_remaining().starts_with('O') || reader.get_remaining().starts_with('K')) {
    reader.read_raw(1);
    read_tuple(reader, row.old_tuple);
  }
  if (kind == (row.old_tuple.empty() ? PgoutputMessageKind::kDelete : PgoutputMessageKind::kInsert))
    reader.mark_failed();
  if (kind == PgoutputMessageKind::kDelete) {
    row.new_tuple.clear();
  } else {
    if (reader.read_fixed<char>() != 'N') reader.mark_failed();
    read_tuple(reader, row.new_tuple);
  }
  return check_end(reader, message);
}

bool is_identity_update(std::string_view message) {
  constexpr size_t kTupleKindIndex = 1 + sizeof(uint32_t);
  return message.size() > kTupleKindIndex &&
         get_message_kind(message) == PgoutputMessageKind::kUpdate &&
         message[kTupleKindIndex] == 'K';
}

Result<std::vector<uint32_t>> decode_truncate_message(std::string_view message) {
  ByteReader reader(message.substr(1));
  const auto table_count = read_big_endian<uint32_t>(reader);
  reader.read_raw(1);  // CASCADE and RESTART IDENTITY.
  std::vector<uint32_t> table_oids;
  while (table_oids.size() < table_count && !reader.has_failed())
    table_oids.push_back(read_big_endian<uint32_t>(reader));
  RETURN_IF_ERROR(check_end(reader, message));
  return table_oids;
}

}  // namespace nyala
