// What the catalog worker does when a step of an entry fails. Requires C++ mode.
//
// Invariant: a gateway skips a step only if a gateway without sessions would skip it too. Such
// steps exist in logs of earlier versions, and among native changes that PostgreSQL cannot
// represent.
#pragma once

#include <functional>
#include <string>

namespace nyala {

/// Call it before the first attempt of each entry. `is_isolated` declares that no session can have
/// used the objects that the entry changes.
void reset_replay_failures(bool is_isolated);

/// Runs `step`. Undoes it, logs the error after `consequence` and returns false if it has been
/// shown to fail without any session too. Other errors propagate.
bool try_replay_step(const std::string& consequence, const std::function<void()>& step);

/// Call it in a new transaction, after attempts have failed with an error that is not transient.
/// Ends as few sessions as possible: those whose temporary objects depend on the entry's objects,
/// then those with any temporary object, and all once the gateway has stopped serving.
void remove_replay_obstacles();

}  // namespace nyala
