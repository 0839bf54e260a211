"""Every time that `backup status` lists is restorable, also around a live migration's load.

1. A backup runs while `import --follow` loads a slow snapshot. In the control, the load ends.
2. The log is trimmed, and a second archive begins with the snapshot.
3. `restore --check` must accept the default time and the listed ones, also after the load.
"""

from regression.backup.backup_helpers import Archive, format_time, mark_time
from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, run_keelkv, run_main, wait_until

KEY_COUNT = 10_000


def list_ranges(archive):
    """Returns the first and last time of each range that `backup status` lists, as texts."""
    rows = [line.split() for line in archive.run_status().stdout.splitlines()]
    first_times = {text for name, text in rows if name in ("oldest", "gap-end", "earliest")}
    last_times = {text for name, text in rows if name in ("gap-start", "latest")}
    return list(zip(sorted(first_times), sorted(last_times), strict=True))


def find_refusals(archive, load_time):
    """Returns the errors for the ends of each listed range, and for `load_time` if it is in one."""
    for first, last in list_ranges(archive):
        for text in {first, last, min(max(load_time, first), last)}:
            result = run_keelkv("restore", *archive.options, "--check", "--time", text, check=False)
            if result.returncode:
                yield result.stderr.strip()


def main():
    with (
        Scenario(1) as scenario,
        Archive(scenario.cluster) as archive,
        Archive(scenario.cluster) as second_archive,
        archive.run_backup(),
    ):
        archive.wait_until_archived()
        source = scenario.start_server(
            "rdbcompression no", f"rdb-key-save-delay {0 if IS_CONTROL else 30_000}"
        )
        fill_server(source, KEY_COUNT, value="v" * 1000)
        live_import = scenario.start_import(source)
        if IS_CONTROL:
            live_import.wait_until_following()
        else:
            wait_until(
                lambda: "LOADING" in str(scenario.target.call("GET", "missing", deadline_s=0.1)),
                60,
                "the load",
            )
        run_keelkv("cluster", "snapshot", "--address", scenario.cluster.address)
        load_time = format_time(mark_time()).replace("+00:00", "Z")
        archives = (archive, second_archive)
        errors = []
        with second_archive.run_backup():
            for checked_archive in archives:
                checked_archive.wait_until_archived()
                errors += find_refusals(checked_archive, load_time)
            result = run_keelkv("restore", *archive.options, "--check", check=False)
            if result.returncode:
                errors.append(result.stderr.strip())
            source.call("CONFIG", "SET", "rdb-key-save-delay", 0)
            source.call("CLIENT", "KILL", "TYPE", "replica")
            live_import.wait_until_following()
            for checked_archive in archives:
                checked_archive.wait_until_archived()
                errors += find_refusals(checked_archive, load_time)
                latest_time = list_ranges(checked_archive)[-1][1]
                has_all_keys, description = checked_archive.check_key_count(latest_time, KEY_COUNT)
                if not has_all_keys:
                    errors.append(description)
        return not errors, f"expected every listed time to be restorable; got {errors}"


run_main(main)
