#include "io/stream.h"

#include "io/backend.h"
#include "io/connector.h"
#include "io/socket.h"

namespace keelkv::io {

Stream::Stream(EventLoop& loop, FileDescriptor socket, StreamHandler& handler,
               const StreamOptions& options)
    : loop_(loop), socket_(std::make_unique<Socket>(loop.get_backend())) {
  socket_->configure(loop, handler, options, nullptr);
  socket_->open(std::move(socket));
}

Stream::Stream(EventLoop& loop, const Endpoint& endpoint, StreamHandler& handler,
               const StreamOptions& options)
    : loop_(loop), socket_(std::make_unique<Socket>(loop.get_backend())) {
  socket_->configure(loop, handler, options, &endpoint);
  socket_->connect(endpoint);
}

Stream::Stream(EventLoop& loop, ReleasedStream released, StreamHandler& handler, bool is_urgent)
    : loop_(loop), socket_(std::make_unique<Socket>(loop.get_backend())) {
  socket_->configure(loop, handler, {.is_urgent = is_urgent}, nullptr);
  socket_->adopt(std::move(released));
}

Stream::~Stream() {
  socket_->detach();
  loop_.get_backend().retire_socket(std::move(socket_));
}

std::string& Stream::get_output() { return socket_->get_output(); }
void Stream::write_shared(std::shared_ptr<const std::string> bytes) {
  socket_->write_shared(std::move(bytes));
}
void Stream::write_unbuffered(std::string_view bytes) { socket_->write_unbuffered(bytes); }

std::size_t Stream::get_queued_bytes() const { return socket_->get_queued_bytes(); }
std::uint64_t Stream::get_total_sent_bytes() const { return socket_->get_total_sent_bytes(); }
MonotonicTime Stream::get_last_send_time() const { return socket_->get_last_send_time(); }
void Stream::free_empty_buffers() { socket_->free_empty_buffers(); }
void Stream::request_drain_notification() { socket_->request_drain_notification(); }
void Stream::pause_input() { socket_->set_input_paused(true); }
void Stream::resume_input() { socket_->set_input_paused(false); }
void Stream::close_after_flush() { socket_->close_after_flush(); }

void Stream::release(std::move_only_function<void(ReleasedStream)> callback) {
  socket_->release(std::move(callback));
}

Endpoint Stream::get_local_endpoint() const {
  return io::get_local_endpoint(socket_->get_descriptor());
}

Endpoint Stream::get_remote_endpoint() const {
  return io::get_remote_endpoint(socket_->get_descriptor());
}

}  // namespace keelkv::io
