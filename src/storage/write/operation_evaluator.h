// The dry run of the write path.
#pragma once

#include <memory>

#include "storage/store_state.h"

namespace nyala::storage {

/// Implements TabletStore::create_evaluator.
std::unique_ptr<OperationEvaluator> create_evaluator(std::shared_ptr<StoreState> state,
                                                     Timestamp timestamp);

}  // namespace nyala::storage
