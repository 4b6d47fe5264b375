#include "exec/result/result_state.h"

#include "exec/result/partial_format.h"

namespace nyala::exec {

std::string ResultState::take_partial_result() {
  std::string partial_result;
  ByteWriter writer(partial_result);
  writer.write_fixed(kPartialFormatVersion);
  take_state(writer);
  return partial_result;
}

Result<void> ResultState::merge_partial_result(std::string_view partial_result) {
  ByteReader reader(partial_result);
  if (reader.read_fixed<uint8_t>() != kPartialFormatVersion) reader.mark_failed();
  RETURN_IF_ERROR(check_reader(reader));
  RETURN_IF_ERROR(merge_state(reader));
  if (!reader.is_at_end()) reader.mark_failed();
  RETURN_IF_ERROR(check_reader(reader));
  return check_memory_limit();
}

Result<void> ResultState::check_size(size_t size_bytes) const {
  if (size_bytes <= memory_limit_bytes_) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "a scan has too many groups, distinct values or rows for its memory limit: "
                    "size_bytes={} memory_limit_bytes={}",
                    size_bytes, memory_limit_bytes_);
}

}  // namespace nyala::exec
