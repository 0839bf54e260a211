#include "log/node/interrupt_core_monitor.h"

#include <absl/strings/numbers.h>

#include <array>
#include <condition_variable>
#include <fstream>
#include <mutex>
#include <sstream>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/injection.h"
#include "io/thread_pool.h"

namespace keelkv::log {
namespace {

constexpr Duration kSampleInterval = 250ms;
// A core with a smaller share of the disk interrupts delays too few writes to matter.
constexpr double kMinInterruptShare = 0.05;
// The completions themselves take system time, so a core may have much more of that than user time.
constexpr double kMaxUserShare = 0.2;
constexpr double kMinIdleShare = 0.1;

// These are the interrupts of virtio, NVMe and SATA disks.
bool is_disk_interrupt(std::string_view line) {
  return line.contains("-req") || line.contains("nvme") || line.contains("ahci");
}

// `name` is "cpu" or "CPU" and a number.
bool parse_core_name(const std::string& name, int& core) {
  return (name.starts_with("cpu") || name.starts_with("CPU")) &&
         absl::SimpleAtoi(name.substr(3), &core);
}

}  // namespace

void InterruptCoreSampler::read_interrupt_counts(std::istream& interrupts, Counters& counters) {
  std::string line;
  std::getline(interrupts, line);
  std::istringstream header(line);
  std::vector<int> cores;
  for (std::string name; header >> name;) {
    if (int core = 0; parse_core_name(name, core)) cores.push_back(core);
  }
  while (std::getline(interrupts, line)) {
    if (!is_disk_interrupt(line)) continue;
    std::istringstream fields(line.substr(line.find(':') + 1));
    for (const int core : cores) {
      if (std::int64_t count = 0; fields >> count) counters[core].interrupt_count += count;
    }
  }
}

void InterruptCoreSampler::read_core_times(std::istream& core_times, Counters& counters) {
  for (std::string line; std::getline(core_times, line) && line.starts_with("cpu");) {
    std::istringstream fields(line);
    std::string name;
    std::array<std::int64_t, 7> ticks{};
    fields >> name;
    for (std::int64_t& count : ticks) fields >> count;
    int core = 0;
    if (!parse_core_name(name, core) || !counters.contains(core)) continue;
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt] = ticks;
    counters[core].user_ticks = user + nice;
    counters[core].idle_ticks = idle + io_wait;
    counters[core].total_ticks = user + nice + system + idle + io_wait + interrupt + soft_interrupt;
  }
}

bool InterruptCoreSampler::are_cores_idle(std::istream& interrupts, std::istream& core_times) {
  Counters counters;
  read_interrupt_counts(interrupts, counters);
  read_core_times(core_times, counters);
  Counters previous = std::exchange(previous_counters_, counters);
  const auto get_increase = [&](int core, std::int64_t CoreCounters::* counter) {
    return static_cast<double>(counters[core].*counter - previous[core].*counter);
  };
  double interrupt_count = 0;
  for (const auto& [core, totals] : counters) {
    interrupt_count += get_increase(core, &CoreCounters::interrupt_count);
  }
  for (const auto& [core, totals] : counters) {
    const double total_ticks = get_increase(core, &CoreCounters::total_ticks);
    // A container may hide the times of a core, which then counts as busy.
    if (get_increase(core, &CoreCounters::user_ticks) <= kMaxUserShare * total_ticks &&
        get_increase(core, &CoreCounters::idle_ticks) > kMinIdleShare * total_ticks) {
      busy_cores_.erase(core);
    } else if (get_increase(core, &CoreCounters::interrupt_count) >
               kMinInterruptShare * interrupt_count) {
      busy_cores_.insert(core);
    }
  }
  return !counters.empty() && busy_cores_.empty();
}

InterruptCoreMonitor::InterruptCoreMonitor()
    : thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

bool InterruptCoreMonitor::are_cores_idle() const {
  return are_cores_idle_.load(std::memory_order_relaxed) ||
         reach_injection_point("journal_force_async_io");
}

void InterruptCoreMonitor::run(const std::stop_token& stop_token) {
  io::set_thread_name("disk-interrupts");
  InterruptCoreSampler sampler;
  std::mutex mutex;
  std::condition_variable_any stop_requested;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    std::ifstream interrupts("/proc/interrupts");
    std::ifstream core_times("/proc/stat");
    are_cores_idle_ = sampler.are_cores_idle(interrupts, core_times);
    stop_requested.wait_for(lock, stop_token, kSampleInterval, [] { return false; });
  }
}

}  // namespace keelkv::log
