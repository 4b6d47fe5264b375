#include "client/view/view_read.h"

#include "client/context.h"

namespace nyala::client_internal {

ViewRead::~ViewRead() {
  if (is_cancelled() || context_.is_closing) return;
  context_.scheduler.get_loop().post_task([callback = std::move(callback_)] {
    if (const std::shared_ptr<ViewCallback> function = callback.lock()) (*function)(std::nullopt);
  });
}

void ViewRead::send_result(ViewResult result) {
  if (const auto function = std::exchange(callback_, {}).lock()) (*function)(std::move(result));
}

}  // namespace nyala::client_internal
