#include "server/port_listeners.h"

#include "base/logging.h"

namespace keelkv::server {

Status PortListeners::set_port(control::ViewId view, std::uint16_t port) {
  if (is_closed_ || entries_[view].port == port) return {};
  entries_[view] = {.port = port};
  return port == 0 ? Status() : open_listener(view);
}

void PortListeners::retry_failed_ports() {
  for (control::ViewId view = 0; view < control::kViewCount; ++view) {
    if (!entries_[view].problem.empty() && open_listener(view)) {
      log_info("listening on port {}", entries_[view].port);
    }
  }
}

void PortListeners::close_all() {
  is_closed_ = true;
  entries_ = {};
}

std::string PortListeners::describe_problem() const {
  for (const Entry& entry : entries_) {
    if (!entry.problem.empty()) return entry.problem;
  }
  return {};
}

Status PortListeners::open_listener(control::ViewId view) {
  Entry& entry = entries_[view];
  auto listener =
      io::Listener::open(loop_, {bind_host_, entry.port}, std::bind_front(callback_, view));
  if (!listener) {
    entry.problem = listener.error().message;
    return std::unexpected(listener.error());
  }
  entry.listener = *std::move(listener);
  entry.problem.clear();
  return {};
}

}  // namespace keelkv::server
