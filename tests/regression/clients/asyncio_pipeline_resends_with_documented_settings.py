"""With the documented `retry` setting, a pipeline of redis.asyncio resends no write."""

from regression.clients.asyncio_pipeline import run_pipeline_in_isolated_site
from regression.scenario import run_main


def main():
    return run_pipeline_in_isolated_site("at_most_once")


run_main(main)
