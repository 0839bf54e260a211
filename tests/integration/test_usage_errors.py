"""A wrong command line gets a short message that names the cause."""

import pytest

from harness.processes import run_keelkv


@pytest.mark.parametrize(
    ("arguments", "cause", "command"),
    [
        ("clutser status", 'unknown argument "clutser"', "keelkv"),
        ("local upp", 'unknown argument "upp"', "keelkv local"),
        ("local status --dir x", 'unknown argument "--dir"', "keelkv local status"),
        ("cluster status", "--address is required", "keelkv cluster status"),
        ("local up --directory x --shards 0", "--shards: Value 0 not in range", "keelkv local up"),
    ],
)
def test_usage_error_names_cause_and_help(arguments, cause, command):
    result = run_keelkv(*arguments.split(), check=False)
    assert result.returncode != 0
    cause_line, help_line = result.stderr.splitlines()
    assert cause_line.startswith(f"keelkv: {cause}")
    assert help_line == f"Run `{command} --help` for usage."


def test_missing_subcommand_lists_subcommands():
    result = run_keelkv("cluster", check=False)
    assert result.returncode != 0
    assert "force-recover" in result.stderr
