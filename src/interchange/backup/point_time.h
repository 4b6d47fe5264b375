// The times of a backup's points, as users write and read them.
#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"

namespace nyala {

/// Accepts a snapshot timestamp, or a timestamptz as import does, optionally followed by the name
/// of a time zone. The default zone is UTC. A time gives the last timestamp of its microsecond.
Result<Timestamp> parse_point_time(std::string_view text);

/// Returns PostgreSQL's ISO form, in UTC.
std::string format_point_time(Timestamp timestamp);

}  // namespace nyala
