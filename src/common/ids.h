// Identifiers, log positions and timestamps, each as a distinct type.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>
#include <utility>

namespace nyala {

/// An integer that does not convert to other tagged integers. Zero means "none".
template <class Tag, class Integer = uint64_t>
struct TaggedInteger {
  Integer value = 0;

  friend constexpr auto operator<=>(TaggedInteger, TaggedInteger) = default;
  constexpr explicit operator bool() const { return value != 0; }
  constexpr TaggedInteger operator+(Integer offset) const { return {value + offset}; }
  constexpr TaggedInteger operator-(Integer offset) const { return {value - offset}; }
  constexpr Integer operator-(TaggedInteger other) const { return value - other.value; }
  constexpr TaggedInteger& operator++() {
    ++value;
    return *this;
  }
  friend constexpr Integer format_as(TaggedInteger integer) { return integer.value; }
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, TaggedInteger integer) {
    return Hash::combine(std::move(hash), integer.value);
  }
};

using ClusterId = TaggedInteger<struct ClusterIdTag>;
/// Random, and chosen when a data directory is initialized.
using ServerId = TaggedInteger<struct ServerIdTag>;
using ClientId = TaggedInteger<struct ClientIdTag>;
using TableId = TaggedInteger<struct TableIdTag>;
/// Also identifies the tablet's Raft group.
using TabletId = TaggedInteger<struct TabletIdTag>;
/// Unique within a table, and never reused.
using ColumnId = TaggedInteger<struct ColumnIdTag, uint32_t>;
using Term = TaggedInteger<struct TermTag>;
using LogIndex = TaggedInteger<struct LogIndexTag>;

/// The Raft group of the masters.
inline constexpr TabletId kCatalogTabletId{1};

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// A hybrid logical clock value: Unix microseconds, then kLogicalBits of counter. Fits in int64_t.
using Timestamp = TaggedInteger<struct TimestampTag>;
inline constexpr int kLogicalBits = 10;
inline constexpr Timestamp kMaxTimestamp{std::numeric_limits<int64_t>::max()};

constexpr Timestamp make_timestamp(std::chrono::microseconds unix_time) {
  return {static_cast<uint64_t>(unix_time.count()) << kLogicalBits};
}

constexpr std::chrono::microseconds get_physical_time(Timestamp timestamp) {
  return std::chrono::microseconds(timestamp.value >> kLogicalBits);
}

/// Adds `offset`, which may be negative. Saturates at zero.
constexpr Timestamp add_duration(Timestamp timestamp, Duration offset) {
  const int64_t ticks =
      std::chrono::duration_cast<std::chrono::microseconds>(offset).count() * (1 << kLogicalBits);
  if (ticks < 0 && timestamp.value < static_cast<uint64_t>(-ticks)) return {};
  return {timestamp.value + static_cast<uint64_t>(ticks)};
}

}  // namespace nyala
