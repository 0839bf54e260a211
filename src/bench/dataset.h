// Computes keys and values from the seed, so a reply can be checked without storing the data.
//
// By default, items are spread over the hash slots in order. A thread that owns a range of items
// therefore talks to a few shards only, and its pipelines stay full however many shards there are.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "bench/options.h"
#include "bench/record_generator.h"

namespace keelkv::bench {

using Item = std::uint32_t;
// Counts the writes to one value. The loaded data has version 0.
using Version = std::uint32_t;

// Represents a key, member or field name, built without allocation.
class Name {
 public:
  Name& append(std::string_view text);
  Name& append_hex(std::uint32_t value, std::size_t digit_count);
  operator std::string_view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 40> bytes_;
  std::size_t size_ = 0;
};

std::optional<std::uint32_t> parse_hex(std::string_view text);

// It is immutable, so threads share it.
class Dataset {
 public:
  static constexpr std::uint32_t kPlayersPerMatch = 8;
  // The members of one block belong to the same leaderboard, and one command loads them.
  static constexpr std::uint32_t kMembersPerBlock = 64;
  // A value starts with its version in hexadecimal.
  static constexpr std::uint32_t kMinValueBytes = 8;
  static constexpr std::uint32_t kMaxItemsPerSlot = 1 << 20;
  static constexpr std::uint32_t kMaxSeed = 0xFFFFFF;

  explicit Dataset(const DatasetOptions& options);

  const DatasetOptions& get_options() const { return options_; }
  const RecordGenerator& get_records() const { return records_; }
  Slot get_slot(Item item) const {
    const auto [first, last] = options_.slots;
    // Multiplying by a prime above kSlotCount permutes the slots of any range.
    constexpr std::uint64_t kScatterFactor = 26'513;
    const std::uint64_t slot_count = last - first + 1;
    const std::uint64_t index = item * slot_count / options_.item_count;
    return first + (options_.scatters_slots ? index * kScatterFactor % slot_count : index);
  }
  // Returns a range that includes the slots of the items from `first` to `last`.
  SlotRange get_slot_range(Item first, Item last) const {
    return options_.scatters_slots ? options_.slots : SlotRange{get_slot(first), get_slot(last)};
  }

  // Returns `prefix` followed by 19 bytes that identify the slot, the seed and `item`.
  Name make_key(std::string_view prefix, Item item) const;
  // Returns a key of 16 bytes.
  Name make_short_key(Item item) const;

  std::size_t get_session_bytes(Item item) const;
  std::size_t get_match_bytes(Item item) const;
  void write_value(Item item, Version version, std::size_t size, char* output) const;
  // Returns the version of `value`, or nothing unless write_value() produces it.
  std::optional<Version> parse_value(Item item, std::size_t size, std::string_view value) const;

  std::uint32_t get_inventory_size(Item item) const;
  std::uint32_t get_quantity(Item item, std::uint32_t inventory_index) const;

  std::uint32_t get_leaderboard(Item item) const;
  std::uint32_t get_member_count(Item item) const { return member_counts_[get_leaderboard(item)]; }
  // Returns the first item of `item`'s leaderboard, which determines that leaderboard's key and
  // slot.
  Item get_first_member(Item item) const { return first_members_[get_leaderboard(item)]; }
  // Returns a name of 12 bytes.
  static Name make_member(Item item);
  static std::optional<Item> parse_member(std::string_view member);
  std::int64_t compute_score(Item item, Version version) const;
  // Returns the version of `score`, or nothing unless compute_score() produces it.
  std::optional<Version> parse_score(Item item, std::int64_t score) const;

 private:
  std::uint64_t hash_item(Item item, std::uint32_t detail) const;

  DatasetOptions options_;
  RecordGenerator records_{options_};
  // Each slot has a hash tag such as {a0Z}.
  std::vector<std::string> hash_tags_;
  std::vector<Item> first_members_;
  std::vector<std::uint32_t> member_counts_;
};

}  // namespace keelkv::bench
