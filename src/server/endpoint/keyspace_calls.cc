#include "server/endpoint/keyspace_calls.h"

#include <absl/hash/hash.h>

#include "commands/argument_parsing.h"
#include "commands/scan.h"
#include "commands/slot_statistics.h"
#include "server/endpoint/reply_merging.h"
#include "store/keyspace_reader.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using resp::Reply;

// A page may cost a round trip between sites. See journal/cluster-commands.md.
constexpr std::size_t kDefaultScanCount = 250;
// The pages that a SCAN requests in advance have at most this many keys together.
constexpr std::size_t kMaxAdvanceKeyCount = 256 * 1024;
constexpr std::size_t kMaxAdvancePageCount = 128;

// Removes the first token of `bytes`.
resp::ReplyToken take_token(std::string_view& bytes) {
  resp::ReplyToken token;
  bytes.remove_prefix(resp::parse_reply_token(bytes, token).byte_count);
  return token;
}

// Concatenates arrays without decoding their elements.
struct KeyList {
  void append(ClusterCall& call, std::string_view array) {
    key_count += take_token(array).element_count;
    call.reserve_reply_bytes(array.size());
    bytes += array;
  }

  std::string bytes;
  std::size_t key_count = 0;
};

SlotRange get_pattern_range(std::optional<std::string_view> pattern) {
  const std::optional<Slot> slot = pattern ? commands::find_pattern_slot(*pattern) : std::nullopt;
  return slot ? SlotRange{*slot, *slot} : kAllSlots;
}

// Covers all slots, and replies with the result of `merge`.
void merge_all_shards(const SharedCall& call, std::function<Reply(ReplyParts)> merge) {
  const auto parts = std::make_shared<ReplyParts>();
  call->cover_slots(
      {.command = OwnedArguments(call->get_arguments()),
       .handle_part =
           [parts](const ShardPart& part) { parts->push_back(decode_reply(part.reply)); },
       .finish =
           [call, parts, merge = std::move(merge)](const Coverage& coverage) {
             if (coverage.failure) return call->finish_with_failure(*coverage.failure);
             call->finish_with_writer([&](resp::ReplyWriter& writer) {
               write_decoded_reply(merge(std::move(*parts)), writer);
             });
           }});
}

// Fills one page of SCAN from consecutive ranges of slots. Where keys are sparse, each round asks
// for as many ranges as it expects to need.
class ScanRun : public std::enable_shared_from_this<ScanRun> {
 public:
  explicit ScanRun(SharedCall call)
      : call_(std::move(call)), cursor_(commands::parse_scan_cursor(call_->get_arguments()[1])) {
    const commands::ScanOptions options = commands::parse_scan_options(
        call_->get_arguments().subspan(2), store::ValueType::kNone, {.count = kDefaultScanCount});
    if (cursor_ >> (store::kScanCursorBits + 1) != 0) commands::throw_error("ERR invalid cursor");
    count_ = options.count;
    range_ = get_pattern_range(options.pattern);
    if (get_slot() < range_.first) cursor_ = store::get_first_cursor(range_.first);
    is_complete_ = get_slot() > range_.last;
  }

  void advance() {
    if (failure_) return call_->finish_with_failure(*failure_);
    if (!is_complete_ && used_count_ < count_) return start_round();
    call_->finish_with_writer([this](resp::ReplyWriter& writer) {
      writer.write_raw(keys_.bytes);
      commands::insert_scan_header(writer, 0, is_complete_ ? 0 : cursor_, keys_.key_count);
    });
  }

 private:
  struct Page {
    Slot first_slot = 0;
    ShardPart part = {};
    std::string reply = {};
  };

  // The bit above the store's cursor stands for the hash seed.
  Slot get_slot() const { return store::get_cursor_slot(cursor_) % kSlotCount; }

  std::size_t choose_page_count() const {
    const std::size_t missing_count = count_ - used_count_;
    // Each page may then be twice as large as the average so far.
    const std::size_t expected_count = std::min(missing_count, kMaxAdvanceKeyCount / 2);
    return std::min((expected_count * finished_range_count_ / (used_count_ + 1)) + 1,
                    kMaxAdvancePageCount);
  }

  void start_round() {
    const std::vector<std::uint16_t>& owners = call_->get_topology().shard_index_by_slot;
    const std::size_t page_count = choose_page_count();
    const std::string count =
        fmt::to_string(std::min(count_ - used_count_, kMaxAdvanceKeyCount / page_count));
    const std::string cursor = fmt::to_string(cursor_);
    std::vector<std::string_view> command(call_->get_arguments().begin(),
                                          call_->get_arguments().end());
    command[1] = cursor;
    command.insert(command.end(), {"COUNT", count});
    pages_.clear();
    for (Slot first = get_slot(), last = first; first <= range_.last && pages_.size() < page_count;
         first = ++last) {
      while (last < range_.last && owners[last + 1] == owners[first]) ++last;
      call_->submit_part(command, {{{first, last}}},
                         std::bind_front(&ScanRun::handle_part, shared_from_this(), pages_.size()));
      pages_.push_back({first});
    }
    pending_count_ = pages_.size();
  }

  void handle_part(std::size_t index, const ShardPart& part) {
    pages_[index].part = part;
    pages_[index].reply = part.reply;
    if (--pending_count_ > 0) return;
    try {
      for (const Page& page : pages_) {
        if (!add_page(page)) break;
      }
    } catch (const commands::CommandError& error) {
      failure_ = make_rejection(error.what());
    }
    advance();
  }

  // Returns whether the next page may follow. It does not if a range has shrunk.
  bool add_page(const Page& page) {
    if (page.first_slot != get_slot() || used_count_ >= count_) return false;
    failure_ = page.part.failure;
    if (failure_) return false;
    std::string_view reply = page.reply;
    take_token(reply);
    cursor_ = commands::parse_scan_cursor(take_token(reply).text);
    keys_.append(*call_, reply);
    used_count_ += page.part.scope.value;
    if (cursor_ != 0) return false;
    ++finished_range_count_;
    const Slot last_slot = page.part.scope.ranges.front().last;
    is_complete_ = last_slot == range_.last;
    cursor_ = store::get_first_cursor(last_slot + 1);
    return true;
  }

  const SharedCall call_;
  std::uint64_t cursor_ = 0;
  std::size_t count_ = 0;
  SlotRange range_;
  bool is_complete_ = false;
  std::optional<Failure> failure_;
  KeyList keys_;
  std::size_t used_count_ = 0;  // The pages so far have used this much of `count_`.
  std::size_t finished_range_count_ = 0;
  std::vector<Page> pages_;
  std::size_t pending_count_ = 0;
};

std::size_t generate_random_index(std::size_t count) {
  thread_local std::uint64_t call_count = 0;
  return absl::HashOf(&call_count, ++call_count) % count;
}

}  // namespace

void start_dbsize(const SharedCall& call) { merge_all_shards(call, add_integers); }

void start_keys(const SharedCall& call) {
  const auto keys = std::make_shared<KeyList>();
  call->cover_slots(
      {.command = OwnedArguments(call->get_arguments()),
       .ranges = {get_pattern_range(call->get_arguments()[1])},
       .handle_part = [call, keys](const ShardPart& part) { keys->append(*call, part.reply); },
       .finish =
           [call, keys](const Coverage& coverage) {
             if (coverage.failure) return call->finish_with_failure(*coverage.failure);
             resp::ReplyWriter(keys->bytes).insert_array_header(0, keys->key_count);
             call->finish_with_reply(keys->bytes);
           }});
}

void start_scan(const SharedCall& call) { std::make_shared<ScanRun>(call)->advance(); }

// Only an empty shard makes it ask the others.
void start_randomkey(const SharedCall& call) {
  const auto slot = static_cast<Slot>(generate_random_index(kSlotCount));
  call->submit_part(call->get_arguments(), {{{slot, slot}}}, [call](const ShardPart& part) {
    if (part.failure || !decode_reply(part.reply).is_null()) return call->finish_with_part(part);
    merge_all_shards(call, [](ReplyParts parts) {
      std::erase_if(parts, std::mem_fn(&Reply::is_null));
      return parts.empty() ? Reply() : parts[generate_random_index(parts.size())];
    });
  });
}

void start_flush(const SharedCall& call) {
  call->cover_slots(
      {.command = OwnedArguments(call->get_arguments()),
       .continues_after_failure = true,
       .finish = [call](const Coverage& coverage) { call->finish_write(coverage, "+OK\r\n"); }});
}

void start_slot_stats(const SharedCall& call) {
  const commands::SlotSelection selection = commands::parse_slot_selection(call->get_arguments());
  merge_all_shards(call, [selection](ReplyParts parts) {
    Reply total = concatenate_elements(std::move(parts));
    keep_highest(total, selection.max_count, [&](const Reply& entry) {
      return selection.get_rank(entry.elements[0].integer, entry.elements[1].elements[1].integer);
    });
    return total;
  });
}

void start_memory_patterns(const SharedCall& call) {
  merge_all_shards(call, [](ReplyParts parts) {
    Reply total = merge_by_name(std::move(parts), add_nested_integers);
    Reply rows = pair_elements(total);
    keep_highest(rows, SIZE_MAX, [](const Reply& row) {
      return row.elements[1].elements.back().integer;  // This is "memory-bytes".
    });
    total.elements = concatenate_elements(std::move(rows.elements)).elements;
    return total;
  });
}

void start_on_first_shard(const SharedCall& call) {
  call->submit_part(call->get_arguments(), {{{0, 0}}},
                    std::bind_front(&ClusterCall::finish_with_part, call));
}

}  // namespace keelkv::server
