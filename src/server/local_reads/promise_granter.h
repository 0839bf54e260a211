// The primary's side of local reads. Performs no I/O. Not thread-safe.
// See docs/contributors/local-reads.md.
#pragma once

#include <list>
#include <string>
#include <vector>

#include "server/forwarding/link.h"
#include "server/local_reads/marks.h"
#include "server/local_reads/statistics.h"
#include "shard/shard_context.h"

namespace keelkv::server {

class PortExecutor;

// Identifies one subscription of a copy. It is random, and never 0.
using HolderId = std::uint64_t;

// No client may learn of an offered record above `cleared_lsn` before this holder has its marks.
struct OfferCondition {
  HolderId holder_id = 0;
  Lsn cleared_lsn = 0;
  std::string node_name;
};

// Sends the marks of each record to the holders, makes promises to them, and limits the commit to
// the records that are cleared for all of them.
class PromiseGranter final : private shard::RecordObserver {
 public:
  PromiseGranter(PortExecutor& port, LocalReadStatistics& statistics);
  ~PromiseGranter() override;

  // Returns false unless the copy is a primary that may promise.
  bool accept_stream(Link& link, StreamNumber number);
  // Both end every subscription, the first only if its term has ended. After the second, which
  // precedes the copy's destruction, a copy with holders commits no further record.
  void handle_state_change();
  void handle_copy_loss();
  // Ends the promises that have expired, and removes the holders that have left. Returns when to
  // call it again.
  MonotonicTime update(MonotonicTime now);

  bool has_holders() const { return !holders_.empty(); }
  // Returns the conditions of an offer up to `lsn`. Each holder has one, even if it is met, because
  // the gateway announces its next requests to those holders.
  std::vector<OfferCondition> list_conditions(Lsn lsn) const;
  // Makes no further promise to that holder, if it exists.
  void dismiss_holder(HolderId holder_id);
  // Tells the holders that the stream with `fence_lsn`, from `gateway_node`, has had the turn of
  // its requests up to the announcement `number`. A request that executes later must order the
  // records.
  void finish_announcements(std::string_view gateway_node, Lsn fence_lsn, std::uint64_t number);
  // A request may have ordered the records so far, of any slots, before its own. No announcement
  // then replaces the acknowledgement of their marks.
  void order_records();

 private:
  class Holder;

  // shard::RecordObserver
  void handle_record(Lsn lsn, std::string_view record) override;

  void update_commit_limit();
  void remove_holders();

  PortExecutor& port_;
  LocalReadStatistics& statistics_;
  shard::TermId term_id_ = 0;  // All holders have subscribed in this term.
  Lsn ordering_lsn_ = 0;
  std::list<Holder> holders_;
  std::vector<Mark> marks_;  // This is a buffer that handle_record() reuses.
};

}  // namespace keelkv::server
