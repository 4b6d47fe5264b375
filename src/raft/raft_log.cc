#include "raft/raft_log.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/check.h"

namespace nyala {

RaftLog::RaftLog(EntryId base, Configuration configuration)
    : term_starts_{base}, configurations_{std::move(configuration)}, last_index_(base.index) {}

Term RaftLog::get_term(LogIndex index) const {
  NYALA_CHECK(get_base().index <= index && index <= last_index_, "index={} base={} last_index={}",
              index, get_base().index, last_index_);
  auto start = term_starts_.rbegin();
  while (start->index > index) ++start;
  return start->term;
}

uint64_t RaftLog::sum_terms() const {
  uint64_t sum = 0;
  LogIndex end_index = last_index_ + 1;
  for (const EntryId& start : term_starts_ | std::views::reverse) {
    sum += start.term.value * (std::exchange(end_index, start.index) - start.index);
  }
  return sum - get_base().term.value;
}

bool RaftLog::has_entry(EntryId id) const {
  return get_base().index <= id.index && id.index <= last_index_ && get_term(id.index) == id.term;
}

LogIndex RaftLog::find_possible_match(EntryId bound) const {
  LogIndex index = std::min(bound.index, last_index_);
  for (const EntryId& start : term_starts_ | std::views::reverse) {
    if (start.term <= bound.term) break;
    index = std::min(index, start.index - 1);
  }
  return index;
}

const Configuration& RaftLog::get_configuration_at(LogIndex index) const {
  size_t count = configurations_.size();
  while (count > 1 && configurations_[count - 1].index > index) --count;
  return configurations_[count - 1];
}

void RaftLog::append_entry(LogEntry entry) {
  const EntryId last = get_last_id();
  NYALA_CHECK(entry.index == last.index + 1 && entry.term >= last.term,
              "term={} index={} last_term={} last_index={}", entry.term, entry.index, last.term,
              last.index);
  if (entry.term != last.term) term_starts_.push_back({entry.term, entry.index});
  if (entry.kind == EntryKind::kConfiguration) {
    configurations_.push_back(check_ok(decode_configuration(entry.payload.get_view())));
  }
  last_index_ = entry.index;
  cached_bytes_ += get_charged_bytes(entry);
  cache_.push_back(std::move(entry));
}

void RaftLog::truncate_after(LogIndex index) {
  NYALA_CHECK(get_base().index <= index && index <= last_index_, "index={} base={} last_index={}",
              index, get_base().index, last_index_);
  const size_t kept_count = cache_.get_size() - std::min(cache_.get_size(), last_index_ - index);
  for (const LogEntry& entry : cache_.get_span().subspan(kept_count)) {
    cached_bytes_ -= get_charged_bytes(entry);
  }
  cache_.truncate_to(kept_count);
  while (term_starts_.back().index > index) term_starts_.pop_back();
  while (configurations_.size() > 1 && configurations_.back().index > index) {
    configurations_.pop_back();
  }
  last_index_ = index;
}

void RaftLog::discard_through(LogIndex index) {
  const EntryId base{get_term(index), index};
  evict_through(index);
  std::erase_if(term_starts_, [&](const EntryId& start) { return start.index <= index; });
  term_starts_.insert(term_starts_.begin(), base);
  configurations_.erase(
      configurations_.begin(),
      configurations_.begin() + (&get_configuration_at(index) - configurations_.data()));
}

std::span<const LogEntry> RaftLog::get_cached_entries(LogIndex first_index) const {
  if (first_index < get_first_cached_index() || first_index > last_index_) return {};
  return cache_.get_span().subspan(first_index - get_first_cached_index());
}

void RaftLog::evict_through(LogIndex index) {
  if (index < get_first_cached_index()) return;
  const size_t count = std::min(index, last_index_) + 1 - get_first_cached_index();
  for (const LogEntry& entry : cache_.get_span().first(count)) {
    cached_bytes_ -= get_charged_bytes(entry);
  }
  cache_.remove_prefix(count);
}

bool is_entry_valid(const LogEntry& entry) {
  if (!entry.term || !entry.index || entry.timestamp > kMaxTimestamp) return false;
  if (entry.kind != EntryKind::kConfiguration) {
    return entry.kind == EntryKind::kCommand || entry.kind == EntryKind::kNoOp;
  }
  const Result<Configuration> configuration = decode_configuration(entry.payload.get_view());
  return configuration && configuration->index == entry.index;
}

std::span<const LogEntry> take_entries(std::span<const LogEntry> entries, size_t max_bytes,
                                       size_t& total_bytes) {
  size_t count = 0;
  size_t size_bytes = 0;
  while (count < entries.size() && size_bytes < max_bytes) {
    size_bytes += get_charged_bytes(entries[count++]);
  }
  total_bytes += size_bytes;
  return entries.first(count);
}

}  // namespace nyala
