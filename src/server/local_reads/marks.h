// A *mark* tells a replica what a record changes, before that replica has the record. See
// docs/contributors/local-reads.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "base/types.h"

namespace keelkv::server {

// This is the hash of a key, or kShardMark. A collision only forwards a read.
using Mark = std::uint32_t;

inline constexpr Mark kShardMark = kSlotCount;

// The result is the same on every node.
Mark compute_key_mark(std::string_view key);

// Replaces the contents of `marks`. A change of the expiry watermark has no mark.
void compute_record_marks(std::string_view record, std::vector<Mark>& marks);

// Holds the marks whose records a replica has yet to apply.
class MarkTable {
 public:
  std::size_t get_size() const { return marks_.size(); }
  bool contains(Mark mark) const { return lsns_.contains(mark); }

  // Precondition: `lsn` is not below that of an earlier call.
  void add_mark(Mark mark, Lsn lsn);
  // Removes the marks up to `lsn`, and returns the highest of their LSNs or 0.
  Lsn remove_marks(Lsn lsn);

 private:
  std::deque<std::pair<Mark, Lsn>> marks_;
  absl::flat_hash_map<Mark, Lsn> lsns_;  // Each value is the highest in `marks_`.
};

}  // namespace keelkv::server
