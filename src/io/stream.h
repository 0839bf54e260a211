// This file implements TCP connections, optionally with TLS.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/endpoint.h"
#include "io/event_loop.h"

namespace keelkv::io {

class Socket;
class TlsContext;
class TlsSession;

// Callbacks run from the event loop, never from inside a Stream method.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Gets all unconsumed input, valid during the call, and returns how many leading bytes it
  // consumed. The rest is presented again, followed by new input. The handler bounds that rest.
  virtual std::size_t handle_input(std::string_view input) = 0;

  // The connection failed, the peer closed it, or close_after_flush() finished. This is the last
  // callback.
  virtual void handle_close(const Error& error) = 0;

  // The peer sends no more input. Return true to keep the connection open for output.
  virtual bool handle_end_of_input() { return false; }

  // The peer sends no more input, but the stream is paused and has not read all of it.
  virtual void handle_pending_end_of_input() {}

  // Follows request_drain_notification(), once the kernel has taken all output.
  virtual void handle_output_drained() {}
};

struct StreamOptions {
  std::shared_ptr<TlsContext> tls;  // It is null for plain TCP.
  std::string preamble;             // It is sent first, outside TLS.
  bool is_urgent = false;           // Urgent streams are flushed before the others.
};

// Represents a connection on its way to another loop.
struct ReleasedStream {
  FileDescriptor socket;
  std::shared_ptr<TlsSession> tls;
  std::string unconsumed_input;
  std::string unsent_output;
};

class Stream {
 public:
  // Takes over a socket from a Listener, which may belong to another loop.
  Stream(EventLoop& loop, FileDescriptor socket, StreamHandler& handler,
         const StreamOptions& options = {});

  // Connects in the background, resolving a host name on another thread. Output may be written at
  // once. A failure is reported through handle_close().
  Stream(EventLoop& loop, const Endpoint& endpoint, StreamHandler& handler,
         const StreamOptions& options = {});

  // Continues a released connection, and presents its unconsumed input.
  Stream(EventLoop& loop, ReleasedStream released, StreamHandler& handler, bool is_urgent = false);

  // Closes the connection and discards unsent output. No callback follows.
  ~Stream();

  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  // Returns the buffer to append output to, which is sent at the end of the iteration. The caller
  // bounds get_queued_bytes().
  std::string& get_output();
  void write(std::string_view bytes) { get_output().append(bytes); }
  // Works like write(), but if no send is in progress, offers the buffered output and `bytes` to
  // the kernel at once and copies only the remainder. It is meant for large `bytes`.
  void write_unbuffered(std::string_view bytes);
  // Like write(), but keeps `bytes` instead of copying them, so several streams can share them.
  void write_shared(std::shared_ptr<const std::string> bytes);

  // Returns output that the kernel has not taken yet.
  std::size_t get_queued_bytes() const;
  std::uint64_t get_total_sent_bytes() const;
  // Returns when the stream last began to pass its buffered output to the kernel.
  MonotonicTime get_last_send_time() const;
  void request_drain_notification();
  void free_empty_buffers();

  // While paused, the socket is not read and handle_input() is not called; a peer that closes may
  // be reported only later. Resuming presents the unconsumed input again, also if none has arrived
  // since.
  void pause_input();
  void resume_input();

  // Discards further input, sends the queued output, then closes.
  void close_after_flush();

  // Pauses input and, once no send is in progress, passes the connection to `callback`, which
  // destroys this stream. If the connection closes first, handle_close() is called instead.
  void release(std::move_only_function<void(ReleasedStream)> callback);

  Endpoint get_local_endpoint() const;
  Endpoint get_remote_endpoint() const;

 private:
  EventLoop& loop_;
  std::unique_ptr<Socket> socket_;
};

}  // namespace keelkv::io
