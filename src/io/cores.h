// The cores that a process may use, and their reservation by pinned threads.
#pragma once

#include <sched.h>

#include <cstddef>
#include <filesystem>
#include <optional>

#include "base/clock.h"
#include "io/file_descriptor.h"

namespace keelkv::io {

// With fewer cores, no thread is pinned, because every thread has to share a core anyway.
inline constexpr int kMinCoreCountForPinning = 4;

// Returns the affinity of the calling thread.
cpu_set_t get_thread_cores();

// Returns the lowest CPU quota, in cores, of this process's cgroup (version 2) and its ancestors.
// `root` contains the directories proc and sys.
std::optional<double> read_core_quota(const std::filesystem::path& root = "/");

// Returns how many busy event loops fit into `core_count` cores and `core_quota`, so that each can
// be pinned and the kernel does not throttle the process.
std::size_t compute_loop_count(int core_count, std::optional<double> core_quota);

// Returns an invalid descriptor if another thread holds `core`. Closing it releases the core. The
// reservation is an abstract socket name, which all processes in one network namespace see.
FileDescriptor reserve_core(int core);
cpu_set_t remove_reserved_cores(cpu_set_t cores);

// `thread` belongs to this process. The descriptor is invalid if the kernel keeps no statistics.
FileDescriptor open_scheduler_statistics(pid_t thread);
// Returns the total time for which the thread was runnable without a core, or 0 if that is unknown.
Duration read_run_queue_duration(const FileDescriptor& scheduler_statistics);

}  // namespace keelkv::io
