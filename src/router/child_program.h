#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace keelkv::router {

// Represents the program of `keelkv router -- PROGRAM`. The kernel kills it when the thread that
// has started it ends, so it cannot resend its requests to a later router.
class ChildProgram {
 public:
  // The program finds `router_address` in the variable KEELKV_ROUTER_ADDRESS.
  static Result<ChildProgram> start(const std::vector<std::string>& arguments,
                                    const std::string& router_address);

  void send_signal(int signal) const;
  // Returns the exit status once the program has ended: 128 plus the signal, if one has ended it.
  std::optional<int> poll_exit_status();

 private:
  pid_t pid_ = 0;
  std::optional<int> exit_status_;
};

}  // namespace keelkv::router
