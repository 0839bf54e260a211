// Moves a client port to another worker, with its connections and its shard copy.
//
// The port stops executing, sends its held replies and takes its sockets out of the event loop. A
// primary then hands over to its own node. The target continues from the same database with a new
// log session, so the log treats the move like any planned handover. Requests wait meanwhile.
#pragma once

#include <cstdint>
#include <future>

namespace keelkv::server {

class ClientPort;
class Worker;

// Returns whether a move would lose no message and interrupt no long-running work.
bool is_movable(const ClientPort& port);

// Thread-safe. The result is ready once the port serves again: on `target`, or on `source` if it
// did not become idle in time. Preconditions: `source` owns the port, and no other move is in
// progress.
std::future<void> move_port(Worker& source, std::uint16_t port_index, Worker& target);

}  // namespace keelkv::server
