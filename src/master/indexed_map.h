// An ordered map whose lookups use a hash index.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

namespace nyala {

/// Iterates in key order, so behavior stays deterministic. A lookup among 30,000 entries has two
/// cache misses instead of the tree's fifteen. The methods are those of std::map.
template <class Key, class Value>
class IndexedMap {
  using Entries = std::map<Key, Value>;

 public:
  IndexedMap() = default;
  IndexedMap(const IndexedMap& other) {
    for (const auto& [key, value] : other) (*this)[key] = value;
  }
  IndexedMap(IndexedMap&&) = default;
  IndexedMap& operator=(IndexedMap other) {
    entries_.swap(other.entries_);
    index_.swap(other.index_);
    return *this;
  }
  ~IndexedMap() = default;

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  auto rbegin() const { return entries_.rbegin(); }
  auto upper_bound(const Key& key) const { return entries_.upper_bound(key); }
  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  bool contains(const Key& key) const { return index_.contains(key); }

  Entries::iterator find(const Key& key) {
    const auto indexed = index_.find(key);
    return indexed == index_.end() ? entries_.end() : indexed->second;
  }
  Entries::const_iterator find(const Key& key) const {
    const auto indexed = index_.find(key);
    return indexed == index_.end() ? entries_.end() : indexed->second;
  }
  Value& at(const Key& key) { return index_.at(key)->second; }
  const Value& at(const Key& key) const { return index_.at(key)->second; }

  Value& operator[](const Key& key) {
    if (const auto entry = find(key); entry != end()) return entry->second;
    return (index_[key] = entries_.try_emplace(key).first)->second;
  }
  void erase(Key key) {
    if (const auto indexed = index_.extract(key)) entries_.erase(indexed.mapped());
  }

 private:
  Entries entries_;
  absl::flat_hash_map<Key, typename Entries::iterator> index_;
};

}  // namespace nyala
