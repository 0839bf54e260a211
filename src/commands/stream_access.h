// This file provides helpers shared by the stream command families.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/key_access.h"
#include "store/types/stream.h"

namespace keelkv::commands {

using store::kMaxStreamId;
using store::kMinStreamId;
using store::StreamId;
using store::StreamIdRange;

// Represents the stream of an existing key. Its changes are writes of the command's transaction.
class Stream final : public store::StreamWriter {
 public:
  Stream(CommandContext& context, const Key& key)
      : StreamWriter(*key.get_stream()), context_(context), key_(key) {}

  std::string_view get_name() const { return key_.get_name(); }
  void notify_event(std::string_view event) const {
    context_.notify_event(kStreamEvent, event, get_name());
  }

  // Returns consumer `name` with the current time as its `seen_ms`, and reports a new one. The
  // caller stores it.
  store::StreamConsumer prepare_consumer(std::string_view group, std::string_view name) const;

 private:
  void count_visits(std::size_t record_count) const override {
    context_.add_work(record_count * kLookupWork);
  }
  void insert_record(double score, std::string_view bytes) override {
    context_.add_work(2 * kChangeWork);
    context_.transaction.set_score(key_, bytes, score);
  }
  void erase_records(std::size_t first_rank, std::size_t count) override {
    add_removal_work(context_, *key_.get_stream(), count, kChangeWork);
    context_.transaction.remove_ranks(key_, first_rank, count);
  }

  CommandContext& context_;
  Key key_;
};

// Throws NOGROUP unless `key` exists and has `group`. `error_suffix` completes the message.
store::StreamGroup require_group(const Key& key, std::string_view group,
                                 std::string_view error_suffix = {});
// This is the variant of XGROUP and XINFO, for an existing stream.
store::StreamGroup require_group(const Stream& stream, std::string_view group);

// Parses "milliseconds-sequence", or "milliseconds" with `default_sequence`.
std::optional<StreamId> try_parse_id(std::string_view text, std::uint64_t default_sequence = 0);
StreamId parse_id(std::string_view text, std::uint64_t default_sequence = 0);
std::vector<StreamId> parse_ids(Arguments arguments);
// Parses a stream ID, "-" or "+".
StreamId parse_id_or_extreme(std::string_view text, std::uint64_t default_sequence = 0);
// These also accept "(" for an exclusive limit.
StreamId parse_range_start(std::string_view text);
StreamId parse_range_end(std::string_view text);
StreamIdRange make_range_after(StreamId id);

std::size_t get_trim_batch_entries(const CommandContext& context);

// Returns 0 for a time in the future, which an earlier primary with a faster clock may have stored.
std::int64_t compute_elapsed_ms(const CommandContext& context, std::int64_t time_ms);

[[noreturn]] void throw_subcommand_syntax_error(std::string_view command,
                                                std::string_view subcommand);

std::string format_id(StreamId id);
void write_id(resp::ReplyWriter& reply, StreamId id);
void write_entry(resp::ReplyWriter& reply, const store::StreamEntry& entry);
// Writes an array of the first or last `max_count` entries of `range`. `max_count` is not 0.
void write_entries(resp::ReplyWriter& reply, const store::StreamReader& stream, StreamIdRange range,
                   std::size_t max_count, bool is_reversed = false);

}  // namespace keelkv::commands
