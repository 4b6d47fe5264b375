#include "simulation/history_checker.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "common/check.h"
#include "simulation/row_model.h"

namespace nyala::simulation {
namespace {

constexpr size_t kReportedEventCount = 12;

/// A write with a known outcome, a read, or otherwise the truncation, as it affects one key.
struct Event {
  Timestamp timestamp;
  MonotonicTime start_time;
  MonotonicTime end_time;
  /// The position in History::writes or History::reads.
  size_t index = 0;
  const WriteRecord* write = nullptr;
  const ReadRecord* read = nullptr;
};

struct UnknownWrite {
  size_t index = 0;
  const WriteRecord* write = nullptr;
  /// It may apply directly before any event in [first_event, last_event].
  size_t first_event = 0;
  size_t last_event = SIZE_MAX;
};

struct Timeline {
  std::vector<Event> events;
  std::vector<UnknownWrite> unknown_writes;
};

struct Possibility {
  RowState row;
  /// Bit N is set if unknown write N can still apply.
  uint32_t pending_mask = 0;

  friend bool operator==(const Possibility&, const Possibility&) = default;
};

/// The least and greatest result that an aggregation can have.
struct AggregateBounds {
  AggregateResult min;
  AggregateResult max;
};

std::vector<Timeline> build_timelines(const History& history) {
  std::vector<Timeline> timelines(history.key_count);
  if (history.truncation_timestamp) {
    const Event truncation{history.truncation_timestamp, MonotonicTime::min(),
                           MonotonicTime::max()};
    for (Timeline& timeline : timelines | std::views::take(history.truncated_key_count)) {
      timeline.events.push_back(truncation);
    }
  }
  for (size_t index = 0; index < history.writes.size(); ++index) {
    const WriteRecord& write = history.writes[index];
    if (write.commit_timestamp) {
      timelines[write.key].events.push_back(
          {write.commit_timestamp, write.start_time, write.end_time, index, &write});
    } else if (write.outcome == RowOutcome::kUnknown) {
      timelines[write.key].unknown_writes.push_back({index, &write});
    }
  }
  for (size_t index = 0; index < history.reads.size(); ++index) {
    const ReadRecord& read = history.reads[index];
    for (const RowKey key : read.keys) {
      if (!read.is_complete && !read.rows.contains(key)) continue;
      timelines[key].events.push_back(
          {read.timestamp, read.start_time, read.end_time, index, nullptr, &read});
    }
  }
  // Writes precede the reads of their timestamp, and keep their submission order.
  for (Timeline& timeline : timelines) {
    std::ranges::stable_sort(timeline.events, {}, &Event::timestamp);
  }
  return timelines;
}

class KeyChecker {
 public:
  KeyChecker(RowKey key, Timeline timeline, std::vector<AggregateBounds>& bounds)
      : key_(key),
        events_(std::move(timeline.events)),
        unknown_writes_(std::move(timeline.unknown_writes)),
        bounds_(bounds) {}

  Result<void> check_key() {
    RETURN_IF_ERROR(check_real_time_order());
    RETURN_IF_ERROR(check_session_order());
    bound_unknown_writes();
    possibilities_ = {{.pending_mask = (1U << unknown_writes_.size()) - 1}};
    for (size_t position = 0; position < events_.size(); ++position) {
      apply_unknown_writes(position);
      RETURN_IF_ERROR(replay_event(position));
    }
    return {};
  }

 private:
  Result<void> check_real_time_order() const {
    // The first completion among the later events, and the same up to the next write.
    size_t first_completed = SIZE_MAX;
    size_t first_proof_of_write = SIZE_MAX;
    const auto has_ended_before = [&](size_t position, MonotonicTime time) {
      return position != SIZE_MAX && events_[position].end_time < time;
    };
    for (size_t position = events_.size(); position-- > 0;) {
      const Event& event = events_[position];
      if (event.write && has_ended_before(first_completed, event.start_time)) {
        return report_violation(
            "P3: a write committed at or below a finished operation's timestamp", position,
            first_completed);
      }
      if (event.read && event.read->is_latest &&
          has_ended_before(first_proof_of_write, event.start_time)) {
        return report_violation("P2: the latest snapshot misses a write that was visible earlier",
                                position, first_proof_of_write);
      }
      if (!has_ended_before(first_completed, event.end_time)) first_completed = position;
      if (event.write) first_proof_of_write = first_completed;
    }
    return {};
  }

  Result<void> check_session_order() const {
    std::map<ClientId, size_t> last_positions;
    for (size_t position = 0; position < events_.size(); ++position) {
      if (!events_[position].write) continue;
      size_t& last =
          last_positions.try_emplace(events_[position].write->session, position).first->second;
      if (events_[last].index > events_[position].index) {
        return report_violation("P1: a session's writes applied out of order", last, position);
      }
      last = position;
    }
    return {};
  }

  void bound_unknown_writes() {
    NYALA_CHECK(unknown_writes_.size() <= kMaxUnknownWritesPerKey, "key={}", key_);
    for (UnknownWrite& unknown : unknown_writes_) {
      for (size_t position = 0; position < events_.size(); ++position) {
        const Event& event = events_[position];
        const bool is_same_session = event.write && event.write->session == unknown.write->session;
        if (event.end_time < unknown.write->start_time ||
            (is_same_session && event.index < unknown.index)) {
          unknown.first_event = position + 1;
        } else if (is_same_session) {
          unknown.last_event = std::min(unknown.last_event, position);
        }
      }
    }
  }

  /// Adds what any sequence of unknown writes can do directly before the event at `position`.
  void apply_unknown_writes(size_t position) {
    const Timestamp previous = position > 0 ? events_[position - 1].timestamp : Timestamp{};
    if (previous == events_[position].timestamp) return;
    for (size_t index = 0; index < possibilities_.size(); ++index) {
      for (size_t bit = 0; bit < unknown_writes_.size(); ++bit) {
        const UnknownWrite& unknown = unknown_writes_[bit];
        if ((possibilities_[index].pending_mask >> bit & 1) == 0 ||
            position < unknown.first_event || position > unknown.last_event) {
          continue;
        }
        Possibility next = possibilities_[index];
        apply_write(next.row, *unknown.write, previous + 1);
        for (size_t fenced = 0; fenced <= bit; ++fenced) {
          if (unknown_writes_[fenced].write->session == unknown.write->session) {
            next.pending_mask &= ~(1U << fenced);
          }
        }
        add_possibility(possibilities_, std::move(next));
      }
    }
  }

  /// Omits a possibility whose every future is also that of an earlier one.
  static void add_possibility(std::vector<Possibility>& possibilities, Possibility candidate) {
    const bool is_covered = std::ranges::any_of(possibilities, [&](const Possibility& other) {
      return (candidate.pending_mask & ~other.pending_mask) == 0 && other.row == candidate.row;
    });
    if (!is_covered) possibilities.push_back(std::move(candidate));
  }

  Result<void> replay_event(size_t position) {
    const Event& event = events_[position];
    if (event.write) {
      std::vector<Possibility> survivors;
      for (Possibility possibility : possibilities_) {
        if (apply_write(possibility.row, *event.write, event.timestamp) == event.write->outcome) {
          add_possibility(survivors, std::move(possibility));
        }
      }
      if (survivors.empty()) return report_violation("P1: impossible outcome", position, position);
      possibilities_ = std::move(survivors);
      return {};
    }
    if (!event.read) {
      for (Possibility& possibility : possibilities_) possibility.row = {};
      return {};
    }
    if (event.read->aggregate) {
      widen_bounds(*event.read, bounds_[event.index]);
      return {};
    }
    const auto returned = event.read->rows.find(key_);
    const auto is_consistent = [&](const Possibility& possibility) {
      const bool is_expected = is_selected(possibility.row, *event.read);
      if (returned == event.read->rows.end()) return !is_expected;
      return is_expected && returned->second == project_row(possibility.row, *event.read);
    };
    if (std::ranges::none_of(possibilities_, is_consistent)) {
      return report_violation("P1, P3 or P5: a read differs from its snapshot", position, position);
    }
    if (possibilities_.size() > 1) std::erase_if(possibilities_, std::not_fn(is_consistent));
    return {};
  }

  void widen_bounds(const ReadRecord& read, AggregateBounds& bounds) const {
    const auto count_row = [&](const Possibility& possibility) -> int64_t {
      return is_selected(possibility.row, read);
    };
    const auto sum_row = [&](const Possibility& possibility) {
      return count_row(possibility) * get_integer(possibility.row, kCounterColumn);
    };
    const auto counts = std::ranges::minmax(possibilities_ | std::views::transform(count_row));
    const auto sums = std::ranges::minmax(possibilities_ | std::views::transform(sum_row));
    bounds.min.row_count += counts.min;
    bounds.max.row_count += counts.max;
    bounds.min.counter_sum += sums.min;
    bounds.max.counter_sum += sums.max;
  }

  std::string describe_event(const Event& event) const {
    if (!event.write && !event.read) return fmt::format("T={} truncation", event.timestamp);
    std::string text = fmt::format("T={} [{:.6f}, {:.6f}] ", event.timestamp,
                                   get_seconds(event.start_time), get_seconds(event.end_time));
    if (event.write) return text + describe_write(*event.write);
    const ReadRecord& read = *event.read;
    text += fmt::format("read{} of {} keys", read.is_latest ? " latest" : "", read.keys.size());
    if (read.min_counter) text += fmt::format(" with c3>={}", *read.min_counter);
    if (!read.counters.empty()) text += fmt::format(" with one of {} c3", read.counters.size());
    if (read.aggregate) return text + " -> aggregate";
    const auto row = read.rows.find(key_);
    if (row == read.rows.end()) return text + " -> absent";
    text += " ->";
    for (size_t index = 0; index < read.columns.size(); ++index) {
      text += fmt::format(" c{}={}", read.columns[index].id, describe_value(row->second[index]));
    }
    return text;
  }

  std::unexpected<Error> report_violation(std::string_view summary, size_t first,
                                          size_t second) const {
    std::string text = fmt::format("{}: key={}", summary, key_);
    for (size_t position = first - std::min(first, kReportedEventCount); position <= second;
         ++position) {
      const bool is_involved = position == first || position == second;
      if (position > first + kReportedEventCount && !is_involved) continue;
      text += fmt::format("\n {} {}", is_involved ? '*' : ' ', describe_event(events_[position]));
    }
    for (const UnknownWrite& unknown : unknown_writes_) {
      text += fmt::format("\n   from {:.6f}: {}", get_seconds(unknown.write->start_time),
                          describe_write(*unknown.write));
    }
    for (const Possibility& possibility : possibilities_ | std::views::take(kReportedEventCount)) {
      text += "\n   possible row: " + describe_row(possibility.row);
    }
    return std::unexpected(Error{ErrorCode::kInternal, std::move(text)});
  }

  RowKey key_;
  std::vector<Event> events_;
  std::vector<UnknownWrite> unknown_writes_;
  std::vector<AggregateBounds>& bounds_;
  std::vector<Possibility> possibilities_;
};

Result<void> check_aggregate(const ReadRecord& read, const AggregateBounds& bounds) {
  const AggregateResult& actual = *read.aggregate;
  if (actual.row_count >= bounds.min.row_count && actual.row_count <= bounds.max.row_count &&
      actual.counter_sum >= bounds.min.counter_sum &&
      actual.counter_sum <= bounds.max.counter_sum) {
    return {};
  }
  return make_error(ErrorCode::kInternal,
                    "P3: an aggregate differs from its snapshot: T={} [{:.6f}, {:.6f}] "
                    "row_count={} expected=[{}, {}] counter_sum={} expected=[{}, {}]",
                    read.timestamp, get_seconds(read.start_time), get_seconds(read.end_time),
                    actual.row_count, bounds.min.row_count, bounds.max.row_count,
                    actual.counter_sum, bounds.min.counter_sum, bounds.max.counter_sum);
}

Result<void> check_outage(const History& history, const Outage& outage) {
  for (const WriteRecord& write : history.writes) {
    if (write.commit_timestamp && write.start_time > outage.start_time &&
        write.end_time < outage.end_time) {
      return make_error(ErrorCode::kInternal,
                        "P4: a write was acknowledged without a majority: key={} [{:.6f}, {:.6f}]",
                        write.key, get_seconds(write.start_time), get_seconds(write.end_time));
    }
  }
  return {};
}

}  // namespace

Result<void> check_history(const History& history) {
  for (const Outage& outage : history.outages) RETURN_IF_ERROR(check_outage(history, outage));
  std::vector<AggregateBounds> bounds(history.reads.size());
  RowKey key = 0;
  for (Timeline& timeline : build_timelines(history)) {
    RETURN_IF_ERROR(KeyChecker(key++, std::move(timeline), bounds).check_key());
  }
  for (size_t index = 0; index < history.reads.size(); ++index) {
    const ReadRecord& read = history.reads[index];
    if (read.aggregate) RETURN_IF_ERROR(check_aggregate(read, bounds[index]));
  }
  return {};
}

}  // namespace nyala::simulation
