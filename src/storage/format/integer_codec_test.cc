#include "storage/format/integer_codec.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace nyala::storage {
namespace {

TEST(IntegerCodec, search_of_differences_finds_every_equal_value) {
  Random random(1);
  // The sequences have repeated values, descend in part, or wrap.
  for (const uint64_t min_step : {uint64_t{0}, uint64_t{5}, ~uint64_t{0}, uint64_t{1} << 60}) {
    for (const uint64_t first_value :
         {uint64_t{0}, ~uint64_t{0} - 999, (uint64_t{1} << 63) - 999}) {
      std::vector<int64_t> values(1100);
      uint64_t sum = first_value;
      for (int64_t& value : values)
        value = static_cast<int64_t>(sum += min_step + 3 * random.draw_below(4));
      std::string encoded;
      ByteWriter writer(encoded);
      write_integers(writer, values);
      for (const int64_t value : values) {
        const int64_t target = value ^ static_cast<int64_t>(random.draw_bool(0.1));
        std::vector<size_t> expected, actual;
        for (size_t index = 0; index < values.size(); ++index) {
          if (values[index] == target) expected.push_back(index);
        }
        ByteReader reader(encoded);
        visit_equal_integers(reader, values.size(), target, [&](size_t index) {
          actual.push_back(index);
          return false;
        });
        ASSERT_EQ(actual, expected) << "min_step=" << min_step << " target=" << target;
      }
    }
  }
}

}  // namespace
}  // namespace nyala::storage
