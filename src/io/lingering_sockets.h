// Closes accepted connections without a reset. A reset, which follows any input after close(),
// makes a client discard the replies that it has not read. See journal/close-resets-replies.md.
#pragma once

#include <list>
#include <optional>

#include "io/event_loop.h"
#include "io/watcher.h"

namespace keelkv::io {

// Holds the sockets of one loop whose output has ended, and discards their input.
class LingeringSockets {
 public:
  // A socket is closed at the end of its input, or once its peer has taken nothing for this long.
  static constexpr Duration kTimeout = 10s;
  // A process that stops waits at most this long for its sockets.
  static constexpr Duration kExitTimeout = 2s;

  static LingeringSockets& get_instance(EventLoop& loop);

  // Ends the output of `socket`. It is closed at once if an eighth of the process's limit of
  // descriptors is lingering.
  void add_socket(EventLoop& loop, FileDescriptor socket);
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    explicit Entry(FileDescriptor descriptor);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    FileDescriptor socket;
    int unsent_bytes = 0;  // The kernel had this much output when the timer started.
    bool is_finished = false;
    std::optional<Watcher> watcher;
    std::optional<Timer> timer;
  };

  std::list<Entry> entries_;
};

}  // namespace keelkv::io
