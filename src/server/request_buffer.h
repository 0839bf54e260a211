#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer_retention.h"
#include "base/types.h"
#include "resp/request_parser.h"
#include "server/executor/large_request.h"
#include "store/types/memory.h"

namespace keelkv::server {

// Represents the input of one connection. Requests are parsed ahead of their execution, so that
// their keys can be prefetched; those that are not consumed are parsed again after rewind().
class RequestBuffer {
 public:
  // Precondition: no parsed request is outstanding.
  void append(std::string_view bytes) {
    bytes_.append(bytes);
    total_bytes_ += bytes.size();
  }

  // Works like append() without a copy. Precondition: get_size() is 0.
  void adopt(std::string bytes) {
    total_bytes_ += bytes.size();
    bytes_ = std::move(bytes);
    consumed_bytes_ = parsed_bytes_ = marked_bytes_ = 0;
  }

  std::size_t get_size() const { return bytes_.size() - consumed_bytes_; }
  std::uint64_t get_total_bytes() const { return total_bytes_; }
  bool has_parsed_request() const { return parsed_bytes_ > consumed_bytes_; }
  bool has_unparsed_bytes() const { return parsed_bytes_ < bytes_.size(); }
  const std::string& get_error() const { return parser_.get_error(); }

  void set_limits(const resp::RequestLimits& limits) {
    limits_ = limits;
    limits_.max_split_bytes = LargeRequest::kMinBytes;
    parser_.set_limits(limits_);
  }

  // Input that has waited for its turn has left the cache.
  void prefetch() const {
    store::prefetch_bytes(bytes_.data() + parsed_bytes_,
                          std::min(bytes_.size() - parsed_bytes_, kMaxPrefetchedBytes));
  }

  // The words appended to `arguments` are valid until rewind().
  resp::ParseResult parse_next(std::vector<std::string_view>& arguments) {
    const resp::ParseResult result =
        parser_.parse(std::string_view(bytes_).substr(parsed_bytes_), arguments);
    if (result.status == resp::ParseStatus::kComplete) parsed_bytes_ += result.byte_count;
    return result;
  }

  // Returns whether parse_next() has stopped at a complete request because of its size.
  bool has_large_request() const { return parser_.get_deferred_bytes() > 0; }
  // Replaces that request with an empty one. Precondition: no parsed request is outstanding.
  std::shared_ptr<LargeRequest> take_large_request(MemoryBudget* budget) {
    const std::size_t end = consumed_bytes_ + parser_.get_deferred_bytes();
    std::string buffer = std::exchange(bytes_, "*0\r\n" + bytes_.substr(end));
    buffer.resize(end);
    parser_ = resp::RequestParser(limits_);
    parsed_bytes_ = marked_bytes_ = 0;
    return std::make_shared<LargeRequest>(std::move(buffer), std::exchange(consumed_bytes_, 0),
                                          budget);
  }

  // Returns the oldest parsed request, whose size is `byte_count`.
  std::string_view peek(std::size_t byte_count) const {
    return {bytes_.data() + consumed_bytes_, byte_count};
  }

  // Drops the oldest parsed request, whose size is `byte_count`.
  void consume(std::size_t byte_count) {
    consumed_bytes_ += byte_count;
    marked_bytes_ -= std::min(marked_bytes_, byte_count);
  }

  // Marks the bytes that have arrived so far, until they are consumed.
  // The mark also covers the next `further_bytes`, unless the buffer becomes empty before they
  // arrive.
  void mark_bytes(std::size_t further_bytes = 0) { marked_bytes_ = get_size() + further_bytes; }
  // Returns whether the oldest request, whose size is `byte_count`, is marked as a whole.
  bool is_marked(std::size_t byte_count) const { return marked_bytes_ >= byte_count; }

  void free_if_empty() {
    if (bytes_.empty()) bytes_.shrink_to_fit();
  }

  void rewind() {
    parser_.release_inline_arguments();
    if (parsed_bytes_ != consumed_bytes_) parser_ = resp::RequestParser(limits_);
    if (consumed_bytes_ >= get_size()) {
      bytes_.erase(0, consumed_bytes_);
      consumed_bytes_ = 0;
      if (bytes_.empty()) marked_bytes_ = 0;
      if (bytes_.capacity() > get_retained_buffer_bytes() + (4 * bytes_.size()))
        bytes_.shrink_to_fit();
    }
    parsed_bytes_ = consumed_bytes_;
  }

 private:
  static constexpr std::size_t kMaxPrefetchedBytes = 10 * kKiB;

  std::string bytes_;
  std::uint64_t total_bytes_ = 0;  // This counts every appended byte.
  std::size_t consumed_bytes_ = 0;
  std::size_t parsed_bytes_ = 0;
  std::size_t marked_bytes_ = 0;
  resp::RequestParser parser_;
  resp::RequestLimits limits_;
};

}  // namespace keelkv::server
