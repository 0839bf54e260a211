"""Runs the manual's snippets for clients as they are written."""

import re
import shlex

import pytest
from redis.cluster import RedisCluster

from harness import Connection, ReplyError
from harness.client_sites import get_site_addresses
from harness.paths import REPOSITORY_ROOT
from harness.resp import split_address


def read_snippet(page, first_text):
    text = (REPOSITORY_ROOT / "docs" / page).read_text()
    return re.search(rf"(?s)```\w*\n({re.escape(first_text)}.*?)```", text)[1]


def execute_snippet(connection, page, first_text):
    """Returns the reply of the last command. An indented line continues its command."""
    lines = re.split(r"\n(?=\S)", read_snippet(page, first_text))
    return [connection.execute(*shlex.split(line)) for line in lines][-1]


@pytest.mark.parametrize("uses_site_address", [False, True])
def test_snippets_have_their_documented_results(cluster, uses_site_address):
    address = cluster.wait_for_primary()["address"]
    if uses_site_address:
        address = get_site_addresses(cluster, "b")[0]
    with Connection(address) as connection:
        python_snippet = read_snippet("developers/tokens.md", "cluster.execute_command")
        for token_reply, script_reply in [("OK", 50), ("DUPLICATE", 0)]:
            assert eval(python_snippet, {"cluster": RedisCluster(*split_address(address))}) == 50
            replies = execute_snippet(connection, "developers/tokens.md", "MULTI")
            assert replies == [token_reply, 100, 1]
            assert execute_snippet(connection, "developers/scripting.md", "EVAL") == script_reply

        connection.execute("ZADD", "{season}board", 1200, "ada")
        execute_snippet(connection, "developers/large-values.md", "ZUNIONSTORE")
        assert connection.execute("ZSCORE", "{season}next", "ada") == "600"

        execute_snippet(connection, "operators/security.md", "ACL GENPASS")
        connection.execute("AUTH", "monitor", "PASSWORD")
        assert "shards" in connection.execute("KEELKV", "STATUS")
        game = RedisCluster(*split_address(address), username="game", password="PASSWORD")
        assert eval(python_snippet, {"cluster": game}) == 50
        connection.execute("AUTH", "game", "PASSWORD")
        with pytest.raises(ReplyError, match="NOPERM"):
            connection.execute("SET", "catalog:1", 1)
