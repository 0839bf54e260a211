#include "io/cores.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <fstream>

#include "io/cgroup.h"
#include "io/event_loop.h"

namespace keelkv::io {
namespace {

sockaddr_un make_reservation_address(int core) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "keelkv-core-{}", core);
  return address;
}

FileDescriptor open_datagram_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

}  // namespace

cpu_set_t get_thread_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

std::optional<double> read_core_quota(const std::filesystem::path& root) {
  std::optional<double> core_quota;
  for (const std::filesystem::path& directory : list_cgroup_directories(root, {})) {
    // Without a limit, the first word is "max".
    std::ifstream limit(directory / "cpu.max");
    if (double quota = 0, period = 0; limit >> quota >> period) {
      core_quota = std::min(core_quota.value_or(quota / period), quota / period);
    }
  }
  return core_quota;
}

std::size_t compute_loop_count(int core_count, std::optional<double> core_quota) {
  double usable_count = std::min<double>(core_count, core_quota.value_or(core_count));
  if (usable_count >= kMinCoreCountForPinning) usable_count *= 1 - kSharedCoreFraction;
  return static_cast<std::size_t>(std::max(usable_count, 1.0));
}

FileDescriptor reserve_core(int core) {
  FileDescriptor reservation = open_datagram_socket();
  const sockaddr_un address = make_reservation_address(core);
  if (bind(reservation.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    reservation.reset();
  }
  return reservation;
}

cpu_set_t remove_reserved_cores(cpu_set_t cores) {
  const FileDescriptor probe = open_datagram_socket();
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    const sockaddr_un address = make_reservation_address(core);
    if (connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
      CPU_CLR(core, &cores);
    }
  }
  return cores;
}

FileDescriptor open_scheduler_statistics(pid_t thread) {
  const std::string path = fmt::format("/proc/self/task/{}/schedstat", thread);
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// The second number in a schedstat file is the time spent on a run queue, in nanoseconds.
Duration read_run_queue_duration(const FileDescriptor& scheduler_statistics) {
  std::array<char, 96> text{};
  if (pread(scheduler_statistics.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* second_number = nullptr;
  std::strtoll(text.data(), &second_number, 10);
  return Duration(std::strtoll(second_number, nullptr, 10));
}

}  // namespace keelkv::io
