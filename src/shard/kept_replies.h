#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "shard/origin_receipt.h"

namespace keelkv::shard {

bool is_acknowledged(const Acknowledgement& acknowledgement, Stamp stamp);

// Holds a path's unacknowledged replies to requests without a record. A resend of such a request
// cannot execute after a later write of its client and slot, so that write's receipt carries them.
class KeptReplies {
 public:
  // A receipt carries at most this much, which includes the headers.
  static constexpr std::size_t kMaxCarriedBytes = 64 * kKiB;

  void keep_reply(const RequestIdentity& request, std::string_view reply, std::uint8_t outcome);
  void drop_acknowledged(const Acknowledgement& acknowledgement);

  // Returns whether all replies that the receipt of `request` needs are here, within `max_bytes`.
  // The reply of a slot outside `served_slots` would not reach that slot's next owner.
  bool can_carry(const RequestIdentity& request, const Acknowledgement& acknowledgement,
                 std::size_t max_bytes, const SlotSet& served_slots);
  // Appends those that are here in the format of a receipt, and advances `last_stamp`.
  void carry_replies(const RequestIdentity& request, const Acknowledgement& acknowledgement,
                     Stamp& last_stamp, std::string& output);

  std::size_t get_memory_bytes() const;

 private:
  // Entries are numbered from 1 in the order of keep_reply().
  using Sequence = std::uint64_t;

  // A bucket's chain has the entries of one client and slot, or all those of one client.
  enum ChainKind : std::uint8_t { kSlotChain, kClientChain };

  struct Chains {
    // Each chain descends, and ends below `first_sequence_`, so a removal need not unlink anything.
    std::vector<Sequence> buckets;
    Sequence first_unlinked_sequence = 0;
  };

  struct Entry {
    ReplyHeader header;  // Its `is_carried` says whether a receipt has the reply already.
    // No earlier reply of its client, for any slot, has yet to be carried.
    bool ends_client_chain = false;
    std::array<Sequence, 2> previous_in_bucket{};  // The index is a ChainKind.
    std::uint64_t offset = 0;  // This counts from the first byte that was ever kept.
  };

  Entry& get_entry(Sequence sequence) { return entries_[sequence - first_sequence_]; }
  Sequence get_end_sequence() const { return first_sequence_ + entries_.size(); }
  // A client's requests that span slots share one chain.
  Sequence& get_bucket(ChainKind kind, ClientId client_id, Slot slot, bool spans_slots);
  // Only a pipelined write needs the chains, so they are extended just before it.
  void link_new_entries(ChainKind kind);
  void remove_oldest(std::size_t entry_count);
  void evict_oldest();
  // Fills `selection_` with the entries that the receipt of `request` needs, the newest first.
  void select_entries(const RequestIdentity& request, const Acknowledgement& acknowledgement);

  FifoBuffer<std::vector<Entry>> entries_;
  FifoBuffer<std::string> bytes_;
  Sequence first_sequence_ = 1;
  std::uint64_t first_offset_ = 0;
  std::array<Chains, 2> chains_;  // The index is a ChainKind.
  // This has the highest stamp of each client's replies that were dropped before they were
  // acknowledged or carried.
  absl::flat_hash_map<ClientId, Stamp> evicted_stamps_;
  std::vector<Entry*> selection_;
  Entry* newest_client_entry_ = nullptr;  // select_entries() has begun a kClientChain with this.
};

}  // namespace keelkv::shard
