"""A preloaded library that makes library calls return their documented errors. It is compiled with
`cc`.
"""

import os
import subprocess
from pathlib import Path

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

static int is_rewritten;

/* Returns whether the file that the environment variable `name` refers to exists. */
static int is_fault_active(const char* name) {
  const char* path = getenv(name);
  return path != NULL && access(path, F_OK) == 0;
}

static int covers_bad_sector(int descriptor, off_t offset, size_t size) {
  const char* expected_path = getenv("UNREADABLE_PATH");
  if (expected_path == NULL || is_rewritten) return 0;
  const off_t sector_offset = getenv("UNREADABLE_OFFSET") ? atoll(getenv("UNREADABLE_OFFSET")) : 0;
  if (sector_offset < offset || sector_offset >= offset + (off_t)size) return 0;
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strcmp(path, expected_path) == 0;
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  if (covers_bad_sector(descriptor, offset, size)) return errno = EIO, -1;
  return CALL_NEXT(pread64, descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t size,
    off_t offset) { return pread64(descriptor, buffer, size, offset); }

/* As on a real disk, a write to the unreadable sector remaps it. */
ssize_t pwritev64v2(int descriptor, const struct iovec* buffers, int count, off_t offset,
    int flags) {
  if (covers_bad_sector(descriptor, offset, buffers[0].iov_len)) is_rewritten = 1;
  return CALL_NEXT(pwritev64v2, descriptor, buffers, count, offset, flags);
}

ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  return pwritev64v2(descriptor, buffers, count, offset, flags);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
    void* (*function)(void*), void* argument) {
  if (is_fault_active("THREAD_LIMIT_FLAG_PATH")) return EAGAIN;
  return CALL_NEXT(pthread_create, thread, attributes, function, argument);
}

int epoll_ctl(int epoll, int operation, int descriptor, struct epoll_event* event) {

       if (operation == EPOLL_CTL_ADD && is_fault_active("WATCH_LIMIT_FLAG_PATH"))
    return errno = ENOSPC, -1;
  return CALL_NEXT(epoll_ctl, epoll, operation, descriptor, event);
}

/* An `rclone mount` has neither RENAME_NOREPLACE nor hard links. */
int renameat2(int old_directory, const char* old_path, int new_directory, const char* new_path,
    unsigned flags) {
  if (flags != 0 && getenv("IS_FUSE_MOUNT")) return errno = EINVAL, -1;
  return CALL_NEXT(renameat2, old_directory, old_path, new_directory, new_path, flags);
}

int link(const char* old_path, const char* new_path) {
  if (getenv("IS_FUSE_MOUNT")) return errno = EPERM, -1;
  return CALL_NEXT(link, old_path, new_path);
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
    struct addrinfo** result) {
  while (is_fault_active("SLOW_LOOKUP_FLAG_PATH")) usleep(50000);
  return CALL_NEXT(getaddrinfo, host, service, hints, result);
}
"""


def make_shim_environment(directory, **variables):
    """Compiles the library into `directory`. Returns an environment that preloads it and sets
    `variables`.
    """
    library = Path(directory) / "error_shim.so"
    if not library.exists():
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"],
            input=SOURCE,
            text=True,
            check=True,
        )
    return (
        os.environ
        | {"LD_PRELOAD": str(library)}
        | {name: str(value) for name, value in variables.items()}
    )


def get_pid(cluster, name):
    """Returns None unless the node runs."""
    return cluster.get_nodes(name=name)[0]["pid"]


def read_output_tail(cluster, name, line_count=2):
    paths = [
        path
        for path in Path(cluster.directory).rglob(f"{name}*")
        if path.is_file() and path.suffix in (".log", ".out")
    ]
    return " | ".join(
        line.strip()
        for path in paths
        for line in path.read_text(errors="replace").splitlines()[-line_count:]
    )
