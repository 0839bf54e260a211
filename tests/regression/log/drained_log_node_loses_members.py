"""The log members of a drained node "stay, are never replaced automatically".

1. With two log nodes in each site, drain log-a1.
2. Under writes, make each of its disk writes take 50 ms, as maintenance of a disk array can. The
   control stays fast.
3. For 25 s, which is over twice the time until a slow member moves, log-a1 must keep all its
   members.
"""

import os
import subprocess
import threading
from pathlib import Path

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Router,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
)

IS_SOAK = True
NODE = "log-a1"
SLOW_DISK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

typedef ssize_t (*WriteFunction)(int, const struct iovec*, int, off_t, int);

/* Without asynchronous I/O, the node writes its journal with pwritev2. */
long syscall(long number, ...) {
  if (number == SYS_io_setup) return errno = ENOSYS, -1;
  long values[6];
  va_list arguments;
  va_start(arguments, number);
  for (int index = 0; index < 6; ++index) values[index] = va_arg(arguments, long);
  va_end(arguments);
  return ((long (*)(long, ...))dlsym(RTLD_NEXT, "syscall"))(
      number, values[0], values[1], values[2], values[3], values[4], values[5]);
}

ssize_t pwritev64v2(int descriptor, const struct iovec* buffers, int count, off_t offset,
                    int flags) {
  if (access(getenv("SLOW_WHILE_FILE_EXISTS"), F_OK) == 0) usleep(50000);
  return ((WriteFunction)dlsym(RTLD_NEXT, "pwritev64v2"))(
      descriptor, buffers, count, offset, flags);
}

ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  return pwritev64v2(descriptor, buffers, count, offset, flags);
}
"""


def list_member_shards(cluster):
    return [
        shard["id"]
        for shard in cluster.get_status()["shards"]
        if any(member["node"] == NODE for member in shard["log_members"])
    ]


def main():
    options = [
        "--workers",
        1,
        "--log-nodes",
        2,
        "--set",
        "log.journal_size=16MiB",
        "--set",
        "controller.replace_lagging_member_after=2s",
    ]
    with Cluster(2, *options) as cluster:
        library, trigger_file = Path(cluster.directory, "slow_disk.so"), Path(
            cluster.directory, "slow"
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"],
            input=SLOW_DISK_SOURCE,
            text=True,
            check=True,
        )
        cluster.run_local("kill", NODE)
        cluster.run_local(
            "start",
            NODE,
            env=os.environ
            | {"LD_PRELOAD": str(library), "SLOW_WHILE_FILE_EXISTS": str(trigger_file)},
        )
        cluster.wait_until_healthy()
        run_keelkv("cluster", "drain", "--node", NODE, "--address", cluster.address)
        if not (expected_shards := list_member_shards(cluster)):
            raise SetupError(f"{NODE} has no member")
        is_done = threading.Event()

        def run_writes(key):
            router = Router([cluster.address])
            while not is_done.wait(0.02):
                router.call("INCR", key)

        for key in "ab":  # These keys belong to different shards.
            threading.Thread(target=run_writes, args=(key,), daemon=True).start()
        if not IS_CONTROL:
            trigger_file.touch()
        poll_until(lambda: list_member_shards(cluster) != expected_shards, 25)
        is_done.set()
        actual_shards = list_member_shards(cluster)
        return (
            actual_shards == expected_shards,
            (
                f"expected members of shards {expected_shards} on the drained {NODE}; it has"
                f" {actual_shards}"
            ),
        )


run_main(main)
