// The rejection of a write while an open transaction with DDL has reserved its tablet.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Clients search for this text, so it is part of the protocol.
inline constexpr std::string_view kTableLockMessage = "a transaction with DDL has locked the table";

/// The attempt has had no effect, and the client repeats it.
inline Error make_table_lock_error() {
  return {ErrorCode::kResourceExhausted, std::string(kTableLockMessage)};
}

/// Also true for the timeout that such rejections have caused.
inline bool is_table_lock_error(const Error& error) {
  return (error.code == ErrorCode::kResourceExhausted || error.code == ErrorCode::kTimedOut) &&
         error.message.contains(kTableLockMessage);
}

}  // namespace nyala
