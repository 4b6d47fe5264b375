// The sums of the statements that have ended since the status worker last took them, in shared
// memory. No process ever waits for another, so a paused backend blocks nobody.
#pragma once

#include <array>
#include <atomic>
#include <string_view>
#include <vector>

#include "server/monitoring/history_rows.h"

namespace nyala {

class StatementSums {
 public:
  struct Statement {
    uint64_t key = 0;
    uint64_t query_id = 0;
    unsigned int role_id = 0;
    /// The OID of the resource group's role, or 0.
    unsigned int group_role_id = 0;
    WorkCounters counters;
  };
  struct TakenStatement : Statement {
    std::string query;
    Address slowest_server;
  };

  /// In a full bucket, the cheapest statement is added to that with kOtherStatementsKey.
  void add_statement(const Statement& statement, std::string_view query,
                     std::string_view slowest_server);
  /// The result may repeat a key.
  std::vector<TakenStatement> take_statements();

 private:
  template <size_t kMaxBytes>
  struct FixedText {
    void assign_text(std::string_view text) { size_bytes = text.copy(bytes.data(), kMaxBytes); }
    std::string get_text() const { return {bytes.data(), size_bytes}; }

    size_t size_bytes;
    std::array<char, kMaxBytes> bytes;
  };
  struct Entry {
    Statement statement;
    FixedText<128> slowest_server;
    FixedText<kMaxHistoryQueryBytes> query;
  };
  struct Bucket {
    /// Returns null if the statement is cheaper than all in a full bucket.
    Entry* find_or_add_entry(const Statement& statement, std::string_view query);

    std::atomic_flag is_locked;
    size_t entry_count = 0;
    WorkCounters other_statements;
    std::array<Entry, 8> entries;
  };

  std::array<Bucket, 256> buckets_;
};

}  // namespace nyala
