#include "cli/local/managed_process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <iterator>
#include <sstream>

#include "cli/polling.h"

namespace keelkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kTailLineCount = 5;
constexpr Duration kPollInterval = 2ms;

struct ProcessState {
  std::string state;
  std::string thread_count;
  std::string start_time;
};

// Parses the file `stat` of a process or a thread. The fields are numbered as in proc(5).
std::optional<ProcessState> read_process_state(const fs::path& proc_directory) {
  constexpr std::size_t kStateField = 3;
  constexpr std::size_t kThreadCountField = 20;
  constexpr std::size_t kStartTimeField = 22;
  std::string line;
  std::getline(std::ifstream(proc_directory / "stat"), line);
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeField - kStateField) return std::nullopt;
  return ProcessState{fields[0], fields[kThreadCountField - kStateField],
                      fields[kStartTimeField - kStateField]};
}

fs::path get_proc_directory(pid_t pid) { return fs::path("/proc") / std::to_string(pid); }

// Returns a string that no other process shares, also across reboots.
std::string make_process_identity(const ProcessState& state) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id + "/" + state.start_time;
}

Result<pid_t> spawn_detached(const fs::path& executable, std::vector<std::string> arguments,
                             const fs::path& output_file) {
  arguments.insert(arguments.begin(), executable);
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                                       argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(error_number, "start " + executable.string());
  return pid;
}

}  // namespace

ManagedProcess::ManagedProcess(const fs::path& directory, const std::string& name)
    : name_(name),
      pid_file_(directory / "run" / (name + ".pid")),
      output_file_(directory / "output" / (name + ".log")) {}

Status ManagedProcess::start(const std::vector<std::string>& arguments) const {
  if (find_pid()) return {};
  std::error_code error;
  fs::create_directories(pid_file_.parent_path(), error);
  if (!error) fs::create_directories(output_file_.parent_path(), error);
  const fs::path executable = error ? fs::path() : fs::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(error.value(), "prepare to start " + name_);

  KEELKV_ASSIGN_OR_RETURN(const pid_t pid, spawn_detached(executable, arguments, output_file_));
  const ProcessState state = read_process_state(get_proc_directory(pid)).value_or(ProcessState{});
  if (!(std::ofstream(pid_file_) << pid << ' ' << make_process_identity(state) << '\n'
                                 << std::flush)) {
    const int error_number = errno;
    kill(pid, SIGKILL);
    return make_system_error(error_number, "write " + pid_file_.string());
  }
  return {};
}

std::optional<pid_t> ManagedProcess::find_pid() const {
  pid_t pid = 0;
  std::string identity;
  if (!(std::ifstream(pid_file_) >> pid >> identity)) return std::nullopt;
  const std::optional<ProcessState> state = read_process_state(get_proc_directory(pid));
  if (!state || make_process_identity(*state) != identity) return std::nullopt;
  // The main thread becomes a zombie first; the sockets close when the last thread exits.
  if (state->state == "Z" && state->thread_count == "1") return std::nullopt;
  return pid;
}

bool ManagedProcess::is_paused() const {
  const std::optional<pid_t> pid = find_pid();
  if (!pid) return false;
  std::error_code error;
  for (fs::directory_iterator thread(get_proc_directory(*pid) / "task", error);
       thread != fs::directory_iterator(); thread.increment(error)) {
    const std::optional<ProcessState> state = read_process_state(thread->path());
    if (state && state->state != "T") return false;
  }
  return !error;
}

void ManagedProcess::send_signal(int signal) const {
  if (const std::optional<pid_t> pid = find_pid()) kill(*pid, signal);
}

Status ManagedProcess::wait_until_exited(Duration timeout) const {
  if (poll_until([this] { return !find_pid(); }, timeout, kPollInterval)) return {};
  return make_error(ErrorCode::kTimeout, "{} has not exited after {} s", name_,
                    to_seconds(timeout));
}

Status ManagedProcess::wait_until_paused(Duration timeout) const {
  if (poll_until([this] { return is_paused() || !find_pid(); }, timeout, kPollInterval)) return {};
  return make_error(ErrorCode::kTimeout, "{} has not paused after {} s", name_,
                    to_seconds(timeout));
}

std::string ManagedProcess::read_output_tail() const {
  std::ifstream file(output_file_);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kTailLineCount) lines.pop_front();
  }
  return fmt::format("{}:\n  {}", output_file_.string(), fmt::join(lines, "\n  "));
}

}  // namespace keelkv::cli
