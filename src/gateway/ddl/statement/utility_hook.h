// Intercepts every statement other than SELECT, INSERT, UPDATE and DELETE.
#pragma once

namespace nyala {

void install_utility_hooks();

}  // namespace nyala
