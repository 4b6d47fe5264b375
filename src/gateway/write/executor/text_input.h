// Faster input functions for COPY.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// If `input` is the input function of double precision, timestamp or timestamptz, makes it parse
/// the type's own output format directly. Any other text still goes to PostgreSQL's function.
void accelerate_input_function(FmgrInfo& input);

}  // namespace nyala
