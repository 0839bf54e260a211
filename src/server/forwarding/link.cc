#include "server/forwarding/link.h"

#include <set>

#include "base/codec.h"
#include "base/logging.h"

namespace keelkv::server {
namespace {

// Returns the number of the item's stream.
inline StreamNumber read_item(ByteReader& reader, Item& item) {
  const StreamNumber number = reader.read_varint();
  item.type = static_cast<ItemType>(reader.read_varint());
  item.session_index = static_cast<SessionIndex>(reader.read_varint());
  item.sequence = reader.read_varint();
  item.value = reader.read_varint();
  item.payload = reader.read_string();
  return number;
}

}  // namespace

StreamNumber Link::open_stream(ShardId shard_id, const StreamRequest& request, Receiver& receiver) {
  const std::string payload = encode(std::pair(request.node_name, request.site));
  return open_stream({.type = ItemType::kOpenStream, .value = shard_id, .payload = payload},
                     receiver);
}

StreamNumber Link::open_endpoint_stream(ShardId shard_id, Receiver& receiver) {
  return open_stream({.type = ItemType::kOpenEndpointStream, .value = shard_id}, receiver);
}

StreamNumber Link::open_feed(ShardId shard_id, FeedTopic topic, Receiver& receiver) {
  return open_stream(
      {.type = ItemType::kOpenFeed, .sequence = std::to_underlying(topic), .value = shard_id},
      receiver);
}

StreamNumber Link::open_stream(const Item& item, Receiver& receiver) {
  const StreamNumber number = std::exchange(next_number_, next_number_ + 2);
  attach_receiver(number, receiver);
  send_item(number, item);
  return number;
}

bool Link::detach_receiver(StreamNumber number) {
  get_cache_entry(number) = {};
  return receivers_.erase(number) > 0;
}

void Link::close_stream(StreamNumber number) {
  detach_receiver(number);
  send_item(number, {.type = ItemType::kCloseStream});
}

void Link::send_deferrable_item(StreamNumber number, const Item& item) {
  if (output_.empty() && !has_urgent_item_) schedule_deferred_flush();
  append_item(number, item);
}

void Link::append_item(StreamNumber number, const Item& item, std::string_view prefix) {
  const std::size_t size = output_.size();
  const std::size_t payload_bytes = prefix.size() + item.payload.size();
  output_.resize_and_overwrite(size + (6 * kMaxVarintBytes) + payload_bytes,
                               [&](char* data, std::size_t /*capacity*/) {
                                 char* end = store_varint(data + size, number);
                                 end = store_varint(end, std::to_underlying(item.type));
                                 end = store_varint(end, item.session_index);
                                 end = store_varint(end, item.sequence);
                                 end = store_varint(end, item.value);
                                 end = store_varint(end, payload_bytes);
                                 return store_bytes(store_bytes(end, prefix), item.payload) - data;
                               });
}

void Link::set_queued_bytes(std::size_t byte_count) {
  queued_bytes_ = byte_count;
  if (byte_count > 0 || !std::exchange(needs_space_, false)) return;
  // The stream that is woken first can take all the room, so the streams take turns at that.
  auto first = receivers_.upper_bound(first_woken_number_);
  if (first == receivers_.end()) first = receivers_.begin();
  if (first != receivers_.end()) first_woken_number_ = first->first;
  const auto wake_stream = [](const auto& entry) { entry.second->handle_link_space(); };
  std::for_each(first, receivers_.end(), wake_stream);
  std::for_each(receivers_.begin(), first, wake_stream);
}

[[gnu::always_inline]] inline bool Link::dispatch_item(StreamNumber number, const Item& item) {
  CacheEntry& cache_entry = get_cache_entry(number);
  if (cache_entry.first != number) [[unlikely]] {
    const auto entry = receivers_.find(number);
    cache_entry = entry == receivers_.end() ? CacheEntry() : *entry;
  }
  // A stream that this end has closed may still have items in flight.
  return cache_entry.second != nullptr ? cache_entry.second->handle_item(item)
                                       : accept_stream(number, item);
}

Status Link::handle_frame(std::string_view frame) {
  for (ByteReader reader(frame); !reader.is_at_end();) {
    Item item;
    const StreamNumber number = read_item(reader, item);
    if (reader.has_failed() || !dispatch_item(number, item)) {
      return make_error(ErrorCode::kCorruption, "stream {} has an invalid item of type {}", number,
                        std::to_underlying(item.type));
    }
  }
  return {};
}

void Link::handle_local_frame(std::string_view frame) {
  for (ByteReader reader(frame); !reader.is_at_end();) {
    Item item;
    const StreamNumber number = read_item(reader, item);
    if (!dispatch_item(number, item)) [[unlikely]] {
      log_warning("closing local stream {}, which has an invalid item of type {}", number,
                  std::to_underlying(item.type));
      abort_stream(number);
    }
  }
}

void Link::cut_frames(std::string_view items, std::size_t max_frame_bytes,
                      absl::FunctionRef<void(std::string_view)> send_frame) {
  if (items.size() <= max_frame_bytes) [[likely]] {
    return send_frame(items);
  }
  std::set<StreamNumber> aborted_numbers;
  std::size_t frame_begin = 0;
  std::size_t frame_end = 0;
  for (ByteReader reader(items); !reader.is_at_end();) {
    Item item;
    const StreamNumber number = read_item(reader, item);
    const std::size_t item_end = items.size() - reader.get_remaining().size();
    if (item_end - frame_end > max_frame_bytes) {
      log_warning("closing stream {}, whose item of {} bytes exceeds the frame limit of {} bytes",
                  number, item_end - frame_end, max_frame_bytes);
      aborted_numbers.insert(number);
    }
    const bool is_dropped = aborted_numbers.contains(number);
    if (is_dropped || item_end - frame_begin > max_frame_bytes) {
      if (frame_end > frame_begin) send_frame(items.substr(frame_begin, frame_end - frame_begin));
      frame_begin = is_dropped ? item_end : frame_end;
    }
    frame_end = item_end;
  }
  if (frame_end > frame_begin) send_frame(items.substr(frame_begin));
  for (const StreamNumber number : aborted_numbers) abort_stream(number);
}

void Link::abort_stream(StreamNumber number) {
  const auto entry = receivers_.find(number);
  Receiver* const receiver = entry == receivers_.end() ? nullptr : entry->second;
  close_stream(number);
  if (receiver != nullptr) receiver->handle_link_close();
}

// Ignores an item that opens no stream.
bool Link::accept_stream(StreamNumber number, const Item& item) {
  StreamRequest request{.is_from_endpoint = item.type == ItemType::kOpenEndpointStream};
  if (item.type == ItemType::kOpenStream) {
    const auto names = decode<std::pair<std::string, std::string>>(item.payload);
    if (!names) return false;
    std::tie(request.node_name, request.site) = *names;
  } else if (item.type == ItemType::kOpenFeed) {
    if (item.sequence >= kFeedTopicCount) return false;
    request.feed_topic = static_cast<FeedTopic>(item.sequence);
  } else if (item.type == ItemType::kOpenPromiseStream ||
             item.type == ItemType::kOpenAcknowledgementStream) {
    request.local_read_type = item.type;
  } else if (!request.is_from_endpoint) {
    return true;
  }
  if (!acceptor_ || number % 2 == next_number_ % 2) return false;
  if (!acceptor_(*this, number, static_cast<ShardId>(item.value), request)) close_stream(number);
  return true;
}

// The end of one stream can close others of this link.
void Link::close_streams() {
  has_urgent_item_ = needs_space_ = true;  // This prevents the calls of a subclass.
  for (const auto& [number, receiver] : auto(receivers_)) {
    if (detach_receiver(number)) receiver->handle_link_close();
  }
  output_.clear();
  queued_bytes_ = 0;
  needs_space_ = has_urgent_item_ = false;
}

}  // namespace keelkv::server
