#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/fifo_buffer.h"
#include "base/types.h"
#include "shard/origin_receipt.h"
#include "shard/receipt.h"

namespace keelkv::shard {

constexpr std::size_t get_large_reply_bytes(std::size_t reply_bytes) {
  return reply_bytes > kMaxOrdinaryReplyBytes ? reply_bytes : 0;
}

// Holds the unacknowledged replies of one origin, in the order of the log. Only a resend searches
// them, so they have no index until then.
class StoredReplies {
 public:
  struct Match {
    std::optional<ReplyHeader> header;  // This is set if the request has a stored reply.
    std::string_view reply;
    bool precedes_write = false;  // A later request that is ordered with it has a record.
  };

  std::size_t get_size_bytes() const { return bytes_.size(); }
  // Returns the part of that size which is in replies above kMaxOrdinaryReplyBytes.
  std::size_t get_large_bytes() const { return large_bytes_; }

  void add_reply(const ReplyHeader& header, std::string_view reply) {
    bytes_.get_tail().append(reinterpret_cast<const char*>(&header), sizeof(header)).append(reply);
    large_bytes_ += get_large_reply_bytes(reply.size());
  }
  // Prefetches what the next add_reply() and remove_oldest() access.
  void prefetch_ends() const;
  // Stops at the first reply that is not below `end_stamp`, so a few lower ones may remain.
  void remove_oldest(Stamp end_stamp);
  void remove_if(absl::FunctionRef<bool(const ReplyHeader&)> predicate);
  void visit_replies(absl::FunctionRef<void(const ReplyHeader&, std::string_view)> visit) const;

  // Ignores the replies that were added since the first call after drop_index() or remove_if().
  Match find_request(const RequestIdentity& request) const;
  void drop_index() { index_.reset(); }

 private:
  struct IndexEntry {
    ClientId client_id = 0;
    Stamp stamp = 0;
    std::uint64_t offset = 0;  // This counts from the first byte that was ever added.

    auto operator<=>(const IndexEntry&) const = default;
  };

  FifoBuffer<std::string> bytes_;  // Each reply follows its header.
  std::uint64_t removed_bytes_ = 0;
  std::size_t large_bytes_ = 0;
  mutable std::optional<std::vector<IndexEntry>> index_;
};

}  // namespace keelkv::shard
