#include "replication/log/wal_records.h"

#include <algorithm>
#include <charconv>

namespace nyala {
namespace {

enum class RecordKind : uint8_t { kEntry = 1, kReplica, kClockUpperBound };

/// These hold the flags of HardState in the byte of a replica record's StoredState.
constexpr uint8_t kUnverifiedFlag = 0x80;
constexpr uint8_t kHasLostWritesFlag = 0x40;

void write_entry_id(ByteWriter& writer, EntryId id) {
  writer.write_varint(id.term.value);
  writer.write_varint(id.index.value);
}

EntryId read_entry_id(ByteReader& reader) {
  return {Term{reader.read_varint()}, LogIndex{reader.read_varint()}};
}

/// Reads what follows the tablet ID, up to the payload.
LogEntry read_entry_prefix(ByteReader& reader) {
  const EntryId id = read_entry_id(reader);
  return {id.term, id.index, reader.read_fixed<Timestamp>(), reader.read_fixed<EntryKind>()};
}

/// Reads what follows the record's kind.
ReplicaRecord read_replica_record(ByteReader& reader) {
  ReplicaRecord record;
  record.tablet_id = {reader.read_varint()};
  const auto state_byte = reader.read_fixed<uint8_t>();
  record.state = static_cast<StoredState>(state_byte & ~(kUnverifiedFlag | kHasLostWritesFlag));
  record.hard_state.is_unverified = (state_byte & kUnverifiedFlag) != 0;
  record.hard_state.has_lost_writes = (state_byte & kHasLostWritesFlag) != 0;
  record.directory_id = reader.read_fixed<DirectoryId>();
  record.hard_state.term = {reader.read_varint()};
  record.hard_state.voted_for = reader.read_fixed<ServerId>();
  record.hard_state.min_candidate_entry_id = read_entry_id(reader);
  record.base = read_entry_id(reader);
  record.last_index = {reader.read_varint()};
  if (record.state < StoredState::kVacant || record.state > StoredState::kDropped) {
    reader.mark_failed();
  } else if (record.state == StoredState::kPresent) {
    Result<Configuration> configuration = decode_configuration(reader.read_string());
    if (!configuration) reader.mark_failed();
    record.configuration = std::move(configuration).value_or(Configuration{});
    if (!reader.is_at_end()) {
      record.term_sum = reader.read_varint();
      record.hard_state.committed_configuration_index = {reader.read_varint()};
    }
  }
  return record;
}

}  // namespace

std::string make_directory_name(TabletId tablet_id, DirectoryId directory_id) {
  return fmt::format("{}-{:016x}", tablet_id, directory_id.value);
}

std::optional<std::pair<TabletId, DirectoryId>> parse_directory_name(std::string_view name) {
  TabletId tablet_id;
  DirectoryId directory_id;
  const std::string_view suffix = name.substr(name.find('-') + 1);
  std::from_chars(name.begin(), name.end(), tablet_id.value);
  std::from_chars(suffix.begin(), suffix.end(), directory_id.value, 16);
  if (make_directory_name(tablet_id, directory_id) != name) return std::nullopt;
  return std::pair(tablet_id, directory_id);
}

std::string encode_replica_record(const ReplicaRecord& record) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(RecordKind::kReplica);
  writer.write_varint(record.tablet_id.value);
  writer.write_fixed(static_cast<uint8_t>(std::to_underlying(record.state) |
                                          record.hard_state.is_unverified * kUnverifiedFlag |
                                          record.hard_state.has_lost_writes * kHasLostWritesFlag));
  writer.write_fixed(record.directory_id);
  writer.write_varint(record.hard_state.term.value);
  writer.write_fixed(record.hard_state.voted_for);
  write_entry_id(writer, record.hard_state.min_candidate_entry_id);
  write_entry_id(writer, record.base);
  writer.write_varint(record.last_index.value);
  if (record.state == StoredState::kPresent) {
    writer.write_string(encode_configuration(record.configuration));
    if (record.term_sum) {
      writer.write_varint(*record.term_sum);
      writer.write_varint(record.hard_state.committed_configuration_index.value);
    }
  }
  return bytes;
}

std::string encode_clock_upper_bound_record(Timestamp clock_upper_bound) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(RecordKind::kClockUpperBound);
  writer.write_fixed(clock_upper_bound);
  return bytes;
}

void encode_entry_prefix(TabletId tablet_id, const LogEntry& entry, std::string& output) {
  output.clear();
  ByteWriter writer(output);
  writer.write_fixed(RecordKind::kEntry);
  writer.write_varint(tablet_id.value);
  write_entry_id(writer, {entry.term, entry.index});
  writer.write_fixed(entry.timestamp);
  writer.write_fixed(entry.kind);
}

Result<LogEntry> decode_entry_record(const SharedBytes& record, TabletId tablet_id,
                                     LogIndex index) {
  ByteReader reader(record.get_view());
  const auto kind = reader.read_fixed<RecordKind>();
  const TabletId actual_tablet_id{reader.read_varint()};
  LogEntry entry = read_entry_prefix(reader);
  entry.payload = record.make_slice(reader.get_remaining());
  if (reader.has_failed() || kind != RecordKind::kEntry || actual_tablet_id != tablet_id ||
      entry.index != index || !is_entry_valid(entry)) {
    return make_error(ErrorCode::kCorruption,
                      "WAL record is not the expected entry: tablet_id={} index={}", tablet_id,
                      index);
  }
  return entry;
}

void WalReplay::ReplicaHistory::keep_entries(LogIndex first_index, LogIndex last_index) {
  const auto count_below = [&](LogIndex index) {
    const std::span<const StoredEntry> stored = entries.get_span();
    if (stored.empty() || stored.back().entry.index < index) return stored.size();
    const auto is_below = [&](const StoredEntry& other) { return other.entry.index < index; };
    return static_cast<size_t>(std::ranges::partition_point(stored, is_below) - stored.begin());
  };
  entries.truncate_to(count_below(last_index + 1));
  entries.remove_prefix(count_below(first_index));
}

bool WalReplay::ReplicaHistory::matches_record(const ReplicaRecord& record) const {
  const std::span<const StoredEntry> stored = entries.get_span();
  if (record.base.index + stored.size() != record.last_index) return false;
  // An older spill file may have the entries that those of a missing one had overwritten.
  return stored.empty() || !record.term_sum ||
         *record.term_sum == stored.back().cumulative_term_sum -
                                 stored.front().cumulative_term_sum +
                                 stored.front().entry.term.value;
}

Result<void> WalReplay::replay_record(WalPosition position, std::string_view contents) {
  ByteReader reader(contents);
  switch (reader.read_fixed<RecordKind>()) {
    case RecordKind::kEntry: {
      ReplicaHistory& history = histories_[{reader.read_varint()}];
      LogEntry entry = read_entry_prefix(reader);
      if (entry.kind == EntryKind::kConfiguration) {
        entry.payload = SharedBytes(std::string(reader.get_remaining()));
      }
      if (entry.kind == EntryKind::kCommand && on_command_) on_command_(reader.get_remaining());
      if (!is_entry_valid(entry)) reader.mark_failed();
      history.keep_entries({}, entry.index - 1);
      // The files of overwritten entries may have been released.
      history.has_recorded_entries |= entry.index <= history.replica.record.last_index;
      const std::span<const StoredEntry> stored = history.entries.get_span();
      const uint64_t term_sum =
          entry.term.value + (stored.empty() ? 0 : stored.back().cumulative_term_sum);
      history.entries.push_back({std::move(entry), position, term_sum});
      break;
    }
    case RecordKind::kReplica: {
      ReplicaRecord record = read_replica_record(reader);
      ReplicaHistory& history = histories_[record.tablet_id];
      history.keep_entries(record.base.index + 1, record.last_index);
      history.has_recorded_entries = history.matches_record(record);
      history.replica.record = std::move(record);
      history.replica.record_position = position;
      break;
    }
    case RecordKind::kClockUpperBound:
      clock_upper_bound_ = std::max(clock_upper_bound_, reader.read_fixed<Timestamp>());
      break;
    default:
      reader.mark_failed();
  }
  if (!reader.has_failed()) return {};
  return make_error(ErrorCode::kCorruption, "malformed WAL record: position={} size={}", position,
                    contents.size());
}

void WalReplay::forget_dropped_replicas(const RetiredTablets& retired_tablets) {
  // Entries without a replica record remain in a spill file that other replicas still need.
  std::erase_if(histories_, [&](const auto& entry) {
    return retired_tablets.contains_id(entry.first) &&
           entry.second.replica.record.state != StoredState::kPresent;
  });
}

Result<std::vector<RecoveredReplica>> WalReplay::finish_replay() {
  std::vector<RecoveredReplica> replicas;
  for (auto& [tablet_id, history] : histories_) {
    RecoveredReplica& replica = history.replica;
    RaftLog& log = replica.log = RaftLog(replica.record.base, replica.record.configuration);
    for (const StoredEntry& stored : history.entries.get_span()) {
      if (stored.entry.index != log.get_last_index() + 1 ||
          stored.entry.term < log.get_last_id().term) {
        break;
      }
      log.append_entry(stored.entry);
      log.evict_through(stored.entry.index);
      replica.entry_positions.push_back(stored.position);
    }
    if (!history.has_recorded_entries ||
        replica.entry_positions.get_size() != history.entries.get_size()) {
      return make_error(ErrorCode::kCorruption,
                        "WAL lacks records of tablet_id={}: has_replica_record={} next_index={}",
                        tablet_id, replica.record_position.has_value(), log.get_last_index() + 1);
    }
    history.entries = {};
    replicas.push_back(std::move(replica));
  }
  return replicas;
}

}  // namespace nyala
