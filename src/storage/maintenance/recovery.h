// Rebuilds a store's state from its directory.
#pragma once

#include <memory>
#include <string>

#include "storage/store_state.h"

namespace nyala::storage {

/// Reads the newest manifest and its directories, and removes the files that it does not reference.
/// Errors are those of TabletStore::open_store.
Result<std::shared_ptr<StoreState>> recover_state(SharedContext& context, std::string directory);

/// Implements TabletStore::clone_store.
Result<void> clone_files(SharedContext& context, const std::string& source_directory,
                         const std::string& directory,
                         const std::function<Result<FlushMark>(const FlushMark&)>& convert_mark);

}  // namespace nyala::storage
