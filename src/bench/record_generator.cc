#include "bench/record_generator.h"

#include <fmt/format.h>

#include "base/bytes.h"

namespace keelkv::bench {
namespace {

constexpr auto kWords = std::to_array<std::string_view>(
    {"ability",  "account", "armor",    "assist",     "attack", "badge",     "battle",  "bonus",
     "champion", "clan",    "cooldown", "critical",   "damage", "death",     "defense", "dragon",
     "duration", "elite",   "energy",   "experience", "flame",  "frost",     "gold",    "guild",
     "healing",  "hero",    "item",     "kill",       "lane",   "league",    "level",   "loot",
     "magic",    "mana",    "match",    "minion",     "mount",  "objective", "party",   "potion",
     "quest",    "rank",    "rarity",   "region",     "reward", "rune",      "score",   "season",
     "shadow",   "shield",  "skill",    "skin",       "slot",   "speed",     "spell",   "streak",
     "team",     "tier",    "time",     "total",      "tower",  "upgrade",   "vision",  "weapon"});

constexpr std::string_view kGzipHeader{"\x1F\x8B\x08\0\0\0\0\0\0\x03", 10};
constexpr std::size_t kMeasuredRecordCount = 256;

// A gzip stream is as good as random after its header.
void append_compressed_record(RandomGenerator& random, std::string& output) {
  output.append(kGzipHeader);
  for (std::uint32_t count = 18 + random.generate_below(60); count > 0; --count) {
    ByteWriter(output).write_fixed(random.generate_word());
  }
}

}  // namespace

std::string make_identifier(std::uint64_t seed, int word_count) {
  RandomGenerator random(seed);
  std::string identifier;
  for (int index = 0; index < word_count; ++index) {
    identifier.append(index == 0 ? "" : "_").append(kWords[random.generate_below(kWords.size())]);
  }
  return identifier;
}

RecordGenerator::RecordGenerator(const DatasetOptions& options)
    : format_(options.record_format), given_records_(options.records) {
  if (options.workload != WorkloadKind::kPlayers) return;
  for (std::size_t index = 0; index < kSchemaCount; ++index) {
    Schema& schema = schemas_[index];
    // The schemas do not depend on the dataset's seed, so every generator has the same game.
    RandomGenerator random(index);
    const std::size_t field_count = 9 + random.generate_below(38);
    for (std::size_t number = 1; number <= field_count; ++number) {
      schema.fields.push_back(make_field(number, random));
    }
    std::string records;
    for (std::size_t seed = 0; seed < kMeasuredRecordCount; ++seed) {
      append_record(index, seed, records);
    }
    schema.mean_record_bytes = records.size() / kMeasuredRecordCount;
  }
}

RecordGenerator::SchemaField RecordGenerator::make_field(std::size_t field_number,
                                                         RandomGenerator& random) const {
  // These are cumulative percentages of the fields. The rest are small numbers.
  constexpr std::uint32_t kUniqueTextEnd = 5;
  const std::uint32_t name_end = format_ == RecordFormat::kJson ? 42 : 32;
  const std::uint32_t timestamp_end = name_end + 5;
  constexpr std::uint32_t kAmountEnd = 62;
  const std::uint32_t kind = random.generate_below(100);
  SchemaField field;
  const std::uint64_t name_seed = random.generate_word();
  if (format_ == RecordFormat::kJson) {
    field.encoded_name =
        fmt::format("\"{}\":", make_identifier(name_seed, name_seed % 3 == 0 ? 1 : 2));
  } else {
    ByteWriter(field.encoded_name).write_varint(field_number << 3 | (kind < name_end ? 2 : 0));
  }
  if (kind < kUniqueTextEnd) {
    field.is_unique_text = true;
  } else if (kind >= name_end && kind < kAmountEnd) {
    field.min_number = kind < timestamp_end ? 1'700'000'000 : 0;
    field.number_count = kind < timestamp_end ? 50'000'000 : 256 << random.generate_below(9);
  } else {
    const std::uint32_t value_count = 2 << random.generate_below(7);
    for (std::uint32_t index = 0; index < value_count; ++index) {
      std::string& value = field.encoded_values.emplace_back(field.encoded_name);
      const std::uint64_t seed = random.generate_word();
      if (kind < name_end) {
        append_text(make_identifier(seed, 1 + seed % 3), value);
      } else {
        append_number(index, value);
      }
    }
  }
  return field;
}

void RecordGenerator::append_record(std::size_t schema_index, std::uint64_t seed,
                                    std::string& output) const {
  RandomGenerator random(seed);
  if (given_records_) {
    // Each schema has its own part of the file, so similar records should be adjacent in it.
    const std::size_t count = given_records_->size();
    output.append(
        (*given_records_)[(schema_index * count + random.generate_below(count)) / kSchemaCount]);
    return;
  }
  if (format_ == RecordFormat::kCompressed) return append_compressed_record(random, output);
  const bool is_json = format_ == RecordFormat::kJson;
  char separator = '{';
  for (const SchemaField& field : schemas_[schema_index].fields) {
    if (is_json) output.push_back(std::exchange(separator, ','));
    append_field(field, random, output);
  }
  if (is_json) output.push_back('}');
}

void RecordGenerator::append_field(const SchemaField& field, RandomGenerator& random,
                                   std::string& output) const {
  if (!field.encoded_values.empty()) {
    // The first values are the most frequent.
    const double fraction = random.generate_fraction();
    const double position = fraction * fraction * fraction * field.encoded_values.size();
    output.append(field.encoded_values[static_cast<std::size_t>(position)]);
    return;
  }
  output.append(field.encoded_name);
  if (field.is_unique_text) {
    append_text(fmt::format("{:015x}", random.generate_word() >> 4), output);
  } else {
    append_number(field.min_number + random.generate_below(field.number_count), output);
  }
}

void RecordGenerator::append_number(std::uint64_t number, std::string& output) const {
  if (format_ == RecordFormat::kJson) {
    const fmt::format_int digits(number);
    output.append(digits.data(), digits.size());
  } else {
    ByteWriter(output).write_varint(number);
  }
}

void RecordGenerator::append_text(std::string_view text, std::string& output) const {
  if (format_ == RecordFormat::kJson) {
    output.append("\"").append(text).append("\"");
  } else {
    ByteWriter(output).write_string(text);
  }
}

}  // namespace keelkv::bench
