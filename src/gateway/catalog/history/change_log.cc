#include "gateway/catalog/history/change_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <ranges>
#include <system_error>

#include "gateway/context/backend_context.h"
#include "gateway/data_directory.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <storage/fd.h>
}

namespace nyala {
namespace {

/// Every applied entry has at least one. After a crash, the replay repeats positions.
struct ChangeRecord {
  uint64_t position = 0;
  FactId fact_id = 0;
};

/// An array of records with one writer at a time. A partial record at the end does not count.
template <class Record>
class RecordFile {
 public:
  explicit RecordFile(const char* path) : path_(path) {}

  size_t count_records() {
    return pg_call([&] {
      const off_t size = FileSize(open_file());
      check_success(size >= 0);
      return static_cast<size_t>(size) / sizeof(Record);
    });
  }

  void append_records(std::span<const Record> records) {
    const off_t offset = get_offset(count_records());
    pg_call([&] {
      check_success(
          std::cmp_equal(FileWrite(open_file(), records.data(), records.size_bytes(), offset, 0),
                         records.size_bytes()));
    });
  }

  void read_records(size_t first_index, std::span<Record> records) {
    pg_call([&] {
      check_success(std::cmp_equal(
          FileRead(open_file(), records.data(), records.size_bytes(), get_offset(first_index), 0),
          records.size_bytes()));
    });
  }

  /// Returns the last record that satisfies `is_match`, and tests no earlier one.
  std::optional<Record> find_last_record(const auto& is_match) {
    std::array<Record, 256> buffer;
    for (size_t index = count_records(); index > 0;) {
      const std::span records(buffer.data(), std::min(index, buffer.size()));
      index -= records.size();
      read_records(index, records);
      for (const Record& record : std::views::reverse(records)) {
        if (is_match(record)) return record;
      }
    }
    return std::nullopt;
  }

 private:
  static off_t get_offset(size_t index) { return static_cast<off_t>(index * sizeof(Record)); }

  // These two require PostgreSQL mode.
  ::File open_file() {
    if (file_ < 0) file_ = PathNameOpenFile(path_, O_RDWR | O_CREAT);
    check_success(file_ >= 0);
    return file_;
  }

  void check_success(bool has_succeeded) const {
    if (has_succeeded) return;
    ereport(ERROR, errcode_for_file_access(), errmsg("could not access file \"%s\": %m", path_));
  }

  const char* path_;
  ::File file_ = -1;
};

/// Everything that the result of get_changes_since depends on.
struct ChangeQuery {
  friend bool operator==(const ChangeQuery&, const ChangeQuery&) = default;

  Timestamp timestamp;
  size_t change_count = 0;
  size_t timestamp_count = 0;
  /// These three are set if the transaction has DDL.
  ::TransactionId transaction_id = 0;
  SubTransactionId subtransaction_id = 0;
  CommandId command_id = 0;
};

}  // namespace

struct CatalogChangeLog {
  RecordFile<ChangeRecord> change_file{gateway_files::kCatalogChanges};
  RecordFile<EntryTimestamps> timestamp_file{gateway_files::kDdlTimestamps};
  ChangeQuery cached_query;
  std::shared_ptr<const CatalogChanges> cached_changes;
};

namespace {

CatalogChangeLog& get_log() { return get_process_context().catalog_changes.get_state(); }

CatalogChanges read_changes_since(Timestamp timestamp) {
  // A transaction's DDL is in force at exactly its commit timestamp. At later ones, another gateway
  // may have run a query under the older catalog.
  bool has_later_entry = false;
  const auto is_in_force = [&](const EntryTimestamps& entry) {
    has_later_entry |= entry.effective_timestamp > timestamp;
    return entry.effective_timestamp <= timestamp || entry.commit_timestamp == timestamp;
  };
  const uint64_t position =
      get_log().timestamp_file.find_last_record(is_in_force).value_or(EntryTimestamps()).position;
  CatalogChanges changes{.position = position};
  get_log().change_file.find_last_record([&](const ChangeRecord& record) {
    if (record.position > position) changes.fact_ids.insert(record.fact_id);
    return record.position <= position;
  });
  changes.are_provisional = !has_later_entry && !changes.fact_ids.empty();
  return changes;
}

}  // namespace

void record_entry_changes(uint64_t position) {
  std::vector<ChangeRecord> records{{position}};
  for (const FactId id : list_changed_facts()) records.push_back({position, id});
  get_log().change_file.append_records(records);
}

std::string export_change_log() {
  std::vector<ChangeRecord> records(get_log().change_file.count_records());
  get_log().change_file.read_records(0, records);
  return {reinterpret_cast<const char*>(records.data()), std::span(records).size_bytes()};
}

void import_change_log(std::string_view bytes) {
  std::vector<ChangeRecord> records(bytes.size() / sizeof(ChangeRecord));
  bytes.copy(reinterpret_cast<char*>(records.data()), std::span(records).size_bytes());
  get_log().change_file.append_records(records);
}

void record_entry_timestamps(std::span<const EntryTimestamps> entries) {
  if (entries.empty()) return;
  get_log().timestamp_file.append_records(entries);
  advance_catalog_timestamp(entries.back().effective_timestamp);
}

uint64_t get_stamped_position() {
  const auto last_entry =
      get_log().timestamp_file.find_last_record([](const auto&) { return true; });
  return last_entry ? last_entry->position : 0;
}

Timestamp get_catalog_timestamp() { return {get_registration().catalog_timestamp}; }

void advance_catalog_timestamp(Timestamp timestamp) {
  Registration::raise_value(get_registration().catalog_timestamp, timestamp.value);
}

std::shared_ptr<const CatalogChanges> get_changes_since(Timestamp timestamp) {
  CatalogChangeLog& log = get_log();
  ChangeQuery query{timestamp, log.change_file.count_records(), log.timestamp_file.count_records()};
  const bool has_own_ddl = get_transaction().get_ddl().has_changes();
  if (has_own_ddl) {
    query.transaction_id = GetTopTransactionIdIfAny();
    query.subtransaction_id = GetCurrentSubTransactionId();
    query.command_id = GetCurrentCommandId(false);
  }
  if (log.cached_changes == nullptr || log.cached_query != query) {
    CatalogChanges changes = read_changes_since(timestamp);
    if (has_own_ddl) {
      for (const FactId id : list_changed_facts()) changes.fact_ids.insert(id);
    }
    log.cached_changes = std::make_shared<const CatalogChanges>(std::move(changes));
    log.cached_query = query;
  }
  return log.cached_changes;
}

}  // namespace nyala
