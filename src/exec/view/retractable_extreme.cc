// A minimum or maximum from which rows can be removed again.
#include <algorithm>
#include <compare>
#include <vector>

#include "exec/aggregate/accumulator.h"
#include "exec/expression/operand_operations.h"
#include "exec/result/partial_format.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

// A codec converts values to *keys*, of which the greater is better.

/// The keys of a minimum are the complements of its values.
class NumberCodec {
 public:
  using Key = Int128;

  NumberCodec(bool is_max, bool is_wide) : mask_(is_max ? 0 : -1), is_wide_(is_wide) {}

  static Key get_lowest_key() { return -std::numeric_limits<Int128>::max() - 1; }
  static size_t count_allocated_bytes(Key) { return 0; }

  void visit_keys(const Operand& values, const RowSet& rows, ScratchArena& arena,
                  auto visit) const {
    visit_integers(make_comparable(values, false, rows.get_batch_size(), arena), rows,
                   [&](size_t row, Int128 value) { visit(row, value ^ mask_); });
  }

  void write_key(ByteWriter& writer, Key key) const {
    is_wide_ ? writer.write_fixed(key) : writer.write_fixed(static_cast<int64_t>(key));
  }
  Key read_key(ByteReader& reader) const {
    return is_wide_ ? reader.read_fixed<Int128>() : reader.read_fixed<int64_t>();
  }

  /// `const Key* find_best_key(uint32_t group)` returns null for a group without values.
  void write_result(std::span<const uint32_t> groups, ByteWriter& writer,
                    auto find_best_key) const {
    const Int128 identity = is_wide_ ? get_lowest_key() : kMinInt64;
    const auto get_extreme = [&](uint32_t group) {
      const Key* key = find_best_key(group);
      return (key != nullptr ? *key : identity) ^ mask_;
    };
    if (is_wide_) {
      for (const uint32_t group : groups) writer.write_fixed(get_extreme(group));
    } else {
      write_group_integers(
          writer, groups, [&](uint32_t group) { return static_cast<int64_t>(get_extreme(group)); });
    }
  }

 private:
  Int128 mask_;
  bool is_wide_;
};

template <bool kIsMax>
class StringCodec {
 public:
  struct Key {
    explicit Key(std::optional<std::string_view> value) : text(value) {}

    friend std::strong_ordering operator<=>(const Key& left, std::string_view right) {
      if (!left.text) return std::strong_ordering::less;
      return kIsMax ? std::string_view(*left.text) <=> right : right <=> *left.text;
    }
    friend std::strong_ordering operator<=>(const Key& left, const Key& right) {
      return right.text ? left <=> *right.text : left.text.has_value() <=> false;
    }
    friend bool operator==(const Key&, const Key&) = default;

    /// Absent in the lowest key.
    std::optional<std::string> text;
  };

  static Key get_lowest_key() { return Key(std::nullopt); }
  static size_t count_allocated_bytes(const Key& key) { return key.text ? key.text->size() : 0; }

  void visit_keys(const Operand& values, const RowSet& rows, ScratchArena&, auto visit) const {
    rows.for_each_row([&](size_t row) { visit(row, values.get_string(row)); });
  }

  void write_key(ByteWriter& writer, const Key& key) const {
    writer.write_string(key.text.value_or(""));
  }
  Key read_key(ByteReader& reader) const { return Key(reader.read_string()); }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer,
                    auto find_best_key) const {
    for (const uint32_t group : groups) {
      const Key* key = find_best_key(group);
      writer.write_fixed<uint8_t>(key != nullptr);
      if (key != nullptr) write_key(writer, *key);
    }
  }
};

/// Keeps the best keys of each group, so that the next one is known when the extreme is retracted.
template <class Codec>
class RetractableExtreme final : public RetractableAccumulator {
 public:
  RetractableExtreme(Codec codec, size_t memory_limit_bytes)
      : codec_(codec), memory_limit_bytes_(memory_limit_bytes) {}

  void resize_groups(size_t group_count) override { groups_.resize(group_count + 1); }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    codec_.visit_keys(values, rows, arena, [&](size_t row, auto key) {
      Group& group = groups_[groups[row]];
      if (group.threshold > key) {
        group.omitted_count += sign;
        return;
      }
      // A batch can repeat one long string for many groups.
      if (candidate_bytes_ > memory_limit_bytes_) return;
      if (group.candidates.size() == group.sorted_count) changed_groups_.push_back(groups[row]);
      add_candidate(group, {Key(key), sign});
    });
    if (candidate_bytes_ <= memory_limit_bytes_) return {};
    return make_error(ErrorCode::kLimitExceeded,
                      "the extremes of a view exceed memory_limit_bytes={}", memory_limit_bytes_);
  }

  Result<void> finish_update() override {
    for (const uint32_t number : changed_groups_) {
      Group& group = groups_[number];
      sort_candidates(group, group.candidates.size() - group.sorted_count <= kMaxInsertedCount);
      if (!has_few_candidates(group)) continue;
      needs_refresh_ = true;
      if (group.candidates.empty()) {
        return make_error(ErrorCode::kUnavailable,
                          "a view has retracted every candidate for an extreme");
      }
    }
    changed_groups_.clear();
    return {};
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t number : groups) {
      const Group& group = groups_[number];
      writer.write_varint(group.omitted_count);
      if (group.omitted_count != 0) codec_.write_key(writer, group.threshold);
      writer.write_varint(group.candidates.size());
      for (const Candidate& candidate : group.candidates) {
        codec_.write_key(writer, candidate.key);
        writer.write_varint(candidate.count);
      }
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    for (const uint32_t number : groups) {
      Group& group = groups_[number];
      const auto omitted_count = static_cast<int64_t>(reader.read_varint());
      merge_count(reader, omitted_count, sign, group.omitted_count);
      // Below the higher threshold, one side has omitted values.
      if (omitted_count != 0) group.threshold = std::max(group.threshold, codec_.read_key(reader));
      int64_t total_count = 0;
      for (size_t count = reader.read_count(); count > 0; --count) {
        Key key = codec_.read_key(reader);
        const auto row_count = static_cast<int64_t>(reader.read_varint());
        merge_count(reader, row_count, 1, total_count);
        if (reader.has_failed()) return {};
        add_candidate(group, {std::move(key), sign * row_count});
      }
      if (reader.has_failed()) break;
      for (Candidate& candidate : group.candidates) {
        if (candidate.key < group.threshold) {
          group.omitted_count += std::exchange(candidate.count, 0);
        }
      }
      sort_candidates(group, /*are_changes_sparse=*/false);
      if (sign < 0 && has_few_candidates(group)) changed_groups_.push_back(number);
    }
    return {};
  }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    codec_.write_result(groups, writer, [&](uint32_t group) {
      const std::vector<Candidate>& candidates = groups_[group].candidates;
      return candidates.empty() ? nullptr : &candidates[0].key;
    });
  }

  bool needs_refresh() const override { return needs_refresh_; }
  size_t get_size_bytes() const override { return get_capacity_bytes(groups_) + candidate_bytes_; }

 private:
  using Key = Codec::Key;

  /// All groups share kSharedCandidateCount, within these limits for each. Thresholds only rise, so
  /// under random updates a group settles at about half of its limit.
  static constexpr size_t kMinCandidateLimit = 32;
  static constexpr size_t kMaxCandidateLimit = 256;
  static constexpr size_t kSharedCandidateCount = 64 << 10;
  /// Inserting this many changes one by one costs less than a pass over all candidates.
  static constexpr size_t kMaxInsertedCount = 16;

  struct Candidate {
    Key key;
    int64_t count = 0;
  };

  struct Group {
    /// Every key from this one up is a candidate.
    Key threshold = Codec::get_lowest_key();
    /// The number of the other values.
    int64_t omitted_count = 0;
    /// The first sorted_count are distinct and descending, and the others are pending changes.
    std::vector<Candidate> candidates;
    size_t sorted_count = 0;
  };

  size_t get_candidate_limit() const {
    return std::clamp(kSharedCandidateCount / groups_.size(), kMinCandidateLimit,
                      kMaxCandidateLimit);
  }

  /// The watermark falls from a quarter of the greatest limit to one candidate, because the counts
  /// of many groups with few candidates vary more.
  bool has_few_candidates(const Group& group) const {
    const size_t limit = get_candidate_limit();
    return group.omitted_count != 0 &&
           group.candidates.size() <= limit * limit / (4 * kMaxCandidateLimit);
  }

  void add_candidate(Group& group, Candidate candidate) {
    candidate_bytes_ +=
        Codec::count_allocated_bytes(candidate.key) - get_capacity_bytes(group.candidates);
    group.candidates.push_back(std::move(candidate));
    candidate_bytes_ += get_capacity_bytes(group.candidates);
  }

  static size_t count_bytes(const std::vector<Candidate>& candidates) {
    size_t size_bytes = get_capacity_bytes(candidates);
    for (const Candidate& element : candidates) {
      size_bytes += Codec::count_allocated_bytes(element.key);
    }
    return size_bytes;
  }

  /// These two add the pending changes, which follow `sorted_count` candidates, to those.
  static void insert_changes(std::vector<Candidate>& candidates, size_t sorted_count) {
    while (candidates.size() > sorted_count) {
      Candidate change = std::move(candidates.back());
      candidates.pop_back();
      const auto end = candidates.begin() + static_cast<ptrdiff_t>(sorted_count);
      const auto found = std::ranges::lower_bound(candidates.begin(), end, change.key,
                                                  std::greater(), &Candidate::key);
      if (found == end || found->key != change.key) {
        candidates.insert(found, std::move(change));
        ++sorted_count;
      } else if ((found->count += change.count) == 0) {
        candidates.erase(found);
        --sorted_count;
      }
    }
  }
  static void merge_changes(std::vector<Candidate>& candidates, size_t sorted_count) {
    const auto middle = candidates.begin() + static_cast<ptrdiff_t>(sorted_count);
    std::ranges::sort(middle, candidates.end(), std::greater(), &Candidate::key);
    std::ranges::inplace_merge(candidates, middle, std::greater(), &Candidate::key);
    size_t kept_count = 0;
    for (size_t index = 0; index < candidates.size();) {
      Candidate total = std::move(candidates[index++]);
      for (; index < candidates.size() && candidates[index].key == total.key; ++index) {
        total.count += candidates[index].count;
      }
      if (total.count != 0) candidates[kept_count++] = std::move(total);
    }
    candidates.erase(candidates.begin() + static_cast<ptrdiff_t>(kept_count), candidates.end());
  }

  /// `are_changes_sparse` requires that no count is zero.
  void sort_candidates(Group& group, bool are_changes_sparse) {
    const size_t candidate_limit = get_candidate_limit();
    std::vector<Candidate>& candidates = group.candidates;
    candidate_bytes_ -= count_bytes(candidates);
    (are_changes_sparse ? insert_changes : merge_changes)(candidates, group.sorted_count);
    for (; candidates.size() > candidate_limit; candidates.pop_back()) {
      group.omitted_count += candidates.back().count;
      group.threshold = candidates[candidate_limit - 1].key;
    }
    group.sorted_count = candidates.size();
    if (group.omitted_count == 0) group.threshold = Codec::get_lowest_key();
    if (candidates.capacity() > 4 * candidate_limit) candidates.shrink_to_fit();
    candidate_bytes_ += count_bytes(candidates);
  }

  const Codec codec_;
  const size_t memory_limit_bytes_;
  std::vector<Group> groups_;
  std::vector<uint32_t> changed_groups_;
  size_t candidate_bytes_ = 0;
  bool needs_refresh_ = false;
};

}  // namespace

std::unique_ptr<RetractableAccumulator> make_retractable_extreme(Type argument_type, bool is_max,
                                                                 size_t memory_limit_bytes) {
  const auto make_extreme =
      [&]<class Codec>(Codec codec) -> std::unique_ptr<RetractableAccumulator> {
    return std::make_unique<RetractableExtreme<Codec>>(codec, memory_limit_bytes);
  };
  const PhysicalType type = get_physical_type(argument_type);
  if (type != PhysicalType::kBytes) {
    return make_extreme(NumberCodec(is_max, type == PhysicalType::kInt128));
  }
  return is_max ? make_extreme(StringCodec<true>()) : make_extreme(StringCodec<false>());
}

}  // namespace nyala::exec
