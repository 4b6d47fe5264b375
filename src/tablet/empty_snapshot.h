// A snapshot without rows, which needs no history.
#pragma once

#include <memory>

#include "storage/tablet_store.h"

namespace nyala {

std::shared_ptr<const TabletSnapshot> create_empty_snapshot(std::shared_ptr<const Schema> schema);

}  // namespace nyala
