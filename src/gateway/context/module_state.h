// The part of a context that belongs to one module.
#pragma once

#include <memory>

namespace nyala {

/// Holds a `State` that only its module defines. So the context decides the state's lifetime, and
/// no other module can read it. The methods raise no error.
template <class State>
class ModuleState {
 public:
  /// Creates the state on first use.
  State& get_state() {
    if (state_ == nullptr) state_ = {new State(), [](State* state) { delete state; }};
    return *state_;
  }
  /// Returns nullptr before the first get_state.
  State* find_state() const { return state_.get(); }

 private:
  std::unique_ptr<State, void (*)(State*)> state_{nullptr, nullptr};
};

}  // namespace nyala
