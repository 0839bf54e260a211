#include "bench/dataset.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/types.h"
#include "bench/random_generator.h"

namespace keelkv::bench {
namespace {

constexpr std::string_view kMemberPrefix = "user";
constexpr int kScoreVersionBits = 31;
constexpr std::uint64_t kRatingCount = 1'000'000;

// `per_10000` of all items have a size in [min_size, max_size].
struct SizeClass {
  std::uint32_t per_10000;
  std::uint32_t min_size;
  std::uint32_t max_size;
};

constexpr std::array kSessionBytes{SizeClass{9000, 50, 250}, SizeClass{1000, 250, 1000}};
constexpr std::array kInventorySizes{SizeClass{9000, 10, 40}, SizeClass{980, 40, 200},
                                     SizeClass{20, 200, 1500}};
constexpr std::array kMatchBytes{SizeClass{9900, 300, 2 * kKiB}, SizeClass{95, 2 * kKiB, 32 * kKiB},
                                 SizeClass{5, 32 * kKiB, 256 * kKiB}};

// The result is independent of the seed, so that runs with different seeds do the same amount of
// work.
template <std::size_t kClassCount>
std::uint32_t choose_size(const std::array<SizeClass, kClassCount>& classes, Item item) {
  RandomGenerator random(std::uint64_t{classes.back().max_size} << 32 | item);
  std::uint32_t position = random.generate_below(10'000);
  const SizeClass* chosen = classes.data();
  while (position >= chosen->per_10000) position -= (chosen++)->per_10000;
  return chosen->min_size + random.generate_below(chosen->max_size - chosen->min_size + 1);
}

std::vector<std::string> make_hash_tags() {
  // Three of these characters reach all 16,384 slots.
  constexpr std::string_view kAlphabet =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  std::vector<std::string> tags(kSlotCount);
  for (const char first : kAlphabet) {
    for (const char second : kAlphabet) {
      for (const char third : kAlphabet) {
        const std::string tag{'{', first, second, third, '}'};
        tags[get_key_slot(tag)] = tag;
      }
    }
  }
  return tags;
}

}  // namespace

Name& Name::append(std::string_view text) {
  size_ += text.copy(bytes_.data() + size_, bytes_.size() - size_);
  return *this;
}

Name& Name::append_hex(std::uint32_t value, std::size_t digit_count) {
  for (std::size_t index = digit_count; index-- > 0; value >>= 4) {
    bytes_[size_ + index] = "0123456789abcdef"[value & 0xF];
  }
  size_ += digit_count;
  return *this;
}

std::optional<std::uint32_t> parse_hex(std::string_view text) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, 16);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

Dataset::Dataset(const DatasetOptions& options)
    : options_(options),
      hash_tags_(make_hash_tags()),
      first_members_(options.leaderboard_count),
      member_counts_(options.leaderboard_count) {
  for (std::uint64_t item = 0; item < options.item_count; item += kMembersPerBlock) {
    const std::uint32_t leaderboard = get_leaderboard(item);
    if (member_counts_[leaderboard] == 0) first_members_[leaderboard] = item;
    member_counts_[leaderboard] +=
        std::min<std::uint64_t>(kMembersPerBlock, options.item_count - item);
  }
}

Name Dataset::make_key(std::string_view prefix, Item item) const {
  Name key;
  key.append(prefix).append(hash_tags_[get_slot(item)]);
  return key.append_hex(options_.seed, 6).append_hex(item, 8);
}

Name Dataset::make_short_key(Item item) const {
  // A slot holds at most kMaxItemsPerSlot consecutive items, so five digits tell them apart.
  Name key;
  return key.append(hash_tags_[get_slot(item)]).append_hex(options_.seed, 6).append_hex(item, 5);
}

std::size_t Dataset::get_session_bytes(Item item) const { return choose_size(kSessionBytes, item); }

std::size_t Dataset::get_match_bytes(Item item) const { return choose_size(kMatchBytes, item); }

void Dataset::write_value(Item item, Version version, std::size_t size, char* output) const {
  std::string_view(Name().append_hex(version, kMinValueBytes)).copy(output, kMinValueBytes);
  RandomGenerator random(hash_item(item, version));
  // The values consist of printable characters with six random bits each, so compression gains at
  // most a quarter.
  const auto generate_characters = [&random] {
    return (random.generate_word() & 0x3F3F3F3F3F3F3F3F) + 0x3030303030303030;
  };
  std::size_t offset = kMinValueBytes;
  for (; offset + sizeof(std::uint64_t) <= size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t characters = generate_characters();
    std::memcpy(output + offset, &characters, sizeof(characters));
  }
  const std::uint64_t characters = generate_characters();
  std::memcpy(output + offset, &characters, size - offset);
}

std::optional<Version> Dataset::parse_value(Item item, std::size_t size,
                                            std::string_view value) const {
  const std::optional<Version> version = parse_hex(value.substr(0, kMinValueBytes));
  if (!version || value.size() != size) return std::nullopt;
  thread_local std::string expected;
  if (expected.size() < size) expected.resize(size);
  write_value(item, *version, size, expected.data());
  return expected.starts_with(value) ? version : std::nullopt;
}

std::uint32_t Dataset::get_inventory_size(Item item) const {
  return choose_size(kInventorySizes, item);
}

std::uint32_t Dataset::get_quantity(Item item, std::uint32_t inventory_index) const {
  return hash_item(item, inventory_index) % 10'000;
}

std::uint32_t Dataset::get_leaderboard(Item item) const {
  const std::uint64_t block_start = item - item % kMembersPerBlock;
  return block_start * options_.leaderboard_count / options_.item_count;
}

Name Dataset::make_member(Item item) { return Name().append(kMemberPrefix).append_hex(item, 8); }

std::optional<Item> Dataset::parse_member(std::string_view member) {
  if (!member.starts_with(kMemberPrefix)) return std::nullopt;
  return parse_hex(member.substr(kMemberPrefix.size()));
}

// The score is below 2^53, so a double holds it exactly.
std::int64_t Dataset::compute_score(Item item, Version version) const {
  return (hash_item(item, version) % kRatingCount) << kScoreVersionBits | version;
}

std::optional<Version> Dataset::parse_score(Item item, std::int64_t score) const {
  const Version version = score & ((std::int64_t{1} << kScoreVersionBits) - 1);
  return score == compute_score(item, version) ? std::optional(version) : std::nullopt;
}

std::uint64_t Dataset::hash_item(Item item, std::uint32_t detail) const {
  const std::uint64_t key =
      RandomGenerator(std::uint64_t{options_.seed} << 32 | item).generate_word();
  return RandomGenerator(key + detail).generate_word();
}

}  // namespace keelkv::bench
