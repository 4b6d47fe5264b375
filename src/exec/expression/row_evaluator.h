// Evaluates a RowProgram for one row at a time. See journal/design/row-programs.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "common/data/row_program.h"

namespace nyala {

struct RowInputs {
  /// The operation's values.
  const ValueView* values;
  /// Returns the stored value of DecodedProgram::stored_columns[index].
  absl::FunctionRef<ValueView(size_t index)> read_stored;
};

/// The results are those of a scan, and depend only on the program and the inputs. An expression is
/// evaluated only if PostgreSQL would evaluate it. Not thread-safe.
class RowEvaluator {
 public:
  explicit RowEvaluator(std::shared_ptr<const DecodedProgram> program);
  ~RowEvaluator();

  const DecodedProgram& get_program() const;

  /// Evaluates the conditions and the assignments. Returns kSkipped, a failure, or kUpdated with
  /// one element of `results` per assignment. A string result is valid until the next call, while
  /// the operation's values and the stored value of its own column are.
  RowOutcome compute_row(const RowInputs& inputs, ValueView* results);
  /// Evaluates the checks, after compute_row has returned kUpdated. Returns kUpdated or a failure.
  RowOutcome check_row(const RowInputs& inputs);
  /// Frees the memory of long strings, which ends the validity of the results.
  void release_results();
  /// Returns and forgets the cause of the last failure. For a check, the message is its name.
  std::optional<Error> take_error();

 private:
  class Interpreter;

  std::unique_ptr<Interpreter> interpreter_;
};

}  // namespace nyala
