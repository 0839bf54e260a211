"""Reads the INFO command."""

from harness.resp import Connection


def read_info(connection: Connection, *sections: str) -> dict[str, str]:
    lines = connection.execute("INFO", *sections).splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line)
