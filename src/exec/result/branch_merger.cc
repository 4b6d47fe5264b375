#include "exec/result/branch_merger.h"

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

/// Blends the branches' packed integers, each plus its offset, into `output`.
Operand blend_branches(std::span<const Branch> branches, PackedOutput output,
                       bool concatenates_dictionaries) {
  const size_t batch_size = branches[0].valid_rows.get_batch_size();
  convert_integers(make_integer_constant(output.base), batch_size, output);
  int64_t offset = 0;
  for (const Branch& branch : branches) {
    Operand values = branch.values;
    values.base += offset;
    blend_integers(values, branch.valid_rows, output);
    if (concatenates_dictionaries) offset += std::ssize(values.dictionary.entries);
  }
  return output.get_operand();
}

template <class Element>
Operand copy_branches(std::span<const Branch> branches, Layout layout,
                      Element (Operand::*get_element)(size_t) const, ScratchArena& arena) {
  auto* elements = arena.allocate_array<Element>(branches[0].valid_rows.get_batch_size());
  for (const Branch& branch : branches) {
    branch.valid_rows.for_each_row(
        [&](size_t row) { elements[row] = (branch.values.*get_element)(row); });
  }
  return make_array_operand(elements, layout);
}

}  // namespace

Operand BranchMerger::merge_strings(std::span<const Branch> branches, uint64_t first_dictionary_id,
                                    ScratchArena& arena) {
  // Copying an entry is several times cheaper than hashing or comparing a row's string.
  constexpr size_t kMaxEntriesPerRow = 8;
  const size_t batch_size = branches[0].valid_rows.get_batch_size();
  std::vector<std::pair<uint64_t, size_t>> sources;
  size_t entry_count = 0;
  bool is_cacheable = true;
  for (const Branch& branch : branches) {
    const Dictionary& dictionary = branch.values.dictionary;
    sources.emplace_back(dictionary.id, dictionary.entries.size());
    entry_count += dictionary.entries.size();
    is_cacheable &= dictionary.id != 0;
  }
  const auto is_plain = [](const Branch& branch) {
    return branch.values.layout == Layout::kStrings;
  };
  if (std::ranges::any_of(branches, is_plain) ||
      entry_count > (is_cacheable ? batch_size * kMaxEntriesPerRow : batch_size / 2)) {
    return copy_branches(branches, Layout::kStrings, &Operand::get_string, arena);
  }
  auto* entries = arena.allocate_array<std::string_view>(entry_count);
  std::string_view* next_entry = entries;
  for (const Branch& branch : branches) {
    next_entry = std::ranges::copy(branch.values.dictionary.entries, next_entry).out;
  }
  const Bounds codes{0, static_cast<int64_t>(entry_count) - 1};
  Operand merged = blend_branches(branches, allocate_packed(codes, 1, batch_size, arena), true);
  merged.layout = Layout::kDictionary;
  if (sources != sources_) ++generation_;
  sources_ = std::move(sources);
  merged.dictionary = {is_cacheable ? first_dictionary_id + generation_ : 0,
                       {entries, entry_count}};
  return merged;
}

Operand BranchMerger::merge_branches(std::span<const Branch> branches, uint64_t first_dictionary_id,
                                     ScratchArena& arena) {
  Operand merged = branches[0].values;
  merged.null_bitmap = nullptr;
  if (branches.size() == 1) return merged;
  if (merged.has_strings()) return merge_strings(branches, first_dictionary_id, arena);
  Bounds bounds;
  for (const Branch& branch : branches) {
    if (!branch.values.is_packed()) {
      return copy_branches(branches, Layout::kWideIntegers, &Operand::get_wide_integer, arena);
    }
    bounds.include_bounds(estimate_bounds(branch.values));
  }
  if (merged.layout == Layout::kDoubles) bounds = kAllIntegers;
  const size_t batch_size = branches[0].valid_rows.get_batch_size();
  merged = blend_branches(branches, allocate_packed(bounds, 1, batch_size, arena), false);
  merged.layout = branches[0].values.layout;
  merged.known_bounds = bounds;
  return merged;
}

}  // namespace nyala::exec
