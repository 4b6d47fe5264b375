#include "gateway/transaction/buffer/row_images.h"

#include <algorithm>
#include <cmath>

namespace nyala {
namespace {

constexpr size_t kMaxImageBytes = 32 << 20;

size_t estimate_size_bytes(const std::optional<Row>& row) {
  size_t size_bytes = sizeof(RowImage);
  if (!row) return size_bytes;
  for (const Value& value : *row) {
    const auto* bytes = std::get_if<std::string>(&value);
    size_bytes += sizeof(Value) + (bytes != nullptr ? bytes->size() : 0);
  }
  return size_bytes;
}

}  // namespace

const RowImage* RowImages::find_image(OperationIndex operation) const {
  const auto entry = images_.find(operation);
  return entry == images_.end() ? nullptr : &entry->second;
}

void RowImages::add_image(OperationIndex operation, RowImage image) {
  const size_t size_bytes =
      estimate_size_bytes(image.stored_row) + estimate_size_bytes(image.result.row);
  if (size_bytes_ + size_bytes > kMaxImageBytes) discard_images(0);
  size_bytes_ += size_bytes;
  images_.insert_or_assign(operation, std::move(image));
}

void RowImages::discard_images(OperationIndex first_operation) {
  images_.erase(images_.lower_bound(first_operation), images_.end());
  if (images_.empty()) size_bytes_ = 0;
}

bool is_identical_value(const ValueView& left, const ValueView& right) {
  const auto* left_real = std::get_if<double>(&left);
  const auto* right_real = std::get_if<double>(&right);
  if (left_real == nullptr || right_real == nullptr) return left == right;
  if (std::isnan(*left_real)) return std::isnan(*right_real);
  return *left_real == *right_real && std::signbit(*left_real) == std::signbit(*right_real);
}

bool is_same_row(const std::optional<Row>& left, const std::optional<Row>& right) {
  if (!left || !right) return !left && !right;
  return std::ranges::equal(*left, *right, is_identical_value, view_value, view_value);
}

}  // namespace nyala
