"""scripts/check_definitions.py reports only the types that the linker could confuse."""

import runpy

from cluster_control import REPOSITORY_DIRECTORY

SOURCE = """namespace nyala {{
namespace {{
struct Local {{}};
}}  // namespace
class Declared;
template <>
struct Traits<int> {{}};
namespace {0} {{
enum class Scoped : uint8_t {{ kValue }};
}}  // namespace {0}
{1} Duplicate final : public Base {{
  struct Nested {{}};
}};
}}  // namespace nyala
"""


def test_only_equal_external_names_are_reported(tmp_path):
    (tmp_path / "src").mkdir()
    (tmp_path / "src/first.h").write_text(SOURCE.format("first", "class"))
    (tmp_path / "src/second.cc").write_text(SOURCE.format("second", "struct"))
    script = runpy.run_path(REPOSITORY_DIRECTORY / "scripts/check_definitions.py")
    assert script["list_violations"](tmp_path) == [
        "nyala::Duplicate has several definitions: src/first.h, src/second.cc"
    ]
