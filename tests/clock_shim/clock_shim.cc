// A library for LD_PRELOAD with which a test shifts or stops the clocks of a running node.
//
// A process that was started with `--name NAME` maps the file $KEELKV_CLOCK_DIRECTORY/NAME, which
// tests/harness/clocks.py changes. The file has one 64-bit setting for CLOCK_REALTIME and one for
// CLOCK_BOOTTIME. If bit 0 of a setting is set, the clock is stopped and the other bits are its
// reading in nanoseconds. Otherwise they are its offset from the real clock.
//
// If the file NAME.boot_id exists beside it, it replaces the kernel's boot ID, as in a container.
//
// CLOCK_MONOTONIC stays real. KeelKV decides nothing by it, and the standard library passes its
// readings to the kernel as absolute timeouts.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string_view>
#include <tuple>

namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

struct ClockSettings {
  std::atomic<std::int64_t> wall;
  std::atomic<std::int64_t> elapsed;
};

// Serves the calls of libraries that are initialized before this one.
int read_clock_from_kernel(clockid_t clock_id, timespec* time) {
  return static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
}

int (*read_real_clock)(clockid_t, timespec*) = read_clock_from_kernel;
const ClockSettings* settings = nullptr;
std::array<char, PATH_MAX> boot_id_path{};

const ClockSettings* map_settings(const char* directory_path, const char* node_name) {
  const int directory = open(directory_path, O_PATH | O_CLOEXEC);
  const int file = openat(directory, node_name, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  void* address = ftruncate(file, sizeof(ClockSettings)) == 0
                      ? mmap(nullptr, sizeof(ClockSettings), PROT_READ, MAP_SHARED, file, 0)
                      : MAP_FAILED;
  if (address == MAP_FAILED) {
    dprintf(STDERR_FILENO, "clock shim: cannot map %s/%s\n", directory_path, node_name);
    std::abort();
  }
  close(file);
  close(directory);
  return static_cast<const ClockSettings*>(address);
}

// glibc passes the arguments of main() to a library's constructors.
[[gnu::constructor]] void initialize_shim(int argument_count, char** arguments) {
  read_real_clock = reinterpret_cast<decltype(read_real_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const char* directory_path = secure_getenv("KEELKV_CLOCK_DIRECTORY");
  // A tool has no --name, and uses this variable instead.
  const char* name = secure_getenv("KEELKV_CLOCK_NAME");
  for (int index = 1; index + 1 < argument_count; ++index) {
    if (std::string_view(arguments[index]) == "--name") name = arguments[index + 1];
  }
  if (directory_path == nullptr || name == nullptr) return;
  settings = map_settings(directory_path, name);
  std::ignore = std::snprintf(boot_id_path.data(), boot_id_path.size(), "%s/%s.boot_id",
                              directory_path, name);
}

std::FILE* open_file(const char* path, const char* mode) {
  const auto open_real_file = reinterpret_cast<decltype(&open_file)>(dlsym(RTLD_NEXT, "fopen"));
  const bool is_replaced = std::string_view(path) == "/proc/sys/kernel/random/boot_id" &&
                           access(boot_id_path.data(), R_OK) == 0;
  return open_real_file(is_replaced ? boot_id_path.data() : path, mode);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" std::FILE* fopen(const char* path, const char* mode) { return open_file(path, mode); }
extern "C" std::FILE* fopen64(const char* path, const char* mode) { return open_file(path, mode); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const int result = read_real_clock(clock_id, time);
  if (settings == nullptr || (clock_id != CLOCK_REALTIME && clock_id != CLOCK_BOOTTIME)) {
    return result;
  }
  const std::int64_t setting = clock_id == CLOCK_REALTIME ? settings->wall : settings->elapsed;
  const bool is_stopped = (setting & 1) != 0;
  const std::int64_t real_ns = (time->tv_sec * kNanosecondsPerSecond) + time->tv_nsec;
  const std::int64_t reading_ns = (setting >> 1) + (is_stopped ? 0 : real_ns);
  *time = {reading_ns / kNanosecondsPerSecond, reading_ns % kNanosecondsPerSecond};
  return result;
}
