// The rejection by which a closed tablet resolves the ambiguous attempts of a native write.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Clients compare this text, so it is part of the protocol.
inline constexpr std::string_view kUnappliedWriteMessage =
    "the tablet is being deleted, and has not applied the write";

/// The tablet has applied no attempt of the write, nor a higher sequence of its client, and never
/// will.
inline Error make_unapplied_write_error() {
  return {ErrorCode::kNotFound, std::string(kUnappliedWriteMessage)};
}

inline bool is_unapplied_write_error(const Error& error) {
  return error.code == ErrorCode::kNotFound && error.message == kUnappliedWriteMessage;
}

}  // namespace nyala
