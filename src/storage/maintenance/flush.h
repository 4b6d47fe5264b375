// Makes the state at one timestamp durable, with one new file.
#pragma once

#include <memory>

#include "storage/store_state.h"

namespace nyala::storage {

/// Implements TabletStore::begin_flush.
std::unique_ptr<FlushJob> begin_flush(std::shared_ptr<StoreState> state, FlushMark mark,
                                      CallerStateEncoder finish_state);

}  // namespace nyala::storage
