// Sets and counts of row outcomes, with which a transaction states what it was told.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

#include "common/data/row_operation.h"

namespace nyala {

class OutcomeSet {
 public:
  constexpr OutcomeSet() = default;
  constexpr OutcomeSet(std::initializer_list<RowOutcome> outcomes) {
    for (const RowOutcome outcome : outcomes) add_outcome(outcome);
  }
  static constexpr OutcomeSet from_bits(uint32_t bits) {
    OutcomeSet set;
    set.bits_ = static_cast<uint16_t>(bits);
    return set;
  }

  constexpr void add_outcome(RowOutcome outcome) { bits_ |= 1U << static_cast<int>(outcome); }
  constexpr bool has_outcome(RowOutcome outcome) const { return has_all({outcome}); }
  constexpr bool has_all(OutcomeSet other) const { return (other.bits_ & ~bits_) == 0; }
  /// Bit n stands for the outcome whose value is n. Part of the wire and log formats.
  constexpr uint32_t get_bits() const { return bits_; }

  friend bool operator==(OutcomeSet, OutcomeSet) = default;

 private:
  static_assert(static_cast<int>(RowOutcome::kDatetimeOverflow) < 16);
  uint16_t bits_ = 0;
};

/// The number of rows with each outcome.
class OutcomeCounts {
 public:
  static constexpr size_t kOutcomeLimit = 32;

  void add_rows(RowOutcome outcome, uint64_t row_count) {
    counts_[static_cast<size_t>(outcome)] += row_count;
  }
  uint64_t get_count(RowOutcome outcome) const { return counts_[static_cast<size_t>(outcome)]; }
  /// Returns the number of inserted, updated and deleted rows.
  uint64_t get_applied_count() const {
    return get_count(RowOutcome::kInserted) + get_count(RowOutcome::kUpdated) +
           get_count(RowOutcome::kDeleted);
  }

 private:
  std::array<uint64_t, kOutcomeLimit> counts_{};
};

/// Returns a superset of the outcomes that the rows of the run at which `reader` stands can have,
/// whatever the tablet stores. Reads the run's rows. Requires validated operations.
OutcomeSet find_possible_outcomes(const Schema& schema, OperationReader& reader);

}  // namespace nyala
