#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "server/executor/large_request.h"

namespace keelkv::server {

// A copy of a request's words that outlives the input buffer. Moving it keeps views valid. The
// words of a LargeRequest are shared instead of copied.
class OwnedArguments {
 public:
  template <typename Range>
  explicit OwnedArguments(const Range& words) {
    for (const std::string_view word : words) byte_count_ += word.size();
    if constexpr (std::is_same_v<Range, resp::Arguments>) {
      if (const LargeRequest* owner = LargeRequest::find_owner(words)) [[unlikely]] {
        shared_ = std::make_unique<SharedWords>(owner->shared_from_this(), words);
        return;
      }
    }
    bytes_ = std::make_unique_for_overwrite<char[]>(byte_count_);
    words_.reserve(std::size(words));
    char* destination = bytes_.get();
    for (const std::string_view word : words) {
      words_.emplace_back(destination, word.size());
      destination += word.copy(destination, word.size());
    }
  }

  resp::Arguments get() const { return shared_ ? shared_->words : resp::Arguments(words_); }

  std::size_t get_memory_bytes() const {
    return sizeof(*this) + byte_count_ + (words_.size() * sizeof(std::string_view));
  }

 private:
  struct SharedWords {
    std::shared_ptr<const LargeRequest> owner;
    resp::Arguments words;
  };

  std::size_t byte_count_ = 0;
  std::unique_ptr<char[]> bytes_;
  std::vector<std::string_view> words_;
  std::unique_ptr<SharedWords> shared_;
};

}  // namespace keelkv::server
