"""Each deliberate bug in the sources is enabled by a test, and each enabled one exists."""

import re

from harness import REPOSITORY_ROOT

# This test only looks for a name in the executables.
NON_ENABLING_TEST = "test_release_executable.py"


def find_bug_names(directory, suffixes, pattern):
    return {
        name
        for suffix in suffixes
        for path in (REPOSITORY_ROOT / directory).rglob(f"*{suffix}")
        if path.name != NON_ENABLING_TEST
        for name in re.findall(pattern, path.read_text())
    }


def test_injection_points_and_tests_name_the_same_bugs():
    defined_names = find_bug_names("src", [".cc", ".h"], r'"(bug_\w+)"')
    assert len(defined_names) > 100
    # The simulator has injection points of its own.
    defined_names |= find_bug_names("tests", [".cc"], r'injection_point\("(bug_\w+)')
    enabling_pattern = r'(?<!injection_point\()[",](bug_\w+)'
    assert defined_names == find_bug_names("tests", [".cc", ".h", ".py"], enabling_pattern)


def test_every_bug_of_the_log_model_is_enabled():
    """The tests of the other models read their bugs from the model."""
    defined_names = find_bug_names("spec", ["log_protocol.pml"], r"\bBUG_\w+")
    assert defined_names
    assert defined_names - find_bug_names("tests/model", [".py"], r"\bBUG_\w+") == set()
