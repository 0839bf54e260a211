#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::cli {

// Represents a background `keelkv` process that outlives the command that started it. Later
// commands find it through a pid file, which also holds its start time, so that a reused pid is
// never signalled.
class ManagedProcess {
 public:
  // Uses `directory`/run/`name`.pid and `directory`/output/`name`.log.
  ManagedProcess(const std::filesystem::path& directory, const std::string& name);

  // Runs this executable with `arguments`, in a new session. Does nothing if the process runs.
  Status start(const std::vector<std::string>& arguments) const;

  std::optional<pid_t> find_pid() const;
  bool is_paused() const;

  // Does nothing if the process does not run.
  void send_signal(int signal) const;
  Status wait_until_exited(Duration timeout) const;
  Status wait_until_paused(Duration timeout) const;

  // Returns the last lines that the process printed.
  std::string read_output_tail() const;

  const std::string& get_name() const { return name_; }

 private:
  std::string name_;
  std::filesystem::path pid_file_;
  std::filesystem::path output_file_;
};

}  // namespace keelkv::cli
