// This file has the steps that make one reply of those of several ports or shards.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "resp/reply_parser.h"
#include "resp/reply_writer.h"

namespace keelkv::server {

// These are at least one reply to the same command, and none is an error.
using ReplyParts = std::vector<resp::Reply>;

// Returns an error reply if `bytes` is malformed.
resp::Reply decode_reply(std::string_view bytes);
// Writes the types of RESP3 as those of the writer's protocol.
void write_decoded_reply(const resp::Reply& reply, resp::ReplyWriter& writer);

inline resp::Reply make_integer_reply(std::int64_t value) {
  return {.type = resp::ReplyType::kInteger, .integer = value};
}

// Returns the text without its format.
inline std::string_view get_verbatim_text(const resp::Reply& reply) {
  return std::string_view(reply.text).substr(std::size("txt"));
}

resp::Reply add_integers(const ReplyParts& parts);
resp::Reply concatenate_elements(ReplyParts parts);

// For maps, and arrays that alternate names and values. Each name appears once, in the order of its
// first occurrence, and `merge_values` adds its further values to the first.
using ValueMerger = absl::FunctionRef<void(resp::Reply& total, const resp::Reply& value)>;
resp::Reply merge_by_name(ReplyParts parts, ValueMerger merge_values);

// Returns an array with one array for each name and value of `map`.
resp::Reply pair_elements(const resp::Reply& map);

// Adds the integers of `value` to those at the same positions in `total`.
void add_nested_integers(resp::Reply& total, const resp::Reply& value);

// Keeps the `max_count` elements of `reply` with the highest ranks, in descending order.
void keep_highest(resp::Reply& reply, std::size_t max_count,
                  absl::FunctionRef<double(const resp::Reply& element)> get_rank);

}  // namespace keelkv::server
