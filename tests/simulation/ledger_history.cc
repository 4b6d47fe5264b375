#include "simulation/ledger_history.h"

#include <algorithm>
#include <set>

#include "common/data/key_encoding.h"

namespace nyala::simulation {
namespace {

using Kind = LedgerWrite::Kind;

struct CommittedWrite {
  const LedgerTransaction* transaction;
  const LedgerWrite* write;
};

/// Each key's writes, in the order of their commit timestamps.
using WritesByKey = std::map<LedgerKey, std::vector<CommittedWrite>>;

std::string describe_key(const LedgerKey& key) {
  return fmt::format("table={} key={}", key.table_index, key.key);
}

std::string describe_row(const LedgerRow* row) {
  if (row == nullptr) return "absent";
  return fmt::format("(balance={} version={} label={})", row->balance, row->version, row->label);
}

std::string describe_writes(const std::vector<CommittedWrite>& writes) {
  std::string description;
  for (const auto [transaction, write] : writes) {
    description += fmt::format("\n  C={} marker={} kind={} value={}", transaction->commit_timestamp,
                               transaction->writes.back().key.key, std::to_underlying(write->kind),
                               write->value);
  }
  return description;
}

Result<void> check_row(const LedgerRead& read, const LedgerKey& key,
                       const std::vector<CommittedWrite>& writes) {
  std::optional<LedgerRow> expected;
  // Transactions with equal timestamps may have executed in either order.
  std::set<int64_t> labels{0};
  Timestamp label_time;
  for (const auto [transaction, write] : writes) {
    if (transaction->commit_timestamp > read.timestamp) break;
    if (!expected) expected.emplace();
    if (write->kind == Kind::kAdd) {
      expected->balance += write->value;
    } else if (write->kind == Kind::kRaiseVersion) {
      expected->version = std::max(expected->version, write->value);
    } else {
      if (std::exchange(label_time, transaction->commit_timestamp) != label_time) labels.clear();
      labels.insert(expected->label = write->value);
    }
  }
  const auto found = read.rows.find(key);
  const LedgerRow* actual = found == read.rows.end() ? nullptr : &found->second;
  if (expected && actual != nullptr && labels.contains(actual->label)) {
    expected->label = actual->label;
  }
  if (actual == nullptr ? !expected : expected == *actual) return {};
  return make_error(ErrorCode::kInternal, "P6: wrong row: {} T={} expected={} actual={}{}",
                    describe_key(key), read.timestamp,
                    describe_row(expected ? &*expected : nullptr), describe_row(actual),
                    describe_writes(writes));
}

Result<void> check_rows(const LedgerRead& read, const WritesByKey& writes_by_key) {
  for (const auto& [key, writes] : writes_by_key) {
    if (read.covers_key(key)) RETURN_IF_ERROR(check_row(read, key, writes));
  }
  for (const auto& [key, row] : read.rows) {
    if (!writes_by_key.contains(key)) RETURN_IF_ERROR(check_row(read, key, {}));
  }
  return {};
}

/// Once a client knows of a commit, from its acknowledgement or by reading one of its rows, every
/// later read of any of its rows must include it, and every later write of one must follow it.
Result<void> check_real_time_order(const LedgerTransaction& transaction,
                                   const std::vector<LedgerRead>& reads,
                                   const WritesByKey& writes_by_key) {
  const auto reads_transaction = [&](const LedgerRead& read) {
    return std::ranges::any_of(
        transaction.writes, [&](const LedgerWrite& write) { return read.covers_key(write.key); });
  };
  MonotonicTime known_time = transaction.acknowledgement_time.value_or(MonotonicTime::max());
  for (const LedgerRead& read : reads) {
    if (read.timestamp >= transaction.commit_timestamp && read.end_time < known_time &&
        reads_transaction(read)) {
      known_time = read.end_time;
    }
  }
  for (const LedgerRead& read : reads) {
    if (read.start_time > known_time && read.timestamp < transaction.commit_timestamp &&
        reads_transaction(read)) {
      return make_error(
          ErrorCode::kInternal,
          "P2: a read missed a commit that was known before it began: T={} C={} marker={}",
          read.timestamp, transaction.commit_timestamp, transaction.writes.back().key.key);
    }
  }
  for (const LedgerWrite& write : transaction.writes) {
    for (const auto [other, other_write] : writes_by_key.at(write.key)) {
      if (other->start_time < known_time || other->commit_timestamp > transaction.commit_timestamp)
        continue;
      return make_error(ErrorCode::kInternal,
                        "P2: a write precedes a commit that was known before it began: {} "
                        "marker={} known_marker={}{}",
                        describe_key(write.key), other->writes.back().key.key,
                        transaction.writes.back().key.key,
                        describe_writes(writes_by_key.at(write.key)));
    }
  }
  return {};
}

/// A read that follows the announcement of a write, and precedes its commit, reports the key.
Result<void> check_announcements(const LedgerRead& read, const WritesByKey& writes_by_key) {
  for (const LedgerKey& key : read.keys) {
    const auto writes = writes_by_key.find(key);
    if (writes == writes_by_key.end()) continue;
    std::string encoded_key;
    append_key_column(encoded_key, ValueView(key.key));
    if ((read.announced_key_bits & get_key_bit(encoded_key)) != 0) continue;
    for (const auto [transaction, write] : writes->second) {
      if (transaction->announcement_time && *transaction->announcement_time < read.start_time &&
          transaction->writes.front().key == key &&
          transaction->commit_timestamp > read.timestamp) {
        return make_error(ErrorCode::kInternal, "P7: a read lacks an announced key: {} T={} C={}",
                          describe_key(key), read.timestamp, transaction->commit_timestamp);
      }
    }
  }
  return {};
}

/// A write that precedes a mark of its key commits before the marker's read, or never.
Result<void> check_marks(const LedgerRead& read, const WritesByKey& writes_by_key) {
  for (const LedgerKey& key : read.keys) {
    const auto writes = writes_by_key.find(key);
    if (!read.mark_time || writes == writes_by_key.end()) continue;
    for (const auto [transaction, write] : writes->second) {
      if (transaction->mark_check.action == MarkAction::kNone ||
          transaction->start_time >= *read.mark_time ||
          transaction->commit_timestamp <= read.timestamp) {
        continue;
      }
      return make_error(ErrorCode::kInternal,
                        "P7: a write that precedes a mark committed after its read: {} T={} C={}",
                        describe_key(key), read.timestamp, transaction->commit_timestamp);
    }
  }
  return {};
}

}  // namespace

bool LedgerRead::covers_key(const LedgerKey& key) const {
  return std::ranges::contains(table_indexes, key.table_index) || std::ranges::contains(keys, key);
}

Result<void> check_ledger(const LedgerHistory& history) {
  WritesByKey writes_by_key;
  for (const LedgerTransaction& transaction : history.transactions) {
    if (!transaction.commit_timestamp) continue;
    for (const LedgerWrite& write : transaction.writes) {
      writes_by_key[write.key].push_back({&transaction, &write});
    }
  }
  for (auto& [key, writes] : writes_by_key) {
    std::ranges::stable_sort(writes, {}, [](const CommittedWrite& committed) {
      return committed.transaction->commit_timestamp;
    });
    if (key.key >= kFirstClaimKey && writes.size() > 1) {
      return make_error(ErrorCode::kInternal, "P6: several inserts of one key committed: {}{}",
                        describe_key(key), describe_writes(writes));
    }
  }
  for (const LedgerTransaction& transaction : history.transactions) {
    if (transaction.commit_timestamp) {
      RETURN_IF_ERROR(check_real_time_order(transaction, history.reads, writes_by_key));
    }
    if (transaction.rejected_claim && !writes_by_key.contains(*transaction.rejected_claim)) {
      return make_error(ErrorCode::kInternal, "P6: an insert of an absent key was rejected: {}",
                        describe_key(*transaction.rejected_claim));
    }
  }
  for (const LedgerRead& read : history.reads) {
    RETURN_IF_ERROR(check_rows(read, writes_by_key));
    RETURN_IF_ERROR(check_marks(read, writes_by_key));
    RETURN_IF_ERROR(check_announcements(read, writes_by_key));
  }
  return {};
}

}  // namespace nyala::simulation
