// Plans INSERT, UPDATE and DELETE on Nyala tables, and rejects the forms that cannot be honored.
#pragma once

namespace nyala {

void install_planner_hook();

}  // namespace nyala
