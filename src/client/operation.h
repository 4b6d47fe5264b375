// What the asynchronous calls of the client have in common.
#pragma once

#include <functional>

#include "common/ids.h"
#include "common/result.h"

namespace nyala {

/// Names a call for Client::cancel_operation.
using OperationId = TaggedInteger<struct OperationIdTag>;

template <class T>
using Callback = std::move_only_function<void(Result<T>)>;

}  // namespace nyala
