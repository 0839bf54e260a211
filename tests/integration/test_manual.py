"""Compares the manual with the source code."""

import re

from harness.paths import REPOSITORY_ROOT

METRIC_NAME = r"(?:keelkv|process)_\w+"
INFO_FIELDS = {"keelkv_version", "process_id"}


def read_file(path):
    return (REPOSITORY_ROOT / path).read_text()


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.+)", path.read_text())
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_monitoring_page_lists_exactly_the_exported_metrics():
    source = "".join(path.read_text() for path in REPOSITORY_ROOT.glob("src/**/*.cc"))
    exported = set(re.findall(f'"({METRIC_NAME})"', source)) - INFO_FIELDS
    first_cells = re.findall(r"(?m)^\|([^|]*)", read_file("docs/operators/monitoring.md"))
    documented = set(re.findall(f"`({METRIC_NAME})", "".join(first_cells)))
    assert "keelkv_commit_seconds" in exported
    assert documented == exported


def test_configuration_page_lists_exactly_the_parsed_settings():
    parser = read_file("src/config/configuration_parser.cc")
    parsed = set(re.findall(r'reader\.read_(?!table)\w+\(\s*"(\w+)"', parser))
    first_cells = re.findall(r"(?m)^\|([^|]*)", read_file("docs/operators/configuration.md"))
    documented = set(re.findall(r"`(\w+)`", "".join(first_cells)))
    assert "read_mode" in parsed
    assert documented == parsed


def test_journal_index_lists_every_entry_once():
    entry_names = {path.name for path in REPOSITORY_ROOT.glob("journal/*.md")} - {"README.md"}
    listed_names = re.findall(r"(?m)^- \[.+?\]\((.+?)\): \S", read_file("journal/README.md"))
    assert "baseline.md" in entry_names
    assert sorted(listed_names) == sorted(entry_names)


def test_relative_links_name_existing_files_and_headings():
    patterns = ("*.md", "docs/**/*.md", "journal/*.md", "spec/*.md", "examples/**/*.md")
    broken_links = []
    for page in (path for pattern in patterns for path in REPOSITORY_ROOT.glob(pattern)):
        for link in re.findall(r"\]\(([^):\s]+)\)", page.read_text()):
            relative_path, _, anchor = link.partition("#")
            target = page.parent / relative_path if relative_path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(REPOSITORY_ROOT)}: {link}")
    assert not broken_links, "\n".join(broken_links)


def test_package_installs_every_file_that_the_manual_links_to():
    rules = read_file("cmake/packaging.cmake")
    file_lists = re.findall(r"install\(\w+ ([\w. ]+) DESTINATION share/doc/keelkv", rules)
    installed_names = set(" ".join(file_lists).split())
    for page in [REPOSITORY_ROOT / "README.md", *REPOSITORY_ROOT.glob("docs/**/*.md")]:
        for link in re.findall(r"\]\(([^):#\s]+)[#)]", page.read_text()):
            target = (page.parent / link).resolve().relative_to(REPOSITORY_ROOT.resolve())
            assert target.parts[0] in installed_names, f"{page}: {link}"


def test_known_issues_name_exactly_the_expected_failures():
    open_names = {
        f"{path.parent.name}/{path.stem}"
        for path in REPOSITORY_ROOT.glob("tests/regression/*/*.py")
        if "\nKNOWN_ISSUE = " in path.read_text()
    }
    page = read_file("docs/known-issues.md")
    assert set(re.findall(r"`([a-z_]+/[a-z0-9_]+)`", page)) == open_names
