// The names of a stream's replication slots, staging tables and staging columns.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <optional>
#include <string>

namespace nyala {

/// Each name has the IngestState::generation that created the object. A process removes only the
/// unused objects of earlier generations, so one that was paused cannot damage its successor's.
class ObjectNames {
 public:
  explicit ObjectNames(uint64_t stream_id)
      : stream_prefix_(fmt::format("nyala_{:016x}_", stream_id)) {}

  std::string make_prefix(uint64_t generation) const {
    return fmt::format("{}{}_", stream_prefix_, generation);
  }

  /// Returns nothing unless `name` belongs to this stream.
  std::optional<uint64_t> parse_generation(std::string_view name) const {
    if (!name.starts_with(stream_prefix_)) return std::nullopt;
    uint64_t generation = 0;
    std::from_chars(name.begin() + stream_prefix_.size(), name.end(), generation);
    return name.starts_with(make_prefix(generation)) ? std::optional(generation) : std::nullopt;
  }

 private:
  std::string stream_prefix_;
};

}  // namespace nyala
