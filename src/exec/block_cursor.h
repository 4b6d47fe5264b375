// The contract between storage, which produces blocks, and the scan kernels, which consume them.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "common/data/types.h"
#include "common/ids.h"
#include "common/result.h"

namespace nyala {

inline constexpr size_t kMaxBlockRows = 4096;
/// Every array below is readable, with arbitrary contents, for this many bytes past its end.
/// Arrays are aligned to their element size, or to 8 bytes for Int128.
inline constexpr size_t kVectorPaddingBytes = 64;

/// The strings of a kDictionary vector, distinct and in any order.
struct Dictionary {
  /// Unique in the process. Under one ID, a code always denotes the same string, although later
  /// blocks may have more entries. Kernels cache results per ID and code.
  uint64_t id = 0;
  std::span<const std::string_view> entries;
};

enum class VectorEncoding : uint8_t {
  /// kInt64: base + data[i] (wrapping), with unsigned elements of `width` 1, 2, 4 or 8 bytes.
  /// Width 0 means that every value is `base`.
  kFrameOfReference,
  /// kDouble: double[]. kInt128: Int128[]. kBytes: std::string_view[].
  kPlain,
  /// kBytes: dictionary.entries[data[i]], with unsigned codes of `width` 1, 2 or 4 bytes.
  kDictionary,
  /// kInt64: base + multiplier * data[i] (wrapping). kDouble: (base + data[i]) / divisor, where the
  /// sum is an int64_t. The elements are unsigned, of `width` 0, 1, 2 or 4 bytes.
  kScaled,
};

/// One column of one block, with deltas and undo already applied. It owns nothing.
/// The element of a NULL, deleted or unselected row is arbitrary, and must not be dereferenced as a
/// string; a dictionary code is below max(1, entries.size()) in every row.
struct Vector {
  VectorEncoding encoding = VectorEncoding::kFrameOfReference;
  uint8_t width = 0;
  int64_t base = 0;
  const void* data = nullptr;
  /// Bit i (of word i / 64) is set if row i is NULL. A null pointer means that no row is.
  const uint64_t* null_bitmap = nullptr;
  Dictionary dictionary;
  uint32_t multiplier = 1;
  double divisor = 1;
};

/// Conservative facts about the visible values of a column in a block.
struct BlockStatistics {
  /// Inclusive bounds on the non-NULL values, or NULL where unknown. NaN is the greatest double.
  ValueView min;
  ValueView max;
  bool may_have_nulls = true;
  bool may_have_values = true;
};

/// Iterates over some of a tablet's rows at one snapshot, in any order. One thread uses it at a
/// time. It holds no lock between calls, and what it returns is valid until advance_block.
class BlockCursor {
 public:
  virtual ~BlockCursor() = default;

  /// Moves to the first or next block and returns its row count, or 0 at the end. It reads no
  /// column, so that a pruned block costs only its statistics.
  virtual Result<size_t> advance_block() = 0;
  virtual BlockStatistics get_statistics(ColumnId column) = 0;
  /// A hint that most rows of these columns will be read from this block and the following ones.
  virtual void prefetch_columns(std::span<const ColumnId> columns) {}
  /// Promises that only the few ascending `rows` of this block are still needed, probably of
  /// `columns`.
  virtual void prefetch_rows(std::span<const ColumnId> columns, std::span<const uint16_t> rows) {}
  /// Bit i is set if row i exists at the snapshot and is within the requested keys. A null pointer
  /// means that all rows are. Bits past the row count are arbitrary.
  virtual Result<const uint64_t*> read_visible_rows() = 0;
  /// Call at most once per column and block. If `selected_rows` (ascending) is not empty, only
  /// those rows need to be correct, which lets storage skip decoding and patching the others.
  virtual Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) = 0;
};

}  // namespace nyala
