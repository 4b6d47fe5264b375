// Callbacks that end with their owner.
#pragma once

#include <memory>
#include <utility>

namespace nyala {

/// A member that disables its owner's pending callbacks when the owner is destroyed.
/// Thread ownership: the callbacks must run on the thread that destroys the owner.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Function>
  auto guard_callback(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)]<class... Args>(Args&&... arguments) mutable {
      if (!token.expired()) function(std::forward<Args>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace nyala
