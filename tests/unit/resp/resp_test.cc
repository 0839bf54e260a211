#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <limits>

#include "resp/numbers.h"
#include "resp/reply_parser.h"
#include "resp/reply_writer.h"
#include "resp/request_parser.h"

namespace keelkv::resp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Words = std::vector<std::string>;

Words parse_request(std::string_view input) {
  RequestParser parser;
  std::vector<std::string_view> words;
  const ParseResult result = parser.parse(input, words);
  EXPECT_EQ(result.status, ParseStatus::kComplete) << input;
  EXPECT_EQ(result.byte_count, input.size());
  return {words.begin(), words.end()};
}

std::string get_parse_error(std::string_view input, RequestLimits limits = {}) {
  RequestParser parser(limits);
  std::vector<std::string_view> words;
  EXPECT_EQ(parser.parse(input, words).status, ParseStatus::kError) << input;
  EXPECT_TRUE(words.empty());
  return parser.get_error();
}

std::string format_number(double value) {
  NumberBuffer buffer;
  return std::string(format_double(value, buffer));
}

TEST(RequestParser, ParsesInlineCommandsWithQuotesAndEscapes) {
  EXPECT_THAT(parse_request("  SET  key\tvalue\r\n"), ElementsAre("SET", "key", "value"));
  EXPECT_THAT(parse_request("a \"b c\\n\\x41\" 'd\\'\\n' \"\"\n"),
              ElementsAre("a", "b c\nA", "d'\\n", ""));
}

TEST(RequestParser, EmptyRequestsHaveNoWords) {
  for (const std::string_view input : {"\r\n", "*0\r\n", "*-1\r\n"}) {
    EXPECT_TRUE(parse_request(input).empty());
  }
}

TEST(RequestParser, NamesTheCauseOfMalformedInput) {
  EXPECT_THAT(get_parse_error("*x\r\n"), HasSubstr("invalid multibulk length"));
  EXPECT_THAT(get_parse_error("*1\r\n+a\r\n"), HasSubstr("expected '$', got '+'"));
  EXPECT_THAT(get_parse_error("*1\r\n$-1\r\n"), HasSubstr("invalid bulk length"));
  EXPECT_THAT(get_parse_error("*1\r\n$99999999999999999999"), HasSubstr("invalid bulk length"));
  EXPECT_THAT(get_parse_error("*2\r\n$1\r\na\r\n$1\r\nabc"), HasSubstr("invalid CRLF"));
  EXPECT_THAT(get_parse_error("get \"a\r\n"), HasSubstr("unbalanced quotes"));
}

TEST(RequestParser, RefusesOversizedRequestsBeforeTheyArrive) {
  const RequestLimits limits{.max_bulk_bytes = 10,
                             .max_request_bytes = 30,
                             .max_argument_count = 3,
                             .max_inline_bytes = 8};
  EXPECT_THAT(get_parse_error("*4\r\n", limits), HasSubstr("the limit is 3"));
  EXPECT_THAT(get_parse_error("*1\r\n$11\r\n", limits), HasSubstr("the limit is 10 bytes"));
  EXPECT_THAT(get_parse_error("*2\r\n$10\r\n0123456789\r\n$10\r\n", limits),
              HasSubstr("exceeds 30 bytes"));
  EXPECT_THAT(get_parse_error("123456789", limits), HasSubstr("too big inline request"));
}

RC_GTEST_PROP(RequestParser, FragmentationDoesNotChangeTheResult,
              (const std::vector<Words>& requests)) {
  std::string stream;
  for (const Words& request : requests) ReplyWriter(stream).write_bulk_string_array(request);
  RequestParser parser;
  std::vector<Words> parsed;
  std::size_t consumed_bytes = 0;
  for (std::size_t received_bytes = 0; consumed_bytes < stream.size();) {
    // A copy, because the input may move between calls.
    const std::string input = stream.substr(consumed_bytes, received_bytes - consumed_bytes);
    std::vector<std::string_view> words;
    const ParseResult result = parser.parse(input, words);
    RC_ASSERT(result.status != ParseStatus::kError);
    RC_ASSERT(consumed_bytes + result.byte_count <= stream.size());
    if (result.status == ParseStatus::kComplete) {
      parsed.emplace_back(words.begin(), words.end());
      consumed_bytes += result.byte_count;
    } else {
      received_bytes += *rc::gen::inRange<std::size_t>(1, 200);
    }
  }
  RC_ASSERT(parsed == requests);
}

TEST(RequestParser, ParsesAMillionArgumentsThatArriveOneAtATime) {
  constexpr std::size_t kArgumentCount = 1'000'000;
  RequestParser parser;
  std::vector<std::string_view> words;
  std::string input = "*" + std::to_string(kArgumentCount) + "\r\n";
  while (parser.parse(input, words).status == ParseStatus::kIncomplete) input += "$1\r\na\r\n";
  EXPECT_EQ(words.size(), kArgumentCount);
}

TEST(RequestParser, DefersALargeRequestThatArrivesWhole) {
  const std::string small_request = "*1\r\n$4\r\nPING\r\n";
  const std::string large_request = "*2\r\n$4\r\nECHO\r\n$20\r\n01234567890123456789\r\n";
  RequestParser parser({.max_split_bytes = small_request.size()});
  std::vector<std::string_view> words;
  EXPECT_EQ(parser.parse(small_request + large_request, words).status, ParseStatus::kComplete);
  words.clear();
  EXPECT_EQ(parser.parse(large_request + small_request, words).status, ParseStatus::kIncomplete);
  EXPECT_EQ(parser.get_deferred_bytes(), large_request.size());
  EXPECT_TRUE(words.empty());
}

std::string write_every_type(Protocol protocol) {
  std::string output;
  ReplyWriter writer(output, protocol);
  writer.write_map_header(1);
  writer.write_simple_string("a\r\nb");
  writer.write_set_header(1);
  writer.write_double(1.5);
  writer.write_boolean(true);
  writer.write_null();
  writer.write_null_array();
  writer.write_verbatim_string("v");
  writer.write_error("ERR x\n+OK");
  writer.write_integer(std::numeric_limits<std::int64_t>::min());
  writer.insert_array_header(0, 7);
  return output;
}

TEST(ReplyWriter, WritesEachTypeInBothProtocols) {
  EXPECT_EQ(write_every_type(Protocol::kResp2),
            "*7\r\n*2\r\n+a  b\r\n*1\r\n$3\r\n1.5\r\n:1\r\n$-1\r\n*-1\r\n$1\r\nv\r\n-ERR x +OK\r\n"
            ":-9223372036854775808\r\n");
  EXPECT_EQ(write_every_type(Protocol::kResp3),
            "*7\r\n%1\r\n+a  b\r\n~1\r\n,1.5\r\n#t\r\n_\r\n_\r\n=5\r\ntxt:v\r\n-ERR x +OK\r\n"
            ":-9223372036854775808\r\n");
}

TEST(ReplyWriter, ThrowsInsteadOfPassingThePositionLimit) {
  std::string output;
  ReplyWriter writer(output);
  writer.set_position_limit(100);
  EXPECT_THROW(writer.write_bulk_string(std::string(100, 'x')), ReplyLimitError);
  EXPECT_TRUE(output.empty());
}

TEST(ReplyParser, ParsesAReplyOnlyOnceItIsComplete) {
  const std::string bytes = write_every_type(Protocol::kResp3);
  ReplyFramer framer;
  Reply reply;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_EQ(framer.find_reply_end(bytes.substr(0, size)).status, ParseStatus::kIncomplete);
    ASSERT_EQ(parse_reply(bytes.substr(0, size), reply).status, ParseStatus::kIncomplete);
  }
  EXPECT_EQ(framer.find_reply_end(bytes + "+next\r\n").byte_count, bytes.size());
  EXPECT_EQ(parse_reply(bytes, reply).byte_count, bytes.size());
  EXPECT_EQ(format_reply(reply),
            R"([{a  b: [1.5]}, true, nil, nil, "txt:v", -ERR x +OK, -9223372036854775808])");
}

TEST(ReplyParser, RejectsMalformedAndTooDeepReplies) {
  std::string nested;
  for (int depth = 0; depth < 100'000; ++depth) nested += "*1\r\n";
  for (const std::string& input :
       Words{"?\r\n", ":x\r\n", "$-2\r\n", "$1\r\nabc", "+a\n", nested}) {
    Reply reply;
    EXPECT_EQ(parse_reply(input, reply).status, ParseStatus::kError) << input.substr(0, 20);
  }
}

TEST(Numbers, IntegersMustBeCanonical) {
  EXPECT_EQ(parse_int64("0"), 0);
  EXPECT_EQ(parse_int64("-9223372036854775808"), std::numeric_limits<std::int64_t>::min());
  for (const std::string_view text :
       {"", "-", "+1", "01", "-0", " 1", "1 ", "9223372036854775808"}) {
    EXPECT_EQ(parse_int64(text), std::nullopt) << text;
  }
}

TEST(Numbers, DoublesRejectNanAndRangeErrors) {
  EXPECT_EQ(parse_double("+inf"), INFINITY);
  EXPECT_EQ(parse_double("0x10"), 16);
  for (const std::string_view text : {"", "nan", " 1", "1 ", "1e999", "1e-999", "1x"}) {
    EXPECT_EQ(parse_double(text), std::nullopt) << text;
  }
}

TEST(Numbers, DoublesUseValkeysNotation) {
  EXPECT_EQ(format_number(3), "3");
  EXPECT_EQ(format_number(-0.25), "-0.25");
  EXPECT_EQ(format_number(1e18), "1000000000000000000");
  EXPECT_EQ(format_number(1.5e30), "1.5e+30");
  EXPECT_EQ(format_number(1e-7), "1e-7");
}

RC_GTEST_PROP(Numbers, FormattedDoublesParseBackExactly, (std::uint64_t bits)) {
  const auto value = std::bit_cast<double>(bits * 0x9E3779B97F4A7C15);
  RC_PRE(!std::isnan(value));
  RC_ASSERT(*parse_double(format_number(value)) == value);
}

}  // namespace
}  // namespace keelkv::resp
