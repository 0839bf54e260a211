import subprocess

from harness.paths import BUILD_DIRECTORY, REPOSITORY_ROOT


def test_command_reference_matches_the_command_table() -> None:
    generated = subprocess.check_output([BUILD_DIRECTORY / "command_reference"], text=True)
    committed = (REPOSITORY_ROOT / "docs/developers/commands.md").read_text()
    assert committed == generated, "run: build/command_reference > docs/developers/commands.md"
