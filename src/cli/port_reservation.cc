#include "cli/port_reservation.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <unistd.h>

#include <bitset>
#include <fstream>

#include "base/logging.h"
#include "io/file_descriptor.h"

namespace keelkv::cli {
namespace {

constexpr const char* kEphemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range";
constexpr const char* kReservedPortsPath = "/proc/sys/net/ipv4/ip_local_reserved_ports";

using PortSet = std::bitset<65536>;

// The file has a list such as "80,7000-7511".
PortSet read_reserved_ports() {
  PortSet ports;
  std::ifstream file(kReservedPortsPath);
  for (std::uint16_t first = 0; file >> first; file.ignore()) {
    std::uint16_t last = first;
    if (file.peek() == '-') file.ignore() >> last;
    for (std::uint32_t port = first; port <= last; ++port) ports.set(port);
  }
  return ports;
}

std::string format_range(const config::PortRange& range) {
  return fmt::format("{}-{}", range.first, range.first + range.count - 1);
}

}  // namespace

void check_port_reservation(const config::NodeConfiguration& node) {
  std::uint32_t first_ephemeral = 0;
  std::uint32_t last_ephemeral = 0;
  if (!(std::ifstream(kEphemeralRangePath) >> first_ephemeral >> last_ephemeral)) return;
  const PortSet reserved_ports = read_reserved_ports();
  std::vector<std::string> exposed_ranges;
  for (const config::PortRange& range : config::list_port_ranges(node)) {
    const std::uint32_t end = std::min(range.first + range.count, last_ephemeral + 1);
    std::uint32_t port = std::max(range.first, first_ephemeral);
    while (port < end && reserved_ports[port]) ++port;
    if (port < end) exposed_ranges.push_back(format_range(range));
  }
  if (exposed_ranges.empty()) return;
  log_warning(
      "ports {} overlap the ephemeral range {}-{}, so another program's connection could keep this "
      "node from restarting; run this command as root with --reserve-ports, or add them to the "
      "sysctl net.ipv4.ip_local_reserved_ports",
      fmt::join(exposed_ranges, ","), first_ephemeral, last_ephemeral);
}

Status reserve_ports(const config::NodeConfiguration& node) {
  // A write replaces the whole list, and the nodes of a machine start at the same time.
  const io::FileDescriptor file(open(kReservedPortsPath, O_WRONLY | O_CLOEXEC));
  if (!file.is_valid() || flock(file.get(), LOCK_EX) != 0) {
    return make_system_error(errno, fmt::format("cannot change {}", kReservedPortsPath));
  }
  // The kernel returns only what fits the first read, so a list without its newline is truncated.
  std::string list;
  if (!std::getline(std::ifstream(kReservedPortsPath), list).good()) {
    return make_error(ErrorCode::kUnavailable, "cannot read all of {}", kReservedPortsPath);
  }
  for (const config::PortRange& range : config::list_port_ranges(node)) {
    list += (list.empty() ? "" : ",") + format_range(range);
  }
  if (write(file.get(), list.data(), list.size()) != std::ssize(list)) {
    return make_system_error(errno, fmt::format("cannot write {}", kReservedPortsPath));
  }
  return {};
}

}  // namespace keelkv::cli
