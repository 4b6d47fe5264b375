#include "exec/view/slice_index.h"

#include <algorithm>
#include <numeric>

namespace nyala::exec {
namespace {

/// Requires an integer or a string.
uint64_t hash_key(const ValueView& value) {
  const auto* string = std::get_if<std::string_view>(&value);
  return string != nullptr ? hash_bytes(*string) : static_cast<uint64_t>(std::get<int64_t>(value));
}

std::vector<uint32_t> list_groups(size_t first_group, size_t end_group) {
  std::vector<uint32_t> groups(end_group - first_group);
  std::ranges::iota(groups, first_group);
  return groups;
}

}  // namespace

void SliceIndex::add_new_groups(const Grouping& grouping, std::span<const GroupKeyFilter> filters) {
  const std::vector<uint32_t> groups =
      list_groups(keys_[0].previous_groups.size(), grouping.get_group_count() + 1);
  for (size_t index = 0; index < keys_.size() && !groups.empty(); ++index) {
    Column values(filters[index].type);
    grouping.append_keys(first_key_index_ + index, groups, values);
    KeyIndex& key = keys_[index];
    key.previous_groups.resize(groups.back() + 1);
    for (size_t row = 0; row < groups.size(); ++row) {
      if (values.is_null(row)) continue;
      GroupList& list = key.lists[hash_key(values.get_value(row))];
      key.previous_groups[groups[row]] = std::exchange(list.last_group, groups[row]);
      ++list.group_count;
    }
  }
}

std::vector<uint32_t> SliceIndex::find_groups(const Grouping& grouping,
                                              std::span<const GroupKeyFilter> filters) {
  if (filters.empty()) return list_groups(1, grouping.get_group_count() + 1);
  add_new_groups(grouping, filters);
  const auto visit_lists = [&](size_t index, auto visit) {
    for (const Value& value : filters[index].accepted_values) {
      const auto found = keys_[index].lists.find(hash_key(view_value(value)));
      if (found != keys_[index].lists.end()) visit(found->second);
    }
  };
  std::pair<size_t, size_t> least_count_and_index{SIZE_MAX, 0};
  for (size_t index = 0; index < filters.size(); ++index) {
    size_t group_count = 0;
    visit_lists(index, [&](const GroupList& list) { group_count += list.group_count; });
    least_count_and_index = std::min(least_count_and_index, {group_count, index});
  }
  const size_t best_index = least_count_and_index.second;
  std::vector<uint32_t> groups;
  visit_lists(best_index, [&](const GroupList& list) {
    for (uint32_t group = list.last_group; group != 0;
         group = keys_[best_index].previous_groups[group]) {
      groups.push_back(group);
    }
  });
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  for (size_t index = 0; index < filters.size(); ++index) {
    grouping.keep_accepted_groups(first_key_index_ + index, filters[index], groups);
  }
  return groups;
}

size_t SliceIndex::get_size_bytes() const {
  size_t size_bytes = 0;
  for (const KeyIndex& key : keys_) {
    size_bytes += key.lists.capacity() * sizeof(decltype(key.lists)::value_type) +
                  key.previous_groups.capacity() * sizeof(uint32_t);
  }
  return size_bytes;
}

}  // namespace nyala::exec
