"""Plays two matches and a trade. Running it again changes nothing, as each is idempotent."""

import argparse

from backend import GameBackend, Match, Trade
from redis import Redis


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", metavar="HOST:PORT", help="a standalone endpoint")
    backend = GameBackend(
        Redis.from_url(f"redis://{parser.parse_args().address}", decode_responses=True)
    )
    print("logged in:", backend.refresh_session(backend.create_session("ada")))

    first_rewards = {"bob": {"rating": 30, "sword": 1}, "cyd": {"rating": 10, "gold": 20}}
    second_rewards = {"ada": {"rating": 30, "gold": 100}, "cyd": {"rating": 10, "gold": 20}}
    backend.settle_match("1", Match(1_800_000_000, first_rewards))
    backend.settle_match("2", Match(1_800_000_600, second_rewards))

    print("cyd buys the sword:", backend.execute_trade("1", Trade("bob", "cyd", "sword", 75)))
    print("ada buys the sword:", backend.execute_trade("2", Trade("bob", "ada", "sword", 75)))
    for standing in backend.get_standings(offset=0, row_count=10):
        inventory = dict(sorted(backend.get_inventory(standing.player).items()))
        print(f"{standing.rank}. {standing.player} {inventory}")


if __name__ == "__main__":
    main()
