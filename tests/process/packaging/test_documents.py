"""The tutorial prints what it says, and every link between documents has a target."""

import os
import re
import subprocess

from cluster_control import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, Cluster

CODE_BLOCK = re.compile(r"^```(\w*)\n(.*?)^```", re.MULTILINE | re.DOTALL)
INTERPRETERS = {"sql": 'psql "$DSN" --no-psqlrc --set ON_ERROR_STOP=1', "python": "python"}


def test_tutorial_prints_its_listed_output(tmp_path):
    blocks = CODE_BLOCK.findall((REPOSITORY_DIRECTORY / "docs/guide/tutorial.md").read_text())
    script = "".join(
        code if language == "sh" else f"{INTERPRETERS[language]} <<'END'\n{code}END\n"
        for language, code in blocks
        if language in ("sh", *INTERPRETERS)
    )
    environment = os.environ | {
        "PATH": f"{BUILD_DIRECTORY}/bin:{os.environ['PATH']}",
        "PYTHONPATH": f"{BUILD_DIRECTORY}/python",
    }
    try:
        output = subprocess.check_output(
            ["bash", "-ec", script], cwd=tmp_path, env=environment, text=True
        )
    finally:
        Cluster(tmp_path / "tutorial").destroy_cluster()
    expected_outputs = [code for language, code in blocks if language == "text"]
    assert expected_outputs
    for expected in expected_outputs:
        assert expected in re.sub(r" +\n", "\n", output)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", CODE_BLOCK.sub("", path.read_text()), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(directory):
    broken_links = []
    for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md"):
        for path in directory.glob(pattern):
            text = CODE_BLOCK.sub("", path.read_text())
            for name, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", text):
                target = path.parent / name if name else path
                if not target.exists() or (anchor and anchor not in list_anchors(target)):
                    broken_links.append(f"{path.name}: {name}#{anchor}")
    return broken_links


def test_links_have_targets():
    assert list_broken_links(REPOSITORY_DIRECTORY) == []


def test_installed_links_have_targets(tmp_path):
    command = ["cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path]
    subprocess.check_call([*command, "--component", "documentation"], stdout=subprocess.DEVNULL)
    assert (tmp_path / "share/doc/nyala/docs/known-issues.md").exists()
    assert list_broken_links(tmp_path / "share/doc/nyala") == []
