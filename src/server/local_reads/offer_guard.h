// A gateway's side of local reads. Performs no I/O. Not thread-safe.
// See docs/contributors/local-reads.md.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "server/endpoint/stream_protocol.h"
#include "server/local_reads/promise_holder.h"

namespace keelkv::server {

// Tells a gateway how much of an offer its clients may learn of. The holders acknowledge their
// marks directly to it, which is half a round trip sooner than the primary could report them. The
// gateway also announces the slot of each request to them, which saves another half.
class OfferGuard {
 public:
  OfferGuard(PortExecutor& port, const PromiseHolder& local_holder);
  ~OfferGuard();

  // These belong to the gateway's latest offer.
  void set_conditions(std::vector<OfferCondition> conditions);
  // Returns the LSN up to which they are all met.
  Lsn get_cleared_lsn() const;
  // The gateway has had to wait for the commit of an offer that its member had acknowledged.
  // Returns a holder that keeps causing that, or 0.
  HolderId record_late_acknowledgement(Lsn commit_lsn);
  void close_streams();

  // Follows the forwarding of a request that is no single read, on the relay `relay_index`.
  void announce_request(SessionIndex relay_index, RequestTag tag, Slot slot);
  // Call this when requests have passed unannounced, because their tags can equal earlier ones.
  void forget_announced_requests() { announced_requests_.clear(); }
  // See ItemType::kOrderingLsn.
  void set_ordering_lsn(Lsn lsn) { ordering_lsn_ = lsn; }
  // Returns whether no holder can miss the request's record, which is at `lsn`.
  bool is_write_covered(SessionIndex relay_index, RequestTag tag, Lsn lsn) const;

 private:
  class RemoteHolder;

  Lsn get_cleared_lsn(const OfferCondition& condition) const;
  // Returns null for this copy's own condition.
  RemoteHolder* find_remote_holder(const OfferCondition& condition) const;

  PortExecutor& port_;
  const PromiseHolder& local_holder_;
  std::vector<OfferCondition> conditions_;
  std::map<std::string, std::unique_ptr<RemoteHolder>> remote_holders_;  // The keys name the nodes.
  // These are the latest announced requests, of which the last has the number
  // `announcement_count_`.
  std::deque<std::pair<SessionIndex, RequestTag>> announced_requests_;
  std::uint64_t announcement_count_ = 0;
  Lsn ordering_lsn_ = 0;
};

}  // namespace keelkv::server
