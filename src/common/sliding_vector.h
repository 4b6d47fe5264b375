// A FIFO queue with contiguous elements.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

namespace nyala {

/// Unlike std::deque, it allocates nothing until it is used, nor in a steady state, and its
/// elements form a span. Every modification invalidates references.
template <class T>
class SlidingVector {
 public:
  size_t get_size() const { return elements_.size() - first_index_; }
  bool is_empty() const { return elements_.empty(); }
  std::span<const T> get_span() const { return std::span(elements_).subspan(first_index_); }
  T& get_front() { return elements_[first_index_]; }

  void push_back(T element) { elements_.push_back(std::move(element)); }

  /// Requires `count` <= get_size(). Takes amortized constant time per element.
  void remove_prefix(size_t count) {
    for (; count > 0; --count) elements_[first_index_++] = T{};
    if (first_index_ >= get_size()) compact_elements();
  }
  /// Keeps the first `size` elements. Requires `size` <= get_size().
  void truncate_to(size_t size) {
    elements_.resize(first_index_ + size);
    if (size == 0) compact_elements();
  }

 private:
  static constexpr size_t kRetainedCapacity = 64;

  void compact_elements() {
    elements_.erase(elements_.begin(), elements_.begin() + first_index_);
    first_index_ = 0;
    if (elements_.capacity() > kRetainedCapacity + 8 * elements_.size()) elements_.shrink_to_fit();
  }

  std::vector<T> elements_;
  size_t first_index_ = 0;
};

}  // namespace nyala
