"""Deliberate bugs are compiled only into the instrumented executable."""

import re

from harness import KEELKV, KEELKV_INSTRUMENTED


def list_bug_names(executable):
    return re.findall(rb"\0(bug_[a-z_]+)", executable.read_bytes())


def test_release_executable_has_no_deliberate_bug():
    assert b"bug_commit_on_one_site" in list_bug_names(KEELKV_INSTRUMENTED)
    assert list_bug_names(KEELKV) == []
