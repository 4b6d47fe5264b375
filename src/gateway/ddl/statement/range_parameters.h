// The bounds of the range partition functions have the type "any", from which PostgreSQL infers no
// type for a parameter that a driver sends without one.
#pragma once

namespace nyala {

/// Gives such parameters the type text.
void install_range_parameter_hook();

}  // namespace nyala
