// This file fuzzes the parsers of requests, replies and slot maps, and the glob matcher.
#include <cstdint>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/glob.h"
#include "client/slot_map.h"
#include "resp/reply_parser.h"
#include "resp/request_parser.h"

namespace keelkv::resp {
namespace {

struct ParsedStream {
  std::vector<std::vector<std::string>> requests;
  bool has_error = false;

  bool operator==(const ParsedStream&) const = default;
};

ParsedStream parse_in_fragments(std::string_view stream, std::size_t fragment_bytes) {
  RequestParser parser;
  ParsedStream parsed;
  std::string input;
  while (true) {
    std::vector<std::string_view> words;
    const ParseResult result = parser.parse(input, words);
    if (result.status == ParseStatus::kComplete) {
      parsed.requests.emplace_back(words.begin(), words.end());
      input.erase(0, result.byte_count);
      continue;
    }
    parsed.has_error = result.status == ParseStatus::kError;
    if (parsed.has_error || stream.empty()) return parsed;
    KEELKV_CHECK(result.byte_count > input.size());
    input += stream.substr(0, fragment_bytes);
    stream.remove_prefix(std::min(fragment_bytes, stream.size()));
  }
}

void check_input(std::string_view bytes) {
  KEELKV_CHECK(parse_in_fragments(bytes, 1) == parse_in_fragments(bytes, bytes.size()));
  Reply reply;
  const ParseResult result = parse_reply(bytes, reply);
  if (result.status == ParseStatus::kComplete) {
    KEELKV_CHECK(ReplyFramer().find_reply_end(bytes).byte_count == result.byte_count);
    std::ignore = client::parse_slot_map(reply, {});
  }
  match_glob(bytes.substr(0, bytes.size() / 2), bytes.substr(bytes.size() / 2));
}

}  // namespace
}  // namespace keelkv::resp

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keelkv::resp::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
