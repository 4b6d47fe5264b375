// Callbacks that end with their owner.
#pragma once

#include <memory>
#include <utility>

namespace nyala {

/// Disables its pending callbacks when it is destroyed. Make it a member of their owner, or a
/// std::optional member to cancel them earlier.
/// Thread ownership: guarded callbacks must run on the thread that destroys this object.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Function>
  auto guard_callback(Function function) const {
    return [token = get_token(),
            function = std::move(function)]<class... Args>(Args&&... arguments) mutable {
      if (!token.expired()) function(std::forward<Args>(arguments)...);
    };
  }
  /// The token expires with this object. Any thread may test it, to end its work early.
  std::weak_ptr<void> get_token() const { return token_; }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace nyala
