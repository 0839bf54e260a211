"""A preloaded library that gives one log node a slow disk, a stalled disk or an unreadable sector.
It is compiled with `cc`.
"""

import os
import subprocess
from pathlib import Path

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static pthread_mutex_t disk_mutex = PTHREAD_MUTEX_INITIALIZER;
static int is_rewritten;

/* As on a real disk, a write to the unreadable sector remaps it. */
static int covers_bad_sector(int descriptor, off_t offset) {
  const char* name = getenv("UNREADABLE_FILE");
  char link[64], path[4096];
  if (name == NULL || offset != 0 || is_rewritten) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link, path, sizeof path - 1);
  if (size < 0) return 0;
  path[size] = 0;
  return strcmp(strrchr(path, '/') ? strrchr(path, '/') + 1 : path, name) == 0;
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  if (covers_bad_sector(descriptor, offset)) return errno = EIO, -1;
  return ((ssize_t(*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread64"))(descriptor,
      buffer, size, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t size,
    off_t offset) { return pread64(descriptor, buffer, size, offset); }

ssize_t pwritev64v2(int descriptor, const struct iovec* buffers, int count, off_t offset,
    int flags) {
  const char* rate = getenv("WRITE_BYTES_PER_SECOND");
  const char* stall_path = getenv("STALL_WHILE_FILE_EXISTS");
  while (stall_path != NULL && access(stall_path, F_OK) == 0) usleep(50000);
  if (covers_bad_sector(descriptor, offset)) is_rewritten = 1;
  if (rate != NULL) {
    pthread_mutex_lock(&disk_mutex);
    usleep(buffers[0].iov_len * 1e6 / atof(rate));
    pthread_mutex_unlock(&disk_mutex);
  }
  return ((ssize_t(*)(int, const struct iovec*, int, off_t, int))dlsym(RTLD_NEXT, "pwritev64v2"))(
      descriptor, buffers, count, offset, flags);
}

ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  return pwritev64v2(descriptor, buffers, count, offset, flags);
}
"""


def start_with_disk_fault(cluster, name, **variables):
    """Starts the stopped node with one of the variables that SOURCE reads. A failed start raises no
    error.
    """
    library = Path(cluster.directory) / "disk_shim.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"],
        input=SOURCE,
        text=True,
        check=True,
    )
    environment = (
        os.environ
        | {"LD_PRELOAD": str(library)}
        | {key: str(value) for key, value in variables.items()}
    )
    cluster.run_local("start", name, env=environment, check=False)
