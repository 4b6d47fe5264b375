// What a client changes in the caller's batches before it encodes them.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "client/table.h"
#include "common/data/hidden_key.h"

namespace nyala::client_internal {

struct Context;

/// Adds missing hidden keys, applies normalize_sql_values unless the client trusts the values, and
/// then add_char_guard_program. Returns no batch if that changes nothing. The keys are new, unless
/// `producer_keys` is set.
Result<std::vector<WriteBatch>> prepare_batches(
    Context& context, const Table& table, std::span<const WriteBatch> batches,
    std::optional<HiddenKeyGenerator> producer_keys = {});
/// The same for any thread.
Result<std::vector<WriteBatch>> prepare_batches(
    const Table& table, std::span<const WriteBatch> batches, bool trusts_sql_values,
    absl::FunctionRef<HiddenKeyGenerator()> create_key_generator);

}  // namespace nyala::client_internal
