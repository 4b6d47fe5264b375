// A compression of encoded operations by column, in which the rows of a load travel.
// docs/internals/formats/tablet-protocol.md has the bytes.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala::storage {

/// Requires runs of OperationEncoder. The result is not empty.
std::string pack_operations(std::string_view operations);

/// Returns the argument of pack_operations, which had `size_bytes`. Its memory is proportional to
/// that, whatever `packed` is. The caller must validate the result. Errors: kInvalidArgument.
Result<std::string> unpack_operations(std::string_view packed, size_t size_bytes);

}  // namespace nyala::storage
