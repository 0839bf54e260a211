#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "resp/request_parser.h"
#include "store/types/memory.h"

namespace keelkv::server {

// The input of one connection. Requests are parsed ahead of their execution, so that their keys can
// be prefetched; those that are not consumed are parsed again after rewind().
class RequestBuffer {
 public:
  // Precondition: no parsed request is outstanding.
  void append(std::string_view bytes) { bytes_.append(bytes); }

  std::size_t get_size() const { return bytes_.size() - consumed_bytes_; }
  bool has_unparsed_bytes() const { return parsed_bytes_ < bytes_.size(); }
  const std::string& get_error() const { return parser_.get_error(); }

  void set_limits(const resp::RequestLimits& limits) {
    limits_ = limits;
    parser_.set_limits(limits);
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
  void mark_bytes() { marked_bytes_ = get_size(); }
  // Returns whether the oldest request, whose size is `byte_count`, is marked as a whole.
  bool is_marked(std::size_t byte_count) const { return marked_bytes_ >= byte_count; }

  void rewind() {
    parser_.release_inline_arguments();
    if (parsed_bytes_ != consumed_bytes_) parser_ = resp::RequestParser(limits_);
    if (consumed_bytes_ >= get_size()) {
      bytes_.erase(0, consumed_bytes_);
      consumed_bytes_ = 0;
      if (bytes_.capacity() > kMaxRetainedBytes + (4 * bytes_.size())) bytes_.shrink_to_fit();
    }
    parsed_bytes_ = consumed_bytes_;
  }

 private:
  static constexpr std::size_t kMaxRetainedBytes = 32 * kKiB;
  static constexpr std::size_t kMaxPrefetchedBytes = 10 * kKiB;

  std::string bytes_;
  std::size_t consumed_bytes_ = 0;
  std::size_t parsed_bytes_ = 0;
  std::size_t marked_bytes_ = 0;
  resp::RequestParser parser_;
  resp::RequestLimits limits_;
};

}  // namespace keelkv::server
