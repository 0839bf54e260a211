"""Fixtures for the tests of the data node's client interface."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

from harness import Connection, LocalCluster


@pytest.fixture(scope="module")
def tag(shared_cluster: LocalCluster) -> str:
    """Returns a hash tag, with its braces, of a slot in shard 0."""
    return "{" + shared_cluster.find_key_in_shard(0) + "}"


@pytest.fixture
def connect(shared_cluster: LocalCluster) -> Iterator[Callable[..., Connection]]:
    """Returns a function that connects to `address`, by default to the primary of the emptied shard
    0.
    """
    primary_address = shared_cluster.wait_for_primary(0)["address"]
    with ExitStack() as cleanup:

        def open_connection(address: str = primary_address) -> Connection:
            return cleanup.enter_context(Connection(address))

        open_connection().execute("FLUSHALL")
        yield open_connection


@pytest.fixture
def client(connect: Callable[..., Connection]) -> Connection:
    return connect()
