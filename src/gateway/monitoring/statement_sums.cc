#include "gateway/monitoring/statement_sums.h"

#include <algorithm>
#include <span>
#include <utility>

namespace nyala {

StatementSums::Entry* StatementSums::Bucket::find_or_add_entry(const Statement& statement,
                                                               std::string_view query) {
  for (Entry& entry : std::span(entries).first(entry_count)) {
    if (entry.statement.key == statement.key) return &entry;
  }
  Entry* entry = nullptr;
  if (entry_count < entries.size()) {
    entry = &entries[entry_count++];
  } else {
    const auto get_cost = [](const Entry& other) { return other.statement.counters.get_cost(); };
    entry = std::ranges::min_element(entries, {}, get_cost);
    if (get_cost(*entry) >= statement.counters.get_cost()) return nullptr;
    other_statements.add_counters(entry->statement.counters);
  }
  entry->statement = statement;
  entry->statement.counters = {};
  entry->slowest_server.assign_text({});
  entry->query.assign_text(query);
  return entry;
}

void StatementSums::add_statement(const Statement& statement, std::string_view query,
                                  std::string_view slowest_server) {
  for (size_t offset = 0; offset < buckets_.size(); ++offset) {
    Bucket& bucket = buckets_[(statement.key + offset) % buckets_.size()];
    if (bucket.is_locked.test_and_set(std::memory_order_acquire)) continue;
    if (Entry* entry = bucket.find_or_add_entry(statement, query); entry == nullptr) {
      bucket.other_statements.add_counters(statement.counters);
    } else if (entry->statement.counters.add_counters(statement.counters)) {
      entry->slowest_server.assign_text(slowest_server);
    }
    return bucket.is_locked.clear(std::memory_order_release);
  }
}

std::vector<StatementSums::TakenStatement> StatementSums::take_statements() {
  std::vector<TakenStatement> statements;
  TakenStatement others{{.key = kOtherStatementsKey}};
  for (Bucket& bucket : buckets_) {
    if (bucket.is_locked.test_and_set(std::memory_order_acquire)) continue;
    for (const Entry& entry : std::span(bucket.entries).first(std::exchange(bucket.entry_count, 0)))
      statements.push_back(
          {entry.statement, entry.query.get_text(), entry.slowest_server.get_text()});
    others.counters.add_counters(std::exchange(bucket.other_statements, {}));
    bucket.is_locked.clear(std::memory_order_release);
  }
  if (others.counters.call_count != 0) statements.push_back(others);
  return statements;
}

}  // namespace nyala
