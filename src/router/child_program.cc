#include "router/child_program.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "io/file_descriptor.h"

namespace keelkv::router {

Result<ChildProgram> ChildProgram::start(const std::vector<std::string>& arguments,
                                         const std::string& router_address) {
  constexpr std::string_view kVariablePrefix = "KEELKV_ROUTER_ADDRESS=";
  std::vector<char*> words;
  words.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments)
    words.push_back(const_cast<char*>(argument.c_str()));
  words.push_back(nullptr);
  std::string variable = std::string(kVariablePrefix) + router_address;
  std::vector<char*> variables{variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(kVariablePrefix)) variables.push_back(*entry);
  }
  variables.push_back(nullptr);

  // The child reports a failure of exec through this pipe.
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe");
  const io::FileDescriptor read_end(ends[0]);
  io::FileDescriptor write_end(ends[1]);
  const pid_t router_pid = getpid();
  ChildProgram program;
  program.pid_ = fork();
  if (program.pid_ < 0) return make_system_error(errno, "fork");
  if (program.pid_ == 0) {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
    std::signal(SIGPIPE, SIG_DFL);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() == router_pid) execvpe(words[0], words.data(), variables.data());
    const int error_number = errno;
    std::ignore = write(write_end.get(), &error_number, sizeof(error_number));
    _exit(1);
  }
  write_end.reset();
  if (int error_number = 0; read(read_end.get(), &error_number, sizeof(error_number)) > 0)
    return make_system_error(error_number, fmt::format("run {:?}", arguments.front()));
  return program;
}

void ChildProgram::send_signal(int signal) const {
  if (!exit_status_) kill(pid_, signal);
}

std::optional<int> ChildProgram::poll_exit_status() {
  if (int status = 0; !exit_status_ && waitpid(pid_, &status, WNOHANG) == pid_)
    exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return exit_status_;
}

}  // namespace keelkv::router
