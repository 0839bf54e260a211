// Commands that add, remove and list the entries of a stream.
#include <algorithm>
#include <optional>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/stream_access.h"

namespace keelkv::commands {
namespace {

// Without LIMIT, approximate trimming removes at most this many batches.
constexpr std::size_t kDefaultTrimBatchCount = 100;
// Approximate trimming is exact if it would otherwise keep more than this beyond the threshold.
constexpr std::size_t kMaxSurplusBytes = 64 * kKiB;

struct TrimOptions {
  std::optional<std::size_t> max_length;
  std::optional<StreamId> min_id;
  bool is_approximate = false;
  // 0 means no limit.
  std::optional<std::size_t> max_removed_count;

  bool has_threshold() const { return max_length || min_id; }
};

std::size_t read_non_negative(ArgumentReader& reader, std::string_view option) {
  const std::int64_t value = reader.read_integer();
  if (value < 0) throw_error("ERR The {} argument must be >= 0.", option);
  return value;
}

// Returns false, and reads nothing, unless the next argument starts a trimming option.
bool read_trim_option(ArgumentReader& reader, TrimOptions& options) {
  if (reader.accept_keyword("limit", 1)) {
    options.max_removed_count = read_non_negative(reader, "LIMIT");
    return true;
  }
  const bool is_max_length = reader.accept_keyword("maxlen", 1);
  if (!is_max_length && !reader.accept_keyword("minid", 1)) return false;
  if (options.has_threshold()) {
    throw_error("ERR syntax error, MAXLEN and MINID options at the same time are not compatible");
  }
  options.is_approximate = reader.accept_keyword("~", 1);
  if (!options.is_approximate) reader.accept_keyword("=", 1);
  if (is_max_length) {
    options.max_length = read_non_negative(reader, "MAXLEN");
  } else {
    options.min_id = parse_id(reader.read_next());
  }
  return true;
}

void validate_trim_options(const TrimOptions& options, bool requires_threshold) {
  if (options.max_removed_count.value_or(0) != 0 && !options.has_threshold()) {
    throw_error("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
  }
  if (requires_threshold && !options.has_threshold()) {
    throw_error("ERR syntax error, XTRIM must be called with a trimming strategy");
  }
  if (options.max_removed_count && !options.is_approximate) {
    throw_error("ERR syntax error, LIMIT cannot be used without the special ~ option");
  }
}

// Returns the number of entries removed.
std::size_t trim_stream(CommandContext& context, Stream& stream, const TrimOptions& options) {
  if (!options.has_threshold()) return 0;
  const std::size_t length = stream.count_entries();
  std::size_t count = length - (options.min_id ? stream.count_entries({.first = *options.min_id})
                                               : std::min(length, *options.max_length));
  if (options.is_approximate) {
    const std::size_t batch_entries = get_trim_batch_entries(context);
    const std::size_t limit =
        options.max_removed_count.value_or(kDefaultTrimBatchCount * batch_entries);
    if (limit != 0) count = std::min(count, limit);
    // Batches are counted from the first entry ever added, like the nodes of a Valkey stream.
    const std::uint64_t removed_count = stream.get_metadata().added_count - length;
    const std::size_t surplus_count = std::min(count, (removed_count + count) % batch_entries);
    if (count < length && surplus_count * (stream.get_memory_bytes() / length) <= kMaxSurplusBytes)
      count -= surplus_count;
  }
  stream.trim_oldest_entries(count);
  if (count > 0) stream.notify_event("xtrim");
  return count;
}

// Represents the ID argument of XADD, either part of which may be "*".
struct RequestedId {
  std::optional<std::uint64_t> milliseconds;
  std::optional<std::uint64_t> sequence;
};

RequestedId parse_requested_id(std::string_view text) {
  if (text == "*") return {};
  const std::size_t separator = text.find('-');
  if (separator != std::string_view::npos && text.substr(separator) == "-*") {
    return {.milliseconds = parse_id(text.substr(0, separator)).milliseconds};
  }
  const StreamId id = parse_id(text);
  return {id.milliseconds, id.sequence};
}

StreamId assign_id(const RequestedId& requested, StreamId last_id, std::uint64_t now_ms) {
  const std::optional<StreamId> next_id = last_id.get_next();
  if (!next_id) {
    throw_error("ERR The stream has exhausted the last possible ID, unable to add more items");
  }
  if (!requested.milliseconds) return std::max(*next_id, StreamId{now_ms, 0});
  const bool continues_sequence = *requested.milliseconds == last_id.milliseconds;
  const StreamId id{*requested.milliseconds,
                    requested.sequence.value_or(continues_sequence ? next_id->sequence : 0)};
  if (id <= last_id) {
    throw_error("ERR The ID specified in XADD is equal or smaller than the target stream top item");
  }
  return id;
}

void execute_xadd(CommandContext& context) {
  ArgumentReader reader(context.arguments, 2);
  TrimOptions trim_options;
  bool creates_key = true;
  while (reader.has_next()) {
    if (reader.accept_keyword("nomkstream")) {
      creates_key = false;
    } else if (!read_trim_option(reader, trim_options)) {
      break;
    }
  }
  const RequestedId requested = parse_requested_id(reader.has_next() ? reader.read_next() : "*");
  validate_trim_options(trim_options, false);
  const Arguments strings = reader.get_remaining();
  if (strings.empty() || strings.size() % 2 != 0) throw_arity_error("xadd");
  if (requested.milliseconds == 0U && requested.sequence == 0U) {
    throw_error("ERR The ID specified in XADD must be greater than 0-0");
  }

  Key key = open_first_key(context, ValueType::kStream);
  if (!key.exists() && !creates_key) return context.reply.write_null();
  // No ID that is valid so far can fail in a new stream.
  if (!key.exists()) context.transaction.create_stream(key);
  Stream stream(context, key);
  const StreamId id = assign_id(requested, stream.get_last_id(), context.transaction.get_now_ms());
  stream.append_entry(id, strings);
  stream.notify_event("xadd");
  trim_stream(context, stream, trim_options);
  write_id(context.reply, id);
}

void execute_xtrim(CommandContext& context) {
  TrimOptions options;
  for (ArgumentReader reader(context.arguments, 2); reader.has_next();) {
    if (!read_trim_option(reader, options)) throw_syntax_error();
  }
  validate_trim_options(options, true);
  const Key key = open_first_key(context, ValueType::kStream);
  if (!key.exists()) return context.reply.write_integer(0);
  Stream stream(context, key);
  context.reply.write_integer(trim_stream(context, stream, options));
}

void execute_xdel(CommandContext& context) {
  const Key key = open_first_key(context, ValueType::kStream);
  if (!key.exists()) return context.reply.write_integer(0);
  Stream stream(context, key);
  const std::size_t deleted_count = stream.delete_entries(parse_ids(context.arguments.subspan(2)));
  if (deleted_count > 0) stream.notify_event("xdel");
  context.reply.write_integer(deleted_count);
}

void execute_xlen(CommandContext& context) {
  const Key key = open_first_key(context, ValueType::kStream);
  context.reply.write_integer(key.exists() ? Stream(context, key).count_entries() : 0);
}

template <bool kIsReversed>
void execute_xrange(CommandContext& context) {
  const StreamIdRange range{parse_range_start(context.arguments[kIsReversed ? 3 : 2]),
                            parse_range_end(context.arguments[kIsReversed ? 2 : 3])};
  std::int64_t max_count = INT64_MAX;
  ArgumentReader reader(context.arguments, 4);
  while (reader.accept_keyword("count", 1)) max_count = reader.read_integer();
  reader.expect_end();

  const Key key = open_first_key(context, ValueType::kStream);
  if (!key.exists()) return context.reply.write_array_header(0);
  if (max_count <= 0) return context.reply.write_null_array();
  write_entries(context.reply, Stream(context, key), range, max_count, kIsReversed);
}

struct SetIdRequest {
  StreamId last_id;
  StreamId max_deleted_id;
  std::optional<std::int64_t> added_count;
};

SetIdRequest parse_xsetid(Arguments arguments) {
  SetIdRequest request{.last_id = parse_id(arguments[2])};
  for (ArgumentReader reader(arguments, 3); reader.has_next();) {
    if (reader.accept_keyword("entriesadded", 1)) {
      request.added_count = reader.read_integer();
      if (request.added_count < 0) throw_error("ERR entries_added must be positive");
    } else if (reader.accept_keyword("maxdeletedid", 1)) {
      request.max_deleted_id = parse_id(reader.read_next());
      if (request.last_id < request.max_deleted_id) {
        throw_error(
            "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id");
      }
    } else {
      throw_syntax_error();
    }
  }
  return request;
}

void execute_xsetid(CommandContext& context) {
  const SetIdRequest request = parse_xsetid(context.arguments);
  const Key key = open_first_key(context, ValueType::kStream);
  if (!key.exists()) throw_no_such_key_error();
  Stream stream(context, key);
  store::StreamMetadata metadata = stream.get_metadata();
  if (request.last_id < metadata.max_deleted_id) {
    throw_error("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id");
  }
  if (const auto last = stream.find_entry({}, true); last && request.last_id < last->id) {
    throw_error("ERR The ID specified in XSETID is smaller than the target stream top item");
  }
  metadata.added_count = request.added_count.value_or(metadata.added_count);
  if (metadata.added_count < stream.count_entries()) {
    throw_error(
        "ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  metadata.last_id = request.last_id;
  if (request.max_deleted_id != kMinStreamId) metadata.max_deleted_id = request.max_deleted_id;
  stream.put_metadata(metadata);
  stream.notify_event("xsetid");
  context.reply.write_ok();
}

constexpr RowFactory make_row{kStreamCategory};

constexpr CommandSpec kCommands[] = {
    make_row("xadd", -5, kWrite | kDenyOom | kFast, kOneKey, execute_xadd,
             "key [NOMKSTREAM] [(MAXLEN | MINID) [= | ~] threshold [LIMIT count]] (* | id) "
             "field value ..."),
    mark_as_deleting(make_row("xdel", -3, kWrite | kFast, kOneKey, execute_xdel, "key id ...")),
    make_row("xlen", 2, kReadOnly | kFast, kOneKey, execute_xlen, "key"),
    make_row("xrange", -4, kReadOnly, kOneKey, execute_xrange<false>,
             "key start end [COUNT count]"),
    make_row("xrevrange", -4, kReadOnly, kOneKey, execute_xrange<true>,
             "key end start [COUNT count]"),
    make_row("xsetid", -3, kWrite | kDenyOom | kFast, kOneKey, execute_xsetid,
             "key last-id [ENTRIESADDED count] [MAXDELETEDID id]"),
    mark_as_deleting(make_row("xtrim", -4, kWrite, kOneKey, execute_xtrim,
                              "key (MAXLEN | MINID) [= | ~] threshold [LIMIT count]")),
};

}  // namespace

std::span<const CommandSpec> get_stream_commands() { return kCommands; }

}  // namespace keelkv::commands
