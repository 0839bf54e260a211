"""`keelkv export` and `keelkv import` work while pthread_create() returns EAGAIN.

The hash is large enough to be exported in pages. The control has no limit.
"""

from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, Router, run_keelkv, run_main
from regression.support.error_shim import make_shim_environment

FIELD_COUNT = 3000


def main():
    with Cluster(1, "--workers", 1) as cluster:
        router, directory = Router(cluster.get_addresses()), Path(cluster.directory)
        fields = [word for index in range(FIELD_COUNT) for word in (index, "x" * 4000)]
        router.call("HSET", "key", *fields)
        flag_path = directory / "absent" if IS_CONTROL else directory
        environment = make_shim_environment(directory, THREAD_LIMIT_FLAG_PATH=flag_path)
        for command in ("export", "import"):
            arguments = (command, "--address", cluster.address, directory / "dump.rdb")
            result = run_keelkv(*arguments, check=False, env=environment)
            if result.returncode != 0:
                return False, f"{command} exited with {result.returncode}: {result.stderr[-200:]}"
            if command == "export":
                router.call("DEL", "key")
        field_count = router.call("HLEN", "key")
        return field_count == FIELD_COUNT, f"expected {FIELD_COUNT} fields, got {field_count}"


run_main(main)
