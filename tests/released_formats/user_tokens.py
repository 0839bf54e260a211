"""Defines what only releases from 0.4.0 on store: a script's token that names its user."""

import pytest

from harness import LocalCluster, ReplyError
from released_formats.dataset import TOKEN_LIFETIME_S

RELEASES_WITHOUT_USER_TOKENS = ("0.1.0", "0.1.1", "0.2.0", "0.3.0")
USER = ("cashier", "secret")
# Both hash tags belong to shard 0, so the slot of {c} gets a reference to the token.
SCRIPT = "redis.call('INCR', '{c}:sales') return redis.call('INCRBY', '{b}:gold', 100)"
PAYMENT = ("IDEMPOTENT", "{b}:payment", "EX", TOKEN_LIFETIME_S, "EVAL", SCRIPT, 0)


def pay_as_user(cluster: LocalCluster) -> None:
    with cluster.connect_to_primary() as connection:
        connection.execute("AUTH", *USER)
        assert connection.execute(*PAYMENT) == 100


def write_user_token(cluster: LocalCluster) -> None:
    with cluster.connect_to_primary() as connection:
        rules = ("on", f">{USER[1]}", "~{b}:*", "~{c}:*", "+@all")
        connection.execute("ACL", "SETUSER", USER[0], *rules)
    pay_as_user(cluster)


def check_user_token(cluster: LocalCluster) -> None:
    pay_as_user(cluster)
    with cluster.connect_to_primary() as connection:
        with pytest.raises(ReplyError, match="another user's script"):
            connection.execute(*PAYMENT)
        assert connection.execute("GET", "{c}:sales") == "1"
