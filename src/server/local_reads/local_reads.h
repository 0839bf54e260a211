// Joins the parts of local reads that one shard copy has. Performs no I/O. Not thread-safe.
// See docs/contributors/local-reads.md.
#pragma once

#include <boost/intrusive/list.hpp>

#include "server/local_reads/local_reader.h"
#include "server/local_reads/offer_guard.h"

namespace keelkv::server {

class LocalReads {
 public:
  explicit LocalReads(PortExecutor& port);

  // --- For the port ---

  // Returns false if the copy refuses the stream, which `type` opens.
  bool accept_stream(Link& link, StreamNumber number, ItemType type);
  // The first precedes the destruction of the port's copy, and the second follows a new one.
  void handle_copy_loss();
  void handle_new_copy();
  void handle_state_change() { granter_.handle_state_change(); }
  // Call this as deferred work, and at get_next_deadline().
  void update(MonotonicTime now);
  MonotonicTime get_next_deadline() const { return next_deadline_; }

  // --- Parts ---

  PromiseGranter& get_granter() { return granter_; }
  PromiseHolder& get_holder() { return holder_; }
  OfferGuard& get_offer_guard() { return offer_guard_; }
  // Returns null while the port has no copy.
  log::MemberClocks* find_clocks() const;
  LocalReadStatistics& get_statistics() { return statistics_; }

  // Calls LocalReader::resolve_reads() until `reader` has no read left.
  void await_confirmation(LocalReader& reader);

 private:
  void handle_clock_reading();
  MonotonicTime resolve_reads(MonotonicTime now);

  PortExecutor& port_;
  LocalReadStatistics statistics_;
  PromiseGranter granter_{port_, statistics_};
  PromiseHolder holder_;
  OfferGuard offer_guard_{port_, holder_};
  boost::intrusive::list<LocalReader, boost::intrusive::constant_time_size<false>> waiting_readers_;
  MonotonicTime next_deadline_ = MonotonicTime::max();
};

}  // namespace keelkv::server
