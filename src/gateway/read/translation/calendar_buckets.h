// Recognizes calls that depend only on the local day, hour or minute of a timestamp column, such as
// to_char(created_at, 'YYYY-MM'). Any one value of the column can then stand for all rows of its
// day, hour or minute. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

struct CalendarBucket {
  Var* column = nullptr;
  /// The truncated local time of `column`.
  Node* key = nullptr;
};

/// Returns an empty bucket for any other expression.
CalendarBucket find_calendar_bucket(Node* expression);

}  // namespace nyala
