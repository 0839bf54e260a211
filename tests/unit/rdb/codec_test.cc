#include <gmock/gmock.h>

#include <random>

#include "base/random.h"
#include "rdb/dump_payload.h"
#include "rdb/file_reader.h"
#include "rdb/file_writer.h"
#include "rdb/mapped_file.h"
#include "rdb/packed_encodings.h"

namespace keelkv::rdb {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t kMaxDecodedBytes = 1 << 20;

std::string encode_string(std::string_view bytes) {
  std::string encoded;
  Encoder(encoded).write_string(bytes);
  return encoded;
}

std::vector<std::string> decode_packed(std::string_view bytes, PackedEncoding encoding) {
  const std::string encoded = encode_string(bytes);
  Decoder decoder(encoded);
  return read_packed_elements(decoder, encoding);
}

std::string get_error(std::string_view data, int version = kCommonVersion) {
  const Result<Value> value = restore_value({data, version}, kMaxDecodedBytes);
  return value ? "" : value.error().message;
}

std::vector<Value> make_values() {
  store::List list;
  store::Set set;
  store::SortedSet sorted_set;
  store::Hash hash;
  StreamRecords records;
  store::StreamBuilder stream(records.records);
  stream.put_group({"group", {2, 0}, 2});
  stream.put_consumer("group", {"consumer", 5, 6});
  for (std::uint64_t number = 1; number <= 4; ++number) {
    const std::string text(number * 30, 'a');
    list.push_back(text);
    set.insert(text);
    sorted_set.set(text, 1.0 / number);
    hash.set({text, "value", static_cast<std::int64_t>(number % 2 * number)});
    stream.append_entry({number, 9 - number}, {{number < 4 ? "shared" : "own", text}});
    stream.put_pending("group", {{number, 0}, "consumer", 7, number});
  }
  std::vector<Value> values;
  values.emplace_back("text");
  values.emplace_back(std::move(list));
  values.emplace_back(std::move(set));
  values.emplace_back(std::move(sorted_set));
  values.emplace_back(std::move(hash));
  values.emplace_back(std::move(records));
  return values;
}

TEST(RdbCodecTest, ChecksumMatchesTheReferenceValue) {
  EXPECT_EQ(compute_crc64("123456789"), 0xE9C6D914C4B8D9CA);
}

TEST(RdbCodecTest, ValuesSurviveARoundTripInBothDialects) {
  for (const Value& value : make_values()) {
    for (const Dialect dialect : {Dialect::kValkey, Dialect::kRedis}) {
      std::string data;
      Encoder encoder(data);
      const int version = write_value(encoder, make_view(value), dialect);
      const Result<Value> restored = restore_value({data, version}, kMaxDecodedBytes);
      ASSERT_TRUE(restored) << restored.error().message;
      EXPECT_EQ(dump_value(make_view(*restored)), dump_value(make_view(value)));
    }
  }
}

TEST(RdbCodecTest, DamagedValuesAreRefusedOrValid) {
  std::mt19937_64 generator(1);
  for (const Value& value : make_values()) {
    const std::string payload = dump_value(make_view(value));
    const PayloadContents contents = *open_payload(payload);
    for (std::size_t size = 0; size < contents.data.size(); ++size) {
      EXPECT_NE(get_error(contents.data.substr(0, size), contents.version), "");
    }
    for (int trial = 0; trial < 3000; ++trial) {
      std::string data(contents.data);
      data[generator() % data.size()] = static_cast<char>(generator());
      if (const auto damaged = restore_value({data, contents.version}, kMaxDecodedBytes)) {
        ASSERT_TRUE(restore_value(*open_payload(dump_value(make_view(*damaged))), SIZE_MAX));
      }
    }
  }
}

TEST(RdbCodecTest, DecodesEncodingsOfOldVersions) {
  EXPECT_THAT(decode_packed("\x16\0\0\0\x10\0\0\0\3\0\0\2hi\4\xF6\2\xF0\xFE\xFF\xFF\xFF"s,
                            PackedEncoding::kZiplist),
              ElementsAre("hi", "5", "-2"));
  EXPECT_THAT(decode_packed("\1\1k\2\1vw_\xFF"s, PackedEncoding::kZipmap), ElementsAre("k", "vw"));
  EXPECT_THAT(decode_packed("\2\0\0\0\2\0\0\0\xFF\xFF\7\0"s, PackedEncoding::kIntset),
              ElementsAre("-1", "7"));
}

TEST(RdbCodecTest, ListpackTrailerSizesAgreeAtTheirBoundaries) {
  ListpackBuilder builder;
  std::vector<std::string> expected;
  for (const std::size_t size : {0, 63, 64, 122, 123, 16377, 16378, 16379}) {
    builder.add_string(expected.emplace_back(size, 'x'));
  }
  EXPECT_EQ(decode_packed(builder.finish(), PackedEncoding::kListpack), expected);
}

TEST(RdbCodecTest, ReadsBothTrailersOfAnAmbiguousSize) {
  for (const auto& [size, trailer] : {std::pair(16'378, "\x7F\xFF"s),
                                      {16'378, "\0\xFF\xFF"s},
                                      {2'097'146, "\x7F\xFF\xFF"s},
                                      {2'097'146, "\0\xFF\xFF\xFF"s}}) {
    std::string listpack;
    ByteWriter writer(listpack);
    writer.write_fixed<std::uint32_t>(14 + size + trailer.size());
    writer.write_bytes("\2\0\xF0"s);
    writer.write_fixed<std::uint32_t>(size);
    listpack += std::string(size, 'x') + trailer + "\0\1\xFF"s;
    EXPECT_THAT(decode_packed(listpack, PackedEncoding::kListpack),
                ElementsAre(std::string(size, 'x'), "0"));
  }
}

std::string encode_listpack(std::initializer_list<std::string_view> elements) {
  ListpackBuilder builder;
  for (const std::string_view element : elements) builder.add_string(element);
  return encode_string(builder.finish());
}

TEST(RdbCodecTest, ReadsEveryFormOfTemplateHash) {
  store::Hash expected;
  expected.set({"x", "1"});
  expected.set({"y", "2"});
  const HashTemplates templates = {{7, {"x", "y"}}};
  for (const std::string& data :
       {"\x1D\0"s + encode_listpack({"x", "y"}) + encode_listpack({"7", "1", "2"}),
        "\x1E" + encode_listpack({"7", "1", "2"}), "\x1F\1\2\1x\1y\xC0\1\xC0\2"s,
        "\x20\7\xC0\1\xC0\2"s}) {
    Decoder decoder(data);
    const Type type{decoder.read_byte()};
    EXPECT_EQ(dump_value(make_view(read_value(decoder, type, 15, templates))),
              dump_value(&expected));
  }
  EXPECT_THAT(get_error("\x20\7\1v", 15), HasSubstr("template 7 is not defined"));
  EXPECT_THAT(get_error("\x1D\1\1\1x" + encode_listpack({"7", "1", "2"}), 15),
              HasSubstr("1 field names and 2 values"));
}

TEST(RdbCodecTest, DecompressesOverlappingReferences) {
  const Result<Value> value = restore_value({"\0\xC3\6\x0E\1ab\xE0\3\1"s, 11}, kMaxDecodedBytes);
  EXPECT_EQ(std::get<std::string>(value.value()), "ababababababab");
  EXPECT_THAT(get_error("\0\xC3\2\3\x20\5"s), HasSubstr("precedes its string"));
  EXPECT_THAT(get_error("\0\xC3\1\x80\x7F\0\0\0\0"s), HasSubstr("cannot expand"));
}

TEST(RdbCodecTest, RefusesValuesThatNoKeyCanHold) {
  EXPECT_THAT(get_error("\2\2\1a\1a"s), HasSubstr("repeats a member"));
  ListpackBuilder fields;
  for (const char* string : {"a", "1", "b", "2", "a", "3"}) fields.add_string(string);
  EXPECT_THAT(get_error("\x10" + encode_string(fields.finish())), HasSubstr("repeats a field"));
  EXPECT_THAT(get_error("\3\1\1a\xFD"s), HasSubstr("not a number"));
  EXPECT_THAT(get_error("\1\0"s), HasSubstr("empty"));
  EXPECT_THAT(get_error("\x16\1\1f\1v\xFE\xFF\xFF\xFF\xFF\xFF\xFF\xFF"s, 80),
              HasSubstr("deadline"));
  EXPECT_THAT(get_error("\x16\0"s, 12), HasSubstr("type 22 of RDB version 12"));
  EXPECT_THAT(get_error("\7\x81\x45\xE2\x52\x38\xDF\x91\x2C\3"s),
              HasSubstr("module type ReJSON-RL"));
}

TEST(RdbCodecTest, LimitsTheExpansionOfSharedStreamFields) {
  ListpackBuilder node;
  for (const int value : {1000, 0, 1}) node.add_integer(value);
  node.add_string(std::string(10'000, 'f'));
  node.add_integer(0);
  for (int sequence = 0; sequence < 1000; ++sequence) {
    for (const int value : {2, 0, sequence, 7, 4}) node.add_integer(value);
  }
  EXPECT_THAT(get_error("\x15\1" + encode_string(store::StreamId{1, 0}.encode()) +
                        encode_string(node.finish())),
              HasSubstr("expands to more than 1048576 bytes"));
}

TEST(RdbCodecTest, LibrariesSurviveARoundTrip) {
  const std::string payload = dump_libraries({{"first", "second"}});
  EXPECT_THAT(restore_libraries(*open_payload(payload), kMaxDecodedBytes).value(),
              ElementsAre("first", "second"));
}

class RecordingVisitor : public FileVisitor {
 public:
  Status visit_key(const FileKey& key) override {
    items.push_back(fmt::format("{} {} {}", key.database, key.name, key.deadline.value_or(-1)));
    return {};
  }
  Status visit_function_library(std::string_view source) override {
    items.emplace_back(source);
    return {};
  }

  std::vector<std::string> items;
};

std::string make_file(std::string_view body) {
  std::string file = "REDIS0011" + std::string(body) + '\xFF';
  ByteWriter(file).write_fixed(compute_crc64(file));
  return file;
}

TEST(RdbFileTest, DeadlineAppliesOnlyToTheNextKey) {
  RecordingVisitor visitor;
  ASSERT_TRUE(read_file(
      make_file("\xF5\3lib\xFD\2\0\0\0\xF9\1\0\1a\1v\xFE\3\1\5empty\0\0\1b\xC0\7"s), visitor));
  EXPECT_THAT(visitor.items, ElementsAre("lib", "0 a 2000", "3 b -1"));
}

TEST(RdbFileTest, WrittenFileHasTheVersionOfItsDialect) {
  for (const auto& [dialect, header] :
       {std::pair(Dialect::kValkey, "VALKEY080"), std::pair(Dialect::kRedis, "REDIS0012")}) {
    const std::filesystem::path path = testing::TempDir() + generate_random_hex(16);
    const std::unique_ptr<FileWriter> writer = FileWriter::create(path, dialect).value();
    for (const Value& value : make_values()) {
      ASSERT_TRUE(writer->add_key(std::to_string(value.index()), dump_value(make_view(value)), 9));
    }
    EXPECT_FALSE(std::filesystem::exists(path));
    ASSERT_TRUE(writer->finish());
    const MappedFile file = MappedFile::open(path).value();
    std::filesystem::remove(path);
    EXPECT_TRUE(file.get_contents().starts_with(header));
    RecordingVisitor visitor;
    ASSERT_TRUE(read_file(file.get_contents(), visitor));
    EXPECT_THAT(visitor.items, ElementsAre("0 0 9", "0 1 9", "0 2 9", "0 3 9", "0 4 9", "0 5 9"));
  }
}

TEST(RdbFileTest, WrittenStreamHasCountersThatRedisAccepts) {
  const auto dump_stream = [](std::uint64_t added_count, std::optional<std::int64_t> read_count) {
    store::SortedSet records;
    store::StreamBuilder stream(records);
    stream.append_entry({1, 0}, std::array<std::string_view, 2>{"name", "value"});
    stream.put_metadata({.last_id = {1, 0}, .added_count = added_count});
    stream.put_group({"group", {1, 0}, read_count});
    return dump_value(store::StreamReader(records));
  };
  for (const auto& [payload, expected] :
       {std::pair(dump_stream(3, 5), dump_stream(3, 3)),
        std::pair(dump_stream(0, 5), dump_stream(1, 1)),
        std::pair(dump_stream(UINT64_MAX, 5), dump_stream(INT64_MAX, 5)),
        std::pair(dump_stream(3, std::nullopt), dump_stream(3, std::nullopt))}) {
    const std::filesystem::path path = testing::TempDir() + generate_random_hex(16);
    const std::unique_ptr<FileWriter> writer = FileWriter::create(path, Dialect::kRedis).value();
    ASSERT_TRUE(writer->add_key("stream", payload, std::nullopt));
    ASSERT_TRUE(writer->finish());
    const MappedFile file = MappedFile::open(path).value();
    std::filesystem::remove(path);
    EXPECT_TRUE(file.get_contents().contains(open_payload(expected)->data.substr(1)));
  }
}

struct NameCollector final : EncodedFileVisitor {
  Status visit_key(EncodedKey key) override {
    names += fmt::format("{}{}", key.database, key.name);
    return {};
  }
  Status visit_function_library(std::string_view /*source*/) override { return {}; }

  std::string names;
};

TEST(RdbFileTest, PartsOfAGrowingFileHaveEachKeyOnce) {
  const std::string file = make_file("\xF5\3lib\0\1a\1v\xFE\3\0\1b"s +
                                     encode_string(std::string(100, '\xFF')) + "\0\1c\1v"s);
  for (std::size_t part_bytes = 1; part_bytes <= file.size(); ++part_bytes) {
    std::string_view contents = file;
    const auto get_prefix = [&](std::size_t min_bytes) {
      return FilePrefix{contents.substr(0, min_bytes), min_bytes > contents.size()};
    };
    NameCollector collector;
    const auto read_part = [&](const FilePart& part) { EXPECT_TRUE(part(collector)); };
    EXPECT_THAT(divide_file(get_prefix, part_bytes, read_part).value(), ElementsAre("lib"));
    EXPECT_EQ(collector.names, "0a3b3c") << part_bytes;
    contents.remove_suffix(1);
    EXPECT_FALSE(divide_file(get_prefix, part_bytes, read_part)) << part_bytes;
  }
}

TEST(RdbFileTest, EveryDamagedOrMissingByteIsRefused) {
  const std::string file = make_file("\0\3key\5value"s);
  RecordingVisitor visitor;
  for (std::size_t offset = 0; offset < file.size(); ++offset) {
    std::string damaged = file;
    damaged[offset] ^= 1;
    EXPECT_FALSE(read_file(damaged, visitor)) << offset;
    EXPECT_FALSE(read_file(file.substr(0, offset), visitor)) << offset;
  }
  EXPECT_THAT(read_file(file.substr(0, 17), visitor).error().message, HasSubstr("in key \"key\""));
  EXPECT_THAT(read_file("REDIS0099", visitor).error().message, HasSubstr("version 99"));
}

}  // namespace
}  // namespace keelkv::rdb
