#include "server/local_reads/local_reads.h"

#include "server/executor/port_executor.h"

namespace keelkv::server {

LocalReads::LocalReads(PortExecutor& port)
    : port_(port), holder_(port, [&port] { port.get_gateway().handle_member_acknowledgement(); }) {}

log::MemberClocks* LocalReads::find_clocks() const {
  shard::Shard* const shard = port_.find_shard();
  return shard == nullptr ? nullptr : shard->get_log_session().find_member_clocks();
}

bool LocalReads::accept_stream(Link& link, StreamNumber number, ItemType type) {
  if (type == ItemType::kOpenPromiseStream) return granter_.accept_stream(link, number);
  holder_.accept_acknowledgement_stream(link, number);
  return true;
}

void LocalReads::handle_copy_loss() {
  granter_.handle_copy_loss();
  holder_.handle_copy_loss();
  offer_guard_.close_streams();
  if (log::MemberClocks* clocks = find_clocks()) clocks->set_callback(nullptr);
}

void LocalReads::handle_new_copy() {
  if (log::MemberClocks* clocks = find_clocks())
    clocks->set_callback([this] { handle_clock_reading(); });
}

void LocalReads::update(MonotonicTime now) {
  next_deadline_ = std::min({granter_.update(now), holder_.update(now), resolve_reads(now)});
}

// The read needs no deadline yet, because update() runs at the holder's next request for a promise.
void LocalReads::await_confirmation(LocalReader& reader) {
  if (!reader.is_linked()) waiting_readers_.push_back(reader);
  find_clocks()->request_confirmer_reading();
}

void LocalReads::handle_clock_reading() {
  if (granter_.has_holders()) port_.schedule_deferred_work();
  holder_.handle_clock_reading();
  if (!waiting_readers_.empty()) resolve_reads(port_.read_clock());
}

MonotonicTime LocalReads::resolve_reads(MonotonicTime now) {
  MonotonicTime deadline = MonotonicTime::max();
  for (auto iterator = waiting_readers_.begin(); iterator != waiting_readers_.end();) {
    LocalReader& reader = *iterator++;
    const MonotonicTime reader_deadline = reader.resolve_reads(now);
    if (reader_deadline == MonotonicTime::max()) reader.unlink();
    deadline = std::min(deadline, reader_deadline);
  }
  return deadline;
}

}  // namespace keelkv::server
