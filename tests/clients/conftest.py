"""Fixtures for the tests of stock clients."""

import pytest

from harness.stock_clients import CounterClient


@pytest.fixture
def start_client():
    """Returns a function that starts a CounterClient for this test."""
    clients = []

    def start(client, *arguments):
        clients.append(CounterClient(client, *arguments))
        return clients[-1]

    yield start
    for client in clients:
        client.close()
