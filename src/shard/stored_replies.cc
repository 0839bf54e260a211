#include "shard/stored_replies.h"

#include <algorithm>

#include "store/types/memory.h"

namespace keelkv::shard {

void StoredReplies::prefetch_ends() const {
  store::prefetch_bytes(bytes_.data(), 2 * store::kCacheLineBytes);
  store::prefetch_bytes(bytes_.data() + bytes_.size(), 2 * store::kCacheLineBytes);
}

void StoredReplies::remove_oldest(Stamp end_stamp) {
  std::size_t byte_count = 0;
  while (byte_count < bytes_.size()) {
    const auto header = load_unaligned<ReplyHeader>(bytes_.data() + byte_count);
    if (header.stamp >= end_stamp) break;
    byte_count += sizeof(header) + header.reply_bytes;
    large_bytes_ -= get_large_reply_bytes(header.reply_bytes);
  }
  bytes_.remove_prefix(byte_count);
  removed_bytes_ += byte_count;
  if (index_ && bytes_.empty()) [[unlikely]] {
    drop_index();
  }
}

void StoredReplies::remove_if(absl::FunctionRef<bool(const ReplyHeader&)> predicate) {
  StoredReplies remaining;
  visit_replies([&](const ReplyHeader& header, std::string_view reply) {
    if (!predicate(header)) remaining.add_reply(header, reply);
  });
  *this = std::move(remaining);
  bytes_.free_if_empty();
}

void StoredReplies::visit_replies(
    absl::FunctionRef<void(const ReplyHeader&, std::string_view)> visit) const {
  for (std::size_t offset = 0; offset < bytes_.size();) {
    const auto header = load_unaligned<ReplyHeader>(bytes_.data() + offset);
    offset += sizeof(header);
    visit(header, {bytes_.data() + offset, header.reply_bytes});
    offset += header.reply_bytes;
  }
}

StoredReplies::Match StoredReplies::find_request(const RequestIdentity& request) const {
  if (!index_) {
    index_.emplace();
    visit_replies([this](const ReplyHeader& header, std::string_view reply) {
      const std::size_t offset = reply.data() - sizeof(header) - bytes_.data();
      index_->push_back({header.client_id, header.stamp, removed_bytes_ + offset});
    });
    std::ranges::sort(*index_);
  }
  for (auto entry = std::ranges::lower_bound(*index_, IndexEntry{request.client_id, request.stamp});
       entry != index_->end() && entry->client_id == request.client_id; ++entry) {
    if (entry->offset < removed_bytes_) continue;
    const char* const address = bytes_.data() + (entry->offset - removed_bytes_);
    const auto header = load_unaligned<ReplyHeader>(address);
    if (!header.is_ordered_with(request)) continue;
    if (header.stamp == request.stamp)
      return {header, {address + sizeof(header), header.reply_bytes}};
    if (!header.is_carried) return {.precedes_write = true};
  }
  return {};
}

}  // namespace keelkv::shard
