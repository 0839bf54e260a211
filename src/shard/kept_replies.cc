#include "shard/kept_replies.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/threshold.h"
#include "store/types/memory.h"

namespace keelkv::shard {
namespace {

constexpr Threshold kMaxKeptBytes{"kept_reply_bytes", 1 * kMiB, 64, 4 * kKiB};
// Beyond this, a lost reply that precedes a write is refused in a resend, which is still safe.
constexpr std::size_t kMaxEvictedClientCount = 64 * kKiB;
constexpr std::size_t kMinBucketCount = 16;
constexpr std::size_t kTypicalReplyBytes = 320;

}  // namespace

bool is_acknowledged(const Acknowledgement& acknowledgement, Stamp stamp) {
  const auto& ranges = acknowledgement.pending_ranges;
  const auto range = std::ranges::upper_bound(ranges, stamp, {}, &std::pair<Stamp, Stamp>::second);
  return stamp < acknowledgement.end_stamp && (range == ranges.end() || stamp < range->first) &&
         !std::ranges::binary_search(acknowledgement.pending_stamps, stamp);
}

void KeptReplies::keep_reply(const RequestIdentity& request, std::string_view reply,
                             std::uint8_t outcome) {
  if (reply.size() > kMaxCarriedBytes) [[unlikely]] {
    reply = {};
  }
  Entry& entry = entries_.get_tail().emplace_back();
  entry.header = make_reply_header(request, reply);
  entry.header.outcome = outcome;
  entry.offset = first_offset_ + bytes_.size();
  bytes_.get_tail().append(reply);
  // The path's next reply follows those of many other paths.
  store::prefetch_bytes(entries_.data() + entries_.size(), 2 * sizeof(Entry));
  store::prefetch_bytes(bytes_.data() + bytes_.size(), kTypicalReplyBytes);
  while (bytes_.size() + (entries_.size() * sizeof(Entry)) > kMaxKeptBytes.get()) [[unlikely]] {
    evict_oldest();
  }
}

KeptReplies::Sequence& KeptReplies::get_bucket(ChainKind kind, ClientId client_id, Slot slot,
                                               bool spans_slots) {
  constexpr std::uint64_t kGoldenRatio = 0x9E37'79B9'7F4A'7C15;
  const std::uint64_t hash =
      ((client_id * kSlotCount) + (spans_slots || kind == kClientChain ? 0 : slot)) * kGoldenRatio;
  std::vector<Sequence>& buckets = chains_[kind].buckets;
  return buckets[hash >> std::countl_zero(buckets.size() - 1)];
}

void KeptReplies::link_new_entries(ChainKind kind) {
  Chains& chains = chains_[kind];
  if (entries_.size() > chains.buckets.size()) [[unlikely]] {
    chains.buckets.assign(std::max(kMinBucketCount, std::bit_ceil(entries_.size())), 0);
    chains.first_unlinked_sequence = 0;
  }
  for (Sequence sequence = std::max(chains.first_unlinked_sequence, first_sequence_);
       sequence < get_end_sequence(); ++sequence) {
    Entry& entry = get_entry(sequence);
    entry.previous_in_bucket[kind] = std::exchange(
        get_bucket(kind, entry.header.client_id, entry.header.slot, entry.header.spans_slots),
        sequence);
  }
  chains.first_unlinked_sequence = get_end_sequence();
}

void KeptReplies::remove_oldest(std::size_t entry_count) {
  const std::size_t byte_count =
      entry_count == entries_.size() ? bytes_.size() : entries_[entry_count].offset - first_offset_;
  entries_.remove_prefix(entry_count);
  bytes_.remove_prefix(byte_count);
  first_sequence_ += entry_count;
  first_offset_ += byte_count;
}

void KeptReplies::evict_oldest() {
  if (const ReplyHeader& header = entries_[0].header;
      !header.is_carried && evicted_stamps_.size() < kMaxEvictedClientCount) {
    Stamp& stamp = evicted_stamps_[header.client_id];
    stamp = std::max(stamp, header.stamp);
  }
  remove_oldest(1);
}

void KeptReplies::drop_acknowledged(const Acknowledgement& acknowledgement) {
  std::size_t entry_count = 0;
  while (entry_count < entries_.size() &&
         is_acknowledged(acknowledgement, entries_[entry_count].header.stamp)) {
    ++entry_count;
  }
  if (entry_count > 0) remove_oldest(entry_count);
  if (evicted_stamps_.empty()) [[likely]] {
    return;
  }
  absl::erase_if(evicted_stamps_, [&](const auto& client) {
    return is_acknowledged(acknowledgement, client.second);
  });
}

void KeptReplies::select_entries(const RequestIdentity& request,
                                 const Acknowledgement& acknowledgement) {
  selection_.clear();
  newest_client_entry_ = nullptr;
  if (entries_.empty()) return;
  const ChainKind kind = request.follows_all_slots ? kClientChain : kSlotChain;
  link_new_entries(kind);
  Sequence sequence = get_bucket(kind, request.client_id, request.slot, request.spans_slots);
  while (sequence >= first_sequence_) {
    Entry& entry = get_entry(sequence);
    sequence = entry.previous_in_bucket[kind];
    const ReplyHeader& header = entry.header;
    const bool is_ordered = kind == kClientChain ? header.client_id == request.client_id
                                                 : header.is_ordered_with(request);
    if (!is_ordered || header.stamp >= request.stamp) continue;
    // The earlier entries of a chain are then acknowledged or carried too.
    if (header.stamp < request.client_end_stamp ||
        (kind == kClientChain ? entry.ends_client_chain : header.is_carried)) {
      return;
    }
    if (kind == kClientChain && newest_client_entry_ == nullptr) newest_client_entry_ = &entry;
    if (!header.is_carried && !is_acknowledged(acknowledgement, header.stamp))
      selection_.push_back(&entry);
  }
}

bool KeptReplies::can_carry(const RequestIdentity& request, const Acknowledgement& acknowledgement,
                            std::size_t max_bytes, const SlotSet& served_slots) {
  if (const auto evicted = evicted_stamps_.find(request.client_id);
      evicted != evicted_stamps_.end() && evicted->second >= request.client_end_stamp &&
      evicted->second < request.stamp && !is_acknowledged(acknowledgement, evicted->second)) {
    return false;
  }
  select_entries(request, acknowledgement);
  std::size_t byte_count = 0;
  for (const Entry* entry : selection_) {
    if (entry->header.reply_bytes == 0) return false;
    if (entry->header.slot != request.slot && !served_slots[entry->header.slot]) return false;
    byte_count += kMaxEncodedReplyHeaderBytes + entry->header.reply_bytes;
  }
  return byte_count <= max_bytes;
}

void KeptReplies::carry_replies(const RequestIdentity& request,
                                const Acknowledgement& acknowledgement, Stamp& last_stamp,
                                std::string& output) {
  select_entries(request, acknowledgement);
  if (newest_client_entry_ != nullptr) newest_client_entry_->ends_client_chain = true;
  const std::size_t max_size = output.size() + kMaxCarriedBytes;
  for (Entry* const entry : selection_ | std::views::reverse) {
    ReplyHeader& header = entry->header;
    if (header.reply_bytes == 0 ||
        output.size() + kMaxEncodedReplyHeaderBytes + header.reply_bytes > max_size) {
      continue;
    }
    header.is_carried = true;
    char buffer[kMaxEncodedReplyHeaderBytes];
    output.append(buffer, store_reply_header(buffer, header, last_stamp) - buffer)
        .append(bytes_.data() + (entry->offset - first_offset_), header.reply_bytes);
  }
}

std::size_t KeptReplies::get_memory_bytes() const {
  return bytes_.size() + (entries_.size() * sizeof(Entry)) +
         ((chains_[kSlotChain].buckets.size() + chains_[kClientChain].buckets.size()) *
          sizeof(Sequence)) +
         (evicted_stamps_.capacity() * (sizeof(ClientId) + sizeof(Stamp)));
}

}  // namespace keelkv::shard
