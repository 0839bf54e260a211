// Caches the addresses of host names, so that a reconnection never waits for the name service.
// Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::io {

// These are numeric addresses, in the order in which to try them.
using HostAddresses = std::vector<std::string>;

class HostResolver {
 public:
  using Callback = std::move_only_function<void(const Result<HostAddresses>&)>;

  // Returns the process's resolver, which is never destroyed because a lookup cannot be cancelled.
  static HostResolver& get_instance();

  // Returns the result of the last successful lookup, however old, or nothing before the first.
  // Unless a lookup has ended recently, starts another in the background.
  HostAddresses find_addresses(const std::string& host);

  // Calls `callback` with the known addresses, or else on another thread once a lookup has ended.
  // If no thread is available, it calls `callback` with an error.
  void resolve_host(const std::string& host, Callback callback);
  Result<HostAddresses> wait_for_addresses(const std::string& host);

  // Moves `address`, which has accepted a connection, to the front.
  void prefer_address(const std::string& host, const std::string& address);

 private:
  struct Entry {
    HostAddresses addresses;
    bool is_lookup_running = false;
    bool has_logged_problem = false;
    MonotonicTime refresh_time = MonotonicTime::min();
    std::vector<Callback> callbacks;
  };

  // Fails if no thread is available. Precondition: `mutex_` is locked.
  Status start_lookup(const std::string& host, Entry& entry);
  void run_lookup(const std::string& host, Entry& entry);

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace keelkv::io
