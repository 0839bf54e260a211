"""Fixtures for the tests of stock clients."""

import os

import pytest

from harness.stock_clients import CLIENTS_DIRECTORY, CounterClient


@pytest.fixture
def start_client(request):
    """A function that starts a CounterClient for this test."""
    clients = []

    def start(client, *arguments):
        if client == "redis-py":
            request.getfixturevalue("require_conda_tools")
        elif not (CLIENTS_DIRECTORY / "node_modules").exists() and not os.environ.get("CI"):
            pytest.skip("the Node.js clients are not installed; they need Node.js 20")
        clients.append(CounterClient(client, *arguments))
        return clients[-1]

    yield start
    for client in clients:
        client.close()
