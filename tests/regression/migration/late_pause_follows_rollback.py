"""A failed cutover says that the source accepts writes, but leaves it paused for 24 hours.

1. The import follows a standalone source. The cutover reaches the source through a proxy.
2. The proxy delays one request by 3 s, as a lost packet does: the one that extends the pause.
3. The cutover fails at its --timeout of 2 s. The source must then accept a write.
Control: the proxy delays the first, short pause.
"""

import re
import time

from regression.scenario import IS_CONTROL, SetupError, poll_until, run_main
from regression.migration.sources import Proxy, Scenario, fill_server


def delay_pause(data):
    pause = re.search(rb"\nPAUSE\r\n\$\d+\r\n(\d+)", data)
    if pause and (int(pause[1]) > 60_000) != IS_CONTROL:
        time.sleep(3)


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        fill_server(source, 100)
        scenario.start_import(source).wait_until_following()
        proxy = Proxy(6500, source.address, delay_pause)
        cutover = scenario.run_migration("cutover", proxy, options=["--timeout", 2])
        if cutover.returncode == 0:
            raise SetupError("the cutover succeeded")
        time.sleep(3)
        is_writable = poll_until(lambda: source.call("SET", "late", "v", timeout_s=1) == "OK", 8)
        remaining_ms = source.get_info().get("paused_timeout_milliseconds")
        return (
            bool(is_writable),
            f"expected a writable source; the remaining pause is {remaining_ms} ms",
        )


run_main(main)
