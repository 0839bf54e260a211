#include "io/host_resolver.h"

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "base/logging.h"
#include "base/thread_start.h"
#include "io/endpoint.h"
#include "io/thread_pool.h"

namespace keelkv::io {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kSlowLookupDuration = 1s;

void move_to_front(HostAddresses& addresses, const std::string& address) {
  const auto found = std::ranges::find(addresses, address);
  if (found != addresses.end()) std::rotate(addresses.begin(), found, found + 1);
}

}  // namespace

HostResolver& HostResolver::get_instance() {
  static auto* const instance = new HostResolver;
  return *instance;
}

HostAddresses HostResolver::find_addresses(const std::string& host) {
  if (is_numeric_host(host)) return {host};
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[host];
  // If no thread is available, the known addresses remain, and the next call tries again.
  if (MonotonicClock::now() >= entry.refresh_time) std::ignore = start_lookup(host, entry);
  return entry.addresses;
}

void HostResolver::resolve_host(const std::string& host, Callback callback) {
  if (const HostAddresses addresses = find_addresses(host); !addresses.empty()) {
    return callback(addresses);
  }
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[host];
  const Status status = start_lookup(host, entry);
  if (status) return entry.callbacks.push_back(std::move(callback));
  lock.unlock();
  callback(make_error(ErrorCode::kUnavailable, "cannot resolve host {:?}: {}", host,
                      status.error().message));
}

Result<HostAddresses> HostResolver::wait_for_addresses(const std::string& host) {
  std::packaged_task task([](const Result<HostAddresses>& addresses) { return addresses; });
  auto result = task.get_future();
  resolve_host(host, std::move(task));
  return result.get();
}

void HostResolver::prefer_address(const std::string& host, const std::string& address) {
  if (host == address) return;
  const std::lock_guard lock(mutex_);
  move_to_front(entries_[host].addresses, address);
}

Status HostResolver::start_lookup(const std::string& host, Entry& entry) {
  if (entry.is_lookup_running) return {};
  // The thread may start before the process has blocked the signals that it handles.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  Result<std::jthread> thread = try_start_thread([this, host, &entry] {
    configure_new_thread("resolver", ThreadPriority::kNormal);
    run_lookup(host, entry);
  });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (!thread) return std::unexpected(thread.error());
  thread->detach();
  entry.is_lookup_running = true;
  return {};
}

void HostResolver::run_lookup(const std::string& host, Entry& entry) {
  const MonotonicTime start_time = MonotonicClock::now();
  Result<HostAddresses> addresses = look_up_host(host);
  const MonotonicTime now = MonotonicClock::now();
  const bool has_problem = !addresses || now - start_time >= kSlowLookupDuration;

  std::unique_lock lock(mutex_);
  if (addresses) {
    if (!entry.addresses.empty()) move_to_front(*addresses, entry.addresses.front());
    entry.addresses = *addresses;
  }
  entry.is_lookup_running = false;
  entry.refresh_time = now + kRefreshInterval;
  const bool is_new_problem = !std::exchange(entry.has_logged_problem, has_problem) && has_problem;
  std::vector<Callback> callbacks = std::exchange(entry.callbacks, {});
  lock.unlock();

  if (is_new_problem && addresses) {
    log_warning("resolving host {:?} took {:.1f} s", host, to_seconds(now - start_time));
  } else if (is_new_problem) {
    log_warning("{}", addresses.error().message);
  }
  for (Callback& callback : callbacks) callback(addresses);
}

}  // namespace keelkv::io
