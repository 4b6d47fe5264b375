"""Rewrites journal/README.md from the titles of the journal's files."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"


def format_links(directory_name: str) -> str:
    links = [
        f"- [{path.read_text().splitlines()[0].removeprefix('# ')}]({directory_name}/{path.name})"
        for path in sorted((JOURNAL_DIRECTORY / directory_name).glob("*.md"))
    ]
    return "\n".join(links)


def format_index() -> str:
    component_links = ", ".join(
        f"[{path.name}](bugs/fixed/{path.name})"
        for path in sorted((JOURNAL_DIRECTORY / "bugs/fixed").iterdir())
    )
    return f"""# Journal

Each file records a problem, the options with their numbers, and what failed. It describes the code
of its time; [the manual](../docs/README.md) describes the present product.

## Design decisions

{format_links("design")}

## Results

{format_links("results")}

## Open bugs

{format_links("bugs/open")}

## Fixed bugs

{component_links}.
"""


if __name__ == "__main__":
    (JOURNAL_DIRECTORY / "README.md").write_text(format_index())
