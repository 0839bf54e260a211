#include "io/backend.h"

#include <span>

#include "base/check.h"
#include "io/socket.h"
#include "io/watcher.h"

namespace keelkv::io {
namespace {

FileDescriptor create_epoll() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  KEELKV_CHECK(epoll.is_valid(), "epoll_create1 failed with errno {}", errno);
  return epoll;
}

}  // namespace

Backend::Backend() : epoll_(create_epoll()) {}

Backend::~Backend() = default;

bool Backend::wait_for_events(Duration timeout) {
  const timespec limit{timeout / 1s, (timeout % 1s).count()};
  event_count_ = epoll_pwait2(epoll_.get(), events_.data(), events_.size(), &limit, nullptr);
  // A stopped process that continues gets EINTR, with input waiting.
  if (event_count_ < 0 && errno == EINTR) return wait_for_events({});
  KEELKV_CHECK(event_count_ >= 0, "epoll_pwait2 failed with errno {}", errno);
  return event_count_ > 0;
}

void Backend::dispatch_events() {
  for (const epoll_event& event : std::span(events_.data(), event_count_)) {
    if (event.data.ptr != nullptr) static_cast<Watcher*>(event.data.ptr)->callback_(event.events);
  }
  event_count_ = 0;
}

int Backend::add_watcher(Watcher& watcher) {
  epoll_event event{.events = watcher.events_, .data = {.ptr = &watcher}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, watcher.descriptor_, &event) == 0 ? 0 : errno;
}

void Backend::update_watcher(int operation, Watcher& watcher) {
  epoll_event event{.events = watcher.events_, .data = {.ptr = &watcher}};
  KEELKV_CHECK(epoll_ctl(epoll_.get(), operation, watcher.descriptor_, &event) == 0,
               "epoll_ctl operation {} failed with errno {}", operation, errno);
  if (operation != EPOLL_CTL_DEL) return;
  for (epoll_event& pending : std::span(events_.data(), event_count_)) {
    if (pending.data.ptr == &watcher) pending.data.ptr = nullptr;
  }
}

void Backend::schedule_flush(Socket& socket) {
  socket.is_urgent() ? urgent_flush_queue_.push_back(&socket) : flush_queue_.push_back(&socket);
}

void Backend::flush_sockets() {
  flush_urgent_sockets();
  while (flush_next_socket()) {
  }
}

void Backend::flush_urgent_sockets() {
  for (Socket* socket : urgent_flush_queue_) socket->flush();
  urgent_flush_queue_.clear();
}

bool Backend::flush_next_socket() {
  if (flush_queue_.empty()) return false;
  flush_queue_.front()->flush();
  flush_queue_.pop_front();
  return true;
}

void Backend::notify_sockets() {
  notifying_sockets_.swap(notify_queue_);
  for (Socket* socket : notifying_sockets_) socket->notify_handler();
  notifying_sockets_.clear();
  std::erase_if(retired_sockets_, [](const auto& socket) { return !socket->is_referenced(); });
}

void Backend::retire_socket(std::unique_ptr<Socket> socket) {
  retired_sockets_.push_back(std::move(socket));
}

}  // namespace keelkv::io
