// This file implements HyperLogLog sketches in Redis's string format, so that values move between
// the systems.
//
//   "HYLL" | encoding (1) | unused (3) | cached count (8, top bit set if stale) | registers
//
// The dense encoding (0) packs 16,384 registers of 6 bits, lowest bit first. The sparse encoding
// (1) is a sequence of runs: 00xxxxxx (x + 1 zeros), 01xxxxxx yyyyyyyy (xy + 1 zeros), and
// 1vvvvvxx (x + 1 registers of value v + 1).
//
// Functions throw CommandError for a malformed sketch.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace keelkv::commands::hyperloglog {

inline constexpr std::size_t kRegisterCount = 16384;

using Registers = std::array<std::uint8_t, kRegisterCount>;

// Holds what adding an element asks of a sketch: register `index` must be at least `value`.
struct Observation {
  std::size_t index = 0;
  std::uint8_t value = 0;
};

// These are bytes to overwrite in a sketch.
struct Patch {
  std::size_t offset = 0;
  std::string bytes;
};

Observation observe_element(std::string_view element);

// Checks the header. The other functions require that it passed.
void validate_header(std::string_view sketch);

bool is_dense(std::string_view sketch);
std::string make_empty_sketch();
std::string encode_sketch(const Registers& registers);

// Raises each of `registers` to its value in `sketch`.
void merge_sketch(std::string_view sketch, Registers& registers);

// Returns nullopt if the dense `sketch` does not change.
std::optional<Patch> update_dense_sketch(std::string_view sketch, Observation observation);

// Updates a sketch of either encoding, which may become dense. Returns whether it changed.
bool update_sketch(std::string& sketch, Observation observation);

// Returns nullopt if the cached count is already marked as stale.
std::optional<Patch> invalidate_cached_count(std::string_view sketch);

std::uint64_t estimate_count(const Registers& registers);
std::uint64_t estimate_count(std::string_view sketch);

}  // namespace keelkv::commands::hyperloglog
