// A progress bar on standard error, drawn only if that is a terminal.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <string_view>

namespace nyala {

class ProgressBar {
 public:
  ~ProgressBar() { erase_bar(); }

  void draw_bar(std::string_view label, double fraction) {
    const auto now = std::chrono::steady_clock::now();
    if (!is_terminal_ || now < next_draw_time_) return;
    next_draw_time_ = now + std::chrono::milliseconds(100);
    fraction = std::clamp(fraction, 0.0, 1.0);
    const int filled_width = static_cast<int>(fraction * kWidth);
    fmt::print(stderr, "\r\033[K[{:#<{}}{:<{}}] {:3.0f}% {:.46}", "", filled_width, "",
               kWidth - filled_width, fraction * 100, label);
  }

  void erase_bar() const {
    if (is_terminal_) std::fputs("\r\033[K", stderr);
  }

 private:
  static constexpr int kWidth = 25;

  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::chrono::steady_clock::time_point next_draw_time_;
};

}  // namespace nyala
