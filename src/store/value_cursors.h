#pragma once

#include <list>
#include <memory>
#include <string>

#include "base/result.h"
#include "store/snapshot/value_capture.h"
#include "store/value_page.h"

namespace keelkv::store {

// Frozen views of values that clients are reading page by page, because one reply cannot hold them.
class ValueCursors {
 public:
  static constexpr std::size_t kMaxCursorCount = 8;
  static constexpr Duration kIdleTimeout = 20s;

  explicit ValueCursors(Allocator& allocator) : allocator_(allocator) {}

  // Freezes the key of `entry` and returns its first page. Only a client that has received a page
  // may read the next one, so `random` must be unpredictable. The pages omit the hash fields with a
  // deadline before `hidden_before_ms`.
  Result<ValuePage> open_cursor(const KeyLocation& location, const Entry& entry,
                                UnixMilliseconds hidden_before_ms, std::uint64_t random);
  Result<ValuePage> read_next_page(std::string_view name, std::uint64_t cursor);

  void close_idle_cursors(MonotonicTime now);
  // Returns the memory that the Allocator counts for the views, although they only share it.
  std::size_t get_shared_bytes() const;

 private:
  struct Cursor {
    static constexpr std::size_t kPageBytes = 256 * kKiB;

    std::string name;
    UnixMilliseconds hidden_before_ms = 0;
    std::uint64_t next_cursor = 0;
    // close_idle_cursors() sets this, and each read clears it.
    std::optional<MonotonicTime> idle_since;
    SectionQueue pages;
    SectionBuilder output{0, kPageBytes, pages};
    std::unique_ptr<ValueCapture> capture;
  };

  ValuePage take_page(std::list<Cursor>::iterator cursor);

  Allocator& allocator_;
  std::list<Cursor> cursors_;
};

}  // namespace keelkv::store
