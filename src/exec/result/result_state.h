// What a scan has computed so far. The executors and the merger share these classes.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/data/column_batch.h"
#include "common/result.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// It keeps no reference to its plan. After an error, its contents are unspecified.
class ResultState {
 public:
  explicit ResultState(size_t memory_limit_bytes) : memory_limit_bytes_(memory_limit_bytes) {}
  virtual ~ResultState() = default;

  /// Serializes and empties the state.
  std::string take_partial_result();
  /// Accepts untrusted bytes.
  Result<void> merge_partial_result(std::string_view partial_result);

  /// Finalizes, sorts and limits.
  virtual Result<ColumnBatch> take_result() = 0;
  /// True if no further row can change the result.
  virtual bool is_limit_reached() const = 0;
  virtual size_t get_size_bytes() const = 0;

 protected:
  size_t get_memory_limit_bytes() const { return memory_limit_bytes_; }
  Result<void> check_memory_limit() const { return check_size(get_size_bytes()); }
  /// Returns kLimitExceeded if size_bytes exceeds the memory limit.
  Result<void> check_size(size_t size_bytes) const;

 private:
  virtual void take_state(ByteWriter& writer) = 0;
  /// Malformed input fails `reader`.
  virtual Result<void> merge_state(ByteReader& reader) = 0;

  size_t memory_limit_bytes_;
};

}  // namespace nyala::exec
