#include "raft/raft_message.h"

#include <array>
#include <utility>

#include "raft/raft_log.h"

namespace nyala {
namespace {

/// Bounds terms and indexes from the network, so that arithmetic on them cannot overflow.
constexpr uint64_t kMaxCounterValue = uint64_t{1} << 62;
constexpr size_t kMaxCopiedPayloadBytes = 1 << 20;

uint64_t read_counter(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value > kMaxCounterValue) reader.mark_failed();
  return value;
}

void decode_entries(ByteReader& reader, const SharedBytes& buffer, const RaftMessage& message,
                    std::vector<LogEntry>& entries) {
  EntryId previous = message.id;
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    LogEntry& entry = entries.emplace_back();
    entry.term = {read_counter(reader)};
    entry.index = previous.index + 1;
    entry.timestamp = reader.read_fixed<Timestamp>();
    entry.kind = reader.read_fixed<EntryKind>();
    entry.payload = buffer.make_slice(reader.read_string());
    if (entry.term < previous.term || entry.term > message.term || !is_entry_valid(entry)) {
      reader.mark_failed();
    }
    previous = {entry.term, entry.index};
  }
}

}  // namespace

std::string_view get_kind_name(MessageKind kind) {
  static constexpr std::array<std::string_view, std::to_underlying(kLastMessageKind)> kNames = {
      "PreVoteRequest", "PreVoteGrant", "VoteRequest",   "VoteGrant",    "TermNotice",
      "Append",         "AppendAck",    "AppendReject",  "Heartbeat",    "HeartbeatAck",
      "CopyNeeded",     "CopyOffer",    "RetainLog",     "StepDown",     "CampaignNow",
      "TransferQuery",  "CloseRequest", "CloseGrant",    "CloseRefusal", "StateRequest",
      "StateResponse",  "Verified",     "TakeoverQuery", "TakeoverReply"};
  return kNames[std::to_underlying(kind) - 1];
}

void encode_message(const RaftMessage& message, std::string& output,
                    std::vector<OmittedPayload>* omitted_payloads) {
  ByteWriter writer(output);
  writer.write_fixed(message.kind);
  writer.write_varint(message.term.value);
  writer.write_varint(message.id.term.value);
  writer.write_varint(message.id.index.value);
  writer.write_varint(message.index.value);
  writer.write_varint(message.round);
  writer.write_varint(message.timestamp.value);
  if (message.kind == MessageKind::kCopyOffer) writer.write_string(message.configuration);
  if (message.kind == MessageKind::kStateResponse) {
    writer.write_string(message.configuration);
    writer.write_string(message.previous_configuration);
    writer.write_varint(message.min_candidate_entry_id.term.value);
    writer.write_varint(message.min_candidate_entry_id.index.value);
    writer.write_fixed<uint8_t>(message.has_lost_writes);
    writer.write_fixed<uint8_t>(message.is_established_leader);
  }
  if (message.kind != MessageKind::kAppend) return;
  writer.write_varint(message.entries.size());
  for (const LogEntry& entry : message.entries) {
    writer.write_varint(entry.term.value);
    writer.write_fixed(entry.timestamp);
    writer.write_fixed(entry.kind);
    if (omitted_payloads != nullptr && entry.payload.get_size() > kMaxCopiedPayloadBytes) {
      writer.write_varint(entry.payload.get_size());
      omitted_payloads->push_back({output.size(), entry.payload});
    } else {
      writer.write_string(entry.payload.get_view());
    }
  }
}

RaftMessage decode_message(ByteReader& reader, const SharedBytes& buffer,
                           std::vector<LogEntry>& entry_storage) {
  RaftMessage message;
  message.kind = reader.read_fixed<MessageKind>();
  message.term = {read_counter(reader)};
  message.id.term = {read_counter(reader)};
  message.id.index = {read_counter(reader)};
  message.index = {read_counter(reader)};
  message.round = reader.read_varint();
  message.timestamp = {reader.read_varint()};
  if (message.kind < MessageKind::kPreVoteRequest || message.kind > kLastMessageKind ||
      message.timestamp > kMaxTimestamp) {
    reader.mark_failed();
  }
  entry_storage.clear();
  if (message.kind == MessageKind::kCopyOffer) message.configuration = reader.read_string();
  if (message.kind == MessageKind::kStateResponse) {
    message.configuration = reader.read_string();
    message.previous_configuration = reader.read_string();
    message.min_candidate_entry_id = {Term{read_counter(reader)}, LogIndex{read_counter(reader)}};
    message.has_lost_writes = reader.read_fixed<uint8_t>() != 0;
    message.is_established_leader = reader.read_fixed<uint8_t>() != 0;
  }
  if (message.kind == MessageKind::kAppend) decode_entries(reader, buffer, message, entry_storage);
  message.entries = entry_storage;
  return message;
}

}  // namespace nyala
