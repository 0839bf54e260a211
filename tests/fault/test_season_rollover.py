"""The game keeps running while seasons end and a site is lost."""

import os
import signal
import time
from contextlib import suppress

import pytest

from harness import ReplyError, wait_until

PLAYER_COUNT = 40_000


def list_rollover_commands(board, season):
    """Archives the board and derives the next season's ratings from it.

    The board itself is rebuilt with its own scores, so that the game's ledger stays valid.
    """
    return [
        ["MULTI"],
        ["IDEMPOTENT", f"{board}:token{season}"],
        ["COPY", board, f"{board}:final{season}"],
        ["ZUNIONSTORE", f"{board}:ratings{season}", 1, board, "WEIGHTS", 0.5],
        *([["ZUNIONSTORE", board, 1, board]] if season % 2 == 0 else []),
        ["INCR", f"{board}:season"],
        ["EXEC"],
    ]


def end_season(cluster, board, season):
    def has_ended():
        with suppress(OSError), cluster.connect_to_primary() as connection:
            reply = connection.execute_pipeline(list_rollover_commands(board, season))[-1]
            return not isinstance(reply, ReplyError) and reply
        return False

    assert wait_until(has_ended, f"season {season} ends")[-1] == season


def read_scores(connection, key):
    reply = connection.execute("ZRANGE", key, 0, -1, "WITHSCORES")
    return dict(zip(reply[::2], map(float, reply[1::2])))


@pytest.mark.parametrize("loss_count", [2, pytest.param(12, marks=pytest.mark.soak)])
def test_audit_is_clean_after_site_losses_during_rollovers(cluster, start_load, loss_count):
    load = start_load(cluster, players=PLAYER_COUNT, leaderboards=1)
    with cluster.connect_to_primary() as connection:
        [board] = connection.execute("KEYS", "*leaderboard:*")
        member_count = connection.execute("ZCARD", board)
    assert member_count >= 10_000

    end_season(cluster, board, 1)
    seasons = range(1, loss_count + 2)
    for season in seasons[1:]:
        node = cluster.get_node(cluster.wait_for_primary()["node"])
        site = node["site"]
        with cluster.connect_to_primary() as connection:
            *queued_commands, exec_command = list_rollover_commands(board, season)
            connection.execute_pipeline(queued_commands)
            connection.send_command(*exec_command)
            # A rollover is shorter than the start of the tool that stops the site.
            time.sleep(0.001 * season)
            os.kill(node["pid"], signal.SIGSTOP)
            cluster.reboot_nodes(site)
        end_season(cluster, board, season)
        load.wait_for_progress()
        cluster.start_nodes(site)
        cluster.wait_until_healthy()
    load.finish()

    cluster.wait_until_replicated()
    with cluster.connect_to_primary() as primary, cluster.connect_to_replica() as replica:
        assert primary.execute("GET", f"{board}:season") == str(seasons[-1])
        for season in seasons:
            final_scores = read_scores(primary, f"{board}:final{season}")
            assert len(final_scores) == member_count
            ratings = read_scores(replica, f"{board}:ratings{season}")
            is_half = ratings == {member: score / 2 for member, score in final_scores.items()}
            assert is_half, f"the ratings of season {season} are not half of its final scores"
