#include "server/endpoint/reply_merging.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdlib>

namespace keelkv::server {

using resp::Reply;
using resp::ReplyType;

Reply decode_reply(std::string_view bytes) {
  Reply reply;
  if (resp::parse_reply(bytes, reply).status == resp::ParseStatus::kComplete) return reply;
  return {.type = ReplyType::kError, .text = "ERR another node has sent a malformed reply"};
}

void write_decoded_reply(const Reply& reply, resp::ReplyWriter& writer) {
  using enum ReplyType;
  switch (reply.type) {
    case kNull:
      return writer.write_null();
    case kSimpleString:
      return writer.write_simple_string(reply.text);
    case kError:
      return writer.write_error(reply.text);
    case kInteger:
      return writer.write_integer(reply.integer);
    case kBulkString:
      return writer.write_bulk_string(reply.text);
    case kBoolean:
      return writer.write_boolean(reply.integer != 0);
    case kDouble:
      return writer.write_double(std::strtod(reply.text.c_str(), nullptr));
    case kBigNumber:
      return writer.write_big_number(reply.text);
    case kVerbatimString:
      return writer.write_verbatim_string(get_verbatim_text(reply));
    case kMap:
      writer.write_map_header(reply.elements.size() / 2);
      break;
    case kSet:
      writer.write_set_header(reply.elements.size());
      break;
    case kArray:
    case kPush:
      writer.write_array_header(reply.elements.size());
      break;
  }
  for (const Reply& element : reply.elements) write_decoded_reply(element, writer);
}

Reply add_integers(const ReplyParts& parts) {
  std::int64_t total = 0;
  for (const Reply& part : parts) total += part.integer;
  return make_integer_reply(total);
}

Reply concatenate_elements(ReplyParts parts) {
  Reply total{.type = ReplyType::kArray};
  for (Reply& part : parts) std::ranges::move(part.elements, std::back_inserter(total.elements));
  return total;
}

Reply merge_by_name(ReplyParts parts, ValueMerger merge_values) {
  Reply total{.type = ReplyType::kMap};
  absl::flat_hash_map<std::string_view, std::size_t> value_indexes;
  for (Reply& part : parts) {
    for (std::size_t index = 0; index + 1 < part.elements.size(); index += 2) {
      const Reply& name = part.elements[index];
      Reply& value = part.elements[index + 1];
      const auto [entry, is_new] = value_indexes.try_emplace(name.text, total.elements.size() + 1);
      if (is_new) {
        total.elements.push_back(name);
        total.elements.push_back(std::move(value));
      } else {
        merge_values(total.elements[entry->second], value);
      }
    }
  }
  return total;
}

Reply pair_elements(const Reply& map) {
  Reply pairs{.type = ReplyType::kArray};
  for (auto name = map.elements.begin(); name != map.elements.end(); name += 2)
    pairs.elements.push_back({.type = ReplyType::kArray, .elements = {name, name + 2}});
  return pairs;
}

void add_nested_integers(Reply& total, const Reply& value) {
  total.integer += value.integer;
  for (std::size_t index = 0; index < std::min(total.elements.size(), value.elements.size());
       ++index) {
    add_nested_integers(total.elements[index], value.elements[index]);
  }
}

void keep_highest(Reply& reply, std::size_t max_count,
                  absl::FunctionRef<double(const Reply&)> get_rank) {
  std::ranges::stable_sort(reply.elements, std::greater(), get_rank);
  reply.elements.resize(std::min(reply.elements.size(), max_count));
}

}  // namespace keelkv::server
