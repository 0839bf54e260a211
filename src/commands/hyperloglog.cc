#include "commands/hyperloglog.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>

#include "base/bytes.h"
#include "commands/command_error.h"

namespace keelkv::commands::hyperloglog {
namespace {

constexpr int kIndexBits = 14;
constexpr int kRegisterBits = 6;
constexpr unsigned kRegisterMask = (1U << kRegisterBits) - 1;
// The hash bits that are left for the run of zeros.
constexpr int kPatternBits = 64 - kIndexBits;

constexpr std::string_view kMagic = "HYLL";
constexpr std::size_t kEncodingOffset = 4;
constexpr std::size_t kCachedCountOffset = 8;
constexpr std::size_t kHeaderBytes = 16;
constexpr std::size_t kDenseBytes = kHeaderBytes + (kRegisterCount * kRegisterBits / 8);
constexpr char kDenseEncoding = 0;
constexpr char kSparseEncoding = 1;
constexpr char kStaleFlag = '\x80';

constexpr std::size_t kMaxSparseBytes = 3000;
constexpr std::uint8_t kMaxSparseValue = 32;
constexpr std::size_t kMaxValueRunLength = 4;
constexpr std::size_t kMaxShortZeroRunLength = 64;

using Histogram = std::array<std::uint32_t, kRegisterMask + 1>;

struct Run {
  std::size_t length = 0;
  std::uint8_t value = 0;
};

// Computes MurmurHash64A with Redis's seed, which the format fixes.
std::uint64_t compute_hash(std::string_view bytes) {
  constexpr std::uint64_t kMultiplier = 0xC6A4A7935BD1E995;
  const auto mix_high_bits = [](std::uint64_t value) { return value ^ (value >> 47); };
  std::uint64_t hash = 0xADC83B19 ^ (bytes.size() * kMultiplier);
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    hash ^= mix_high_bits(load_unaligned<std::uint64_t>(bytes.data()) * kMultiplier) * kMultiplier;
    hash *= kMultiplier;
  }
  if (!bytes.empty()) {
    std::uint64_t tail = 0;
    std::memcpy(&tail, bytes.data(), bytes.size());
    hash = (hash ^ tail) * kMultiplier;
  }
  return mix_high_bits(mix_high_bits(hash) * kMultiplier);
}

[[noreturn]] void throw_corruption_error() {
  throw_error("INVALIDOBJ Corrupted HLL object detected");
}

std::string make_header(char encoding) {
  std::string header(kMagic);
  header.resize(kHeaderBytes);
  header[kEncodingOffset] = encoding;
  header.back() = kStaleFlag;
  return header;
}

// Decodes the run at `offset` and advances past it.
Run read_run(std::string_view sketch, std::size_t& offset) {
  const auto read_byte = [&]() -> unsigned {
    if (offset == sketch.size()) throw_corruption_error();
    return static_cast<std::uint8_t>(sketch[offset++]);
  };
  const unsigned opcode = read_byte();
  if (opcode >= 0x80) {
    return {.length = (opcode & 3) + 1,
            .value = static_cast<std::uint8_t>(((opcode >> 2) & 31) + 1)};
  }
  return {.length = (opcode >= 0x40 ? ((opcode & 0x3F) << 8) | read_byte() : opcode) + 1};
}

void append_run(Run run, std::string& output) {
  if (run.value == 0 && run.length > 0) {
    if (run.length > kMaxShortZeroRunLength)
      output += static_cast<char>(0x40 | ((run.length - 1) >> 8));
    output += static_cast<char>(run.length - 1);
    return;
  }
  while (run.length > 0) {
    const std::size_t length = std::min(run.length, kMaxValueRunLength);
    output += static_cast<char>(0x80 | ((run.value - 1) << 2) | (length - 1));
    run.length -= length;
  }
}

// Calls `visit(first_index, run)` for each run of a sparse sketch.
void visit_runs(std::string_view sketch, auto visit) {
  std::size_t index = 0;
  for (std::size_t offset = kHeaderBytes; offset < sketch.size();) {
    const Run run = read_run(sketch, offset);
    if (index + run.length > kRegisterCount) throw_corruption_error();
    visit(index, run);
    index += run.length;
  }
  if (index != kRegisterCount) throw_corruption_error();
}

// Spreads each six bytes of a dense sketch over eight registers.
Registers unpack_registers(std::string_view sketch) {
  Registers registers;
  const char* group = sketch.data() + kHeaderBytes;
  for (std::size_t index = 0; index < kRegisterCount; index += 8, group += 6) {
    // Loads the two preceding bytes too, so that the last group does not read past the end.
    std::uint64_t bits = load_unaligned<std::uint64_t>(group - 2) >> 16;
    bits = (bits & 0xFFFFFF) | ((bits >> 24) << 32);
    bits = (bits & 0x00000FFF00000FFF) | ((bits & 0x00FFF00000FFF000) << 4);
    bits = (bits & 0x003F003F003F003F) | ((bits & 0x0FC00FC00FC00FC0) << 2);
    store_unaligned(&registers[index], bits);
  }
  return registers;
}

std::string encode_dense(const Registers& registers) {
  std::string sketch = make_header(kDenseEncoding);
  sketch.resize(kDenseBytes);
  char* group = sketch.data() + kHeaderBytes;
  for (std::size_t index = 0; index < kRegisterCount; index += 4, group += 3) {
    const std::uint32_t bits = registers[index] | (registers[index + 1] << 6) |
                               (registers[index + 2] << 12) | (registers[index + 3] << 18);
    std::memcpy(group, &bits, 3);
  }
  return sketch;
}

// Computes the series sigma and tau of Ertl, "New cardinality estimation algorithms for HyperLogLog
// sketches", which correct for empty and for saturated registers.
double compute_sigma(double fraction) {
  double sum = fraction;
  double previous_sum = -1;
  for (double weight = 1; sum != previous_sum; weight *= 2) {
    fraction *= fraction;
    previous_sum = sum;
    sum += fraction * weight;
  }
  return sum;
}

double compute_tau(double fraction) {
  if (fraction == 0 || fraction == 1) return 0;
  double sum = 1 - fraction;
  double previous_sum = -1;
  for (double weight = 0.5; sum != previous_sum; weight /= 2) {
    fraction = std::sqrt(fraction);
    previous_sum = sum;
    sum -= (1 - fraction) * (1 - fraction) * weight;
  }
  return sum / 3;
}

std::uint64_t estimate_from_histogram(const Histogram& histogram) {
  if (histogram[0] == kRegisterCount) return 0;
  constexpr double kCount = kRegisterCount;
  double denominator = kCount * compute_tau((kCount - histogram[kPatternBits + 1]) / kCount);
  for (int value = kPatternBits; value >= 1; --value) {
    denominator = (denominator + histogram[value]) / 2;
  }
  denominator += kCount * compute_sigma(histogram[0] / kCount);
  const double estimate = 0.5 / std::numbers::ln2 * kCount * kCount / denominator;
  return std::llround(std::min(estimate, 0x1p62));
}

}  // namespace

Observation observe_element(std::string_view element) {
  const std::uint64_t hash = compute_hash(element);
  const int zero_count = std::min(std::countr_zero(hash >> kIndexBits), kPatternBits);
  return {.index = hash % kRegisterCount, .value = static_cast<std::uint8_t>(zero_count + 1)};
}

void validate_header(std::string_view sketch) {
  if (sketch.size() < kHeaderBytes || !sketch.starts_with(kMagic) ||
      (is_dense(sketch) ? sketch.size() != kDenseBytes
                        : sketch[kEncodingOffset] != kSparseEncoding)) {
    throw_error("WRONGTYPE Key is not a valid HyperLogLog string value.");
  }
}

bool is_dense(std::string_view sketch) { return sketch[kEncodingOffset] == kDenseEncoding; }

std::string make_empty_sketch() {
  std::string sketch = make_header(kSparseEncoding);
  append_run({.length = kRegisterCount}, sketch);
  return sketch;
}

std::string encode_sketch(const Registers& registers) {
  // Each run takes a byte at least. Blocks of a fixed size let the compiler vectorize the count.
  constexpr std::size_t kBlockSize = 128;
  std::size_t min_run_count = 0;
  for (std::size_t first = 0; first + kBlockSize < kRegisterCount; first += kBlockSize) {
    std::uint8_t change_count = 0;
    for (std::size_t index = 0; index < kBlockSize; ++index) {
      change_count += registers[first + index] != registers[first + index + 1] ? 1 : 0;
    }
    min_run_count += change_count;
    if (min_run_count > kMaxSparseBytes) return encode_dense(registers);
  }
  std::string sketch = make_header(kSparseEncoding);
  for (const auto* begin = registers.begin(); begin != registers.end();) {
    const std::uint8_t value = *begin;
    const auto* end =
        std::find_if(begin, registers.end(), [=](auto other) { return other != value; });
    if (value > kMaxSparseValue || sketch.size() > kMaxSparseBytes) return encode_dense(registers);
    append_run({.length = static_cast<std::size_t>(end - begin), .value = value}, sketch);
    begin = end;
  }
  return sketch.size() > kMaxSparseBytes ? encode_dense(registers) : sketch;
}

void merge_sketch(std::string_view sketch, Registers& registers) {
  if (is_dense(sketch)) {
    const Registers others = unpack_registers(sketch);
    for (std::size_t index = 0; index < kRegisterCount; ++index) {
      registers[index] = std::max(registers[index], others[index]);
    }
    return;
  }
  visit_runs(sketch, [&](std::size_t first_index, Run run) {
    for (std::size_t index = first_index; run.value != 0 && index < first_index + run.length;
         ++index) {
      registers[index] = std::max(registers[index], run.value);
    }
  });
}

std::optional<Patch> update_dense_sketch(std::string_view sketch, Observation observation) {
  const std::size_t first_bit = observation.index * kRegisterBits;
  const std::size_t offset = std::min(kHeaderBytes + (first_bit / 8), kDenseBytes - 2);
  const std::size_t shift = first_bit - (8 * (offset - kHeaderBytes));
  unsigned bits = load_unaligned<std::uint16_t>(&sketch[offset]);
  if (((bits >> shift) & kRegisterMask) >= observation.value) return std::nullopt;
  bits = (bits & ~(kRegisterMask << shift)) | (unsigned{observation.value} << shift);
  return Patch{.offset = offset, .bytes = {static_cast<char>(bits), static_cast<char>(bits >> 8)}};
}

bool update_sketch(std::string& sketch, Observation observation) {
  if (is_dense(sketch)) {
    const std::optional<Patch> patch = update_dense_sketch(sketch, observation);
    if (patch) sketch.replace(patch->offset, patch->bytes.size(), patch->bytes);
    return patch.has_value();
  }
  std::size_t run_offset = 0;
  std::size_t next_offset = kHeaderBytes;
  std::size_t next_index = 0;
  Run run;
  while (next_index <= observation.index) {
    run_offset = next_offset;
    run = read_run(sketch, next_offset);
    next_index += run.length;
  }
  if (run.value >= observation.value) return false;
  std::string replacement;
  if (observation.value <= kMaxSparseValue) {
    const std::size_t following_count = next_index - observation.index - 1;
    append_run({.length = run.length - following_count - 1, .value = run.value}, replacement);
    append_run({.length = 1, .value = observation.value}, replacement);
    append_run({.length = following_count, .value = run.value}, replacement);
  }
  if (replacement.empty() || sketch.size() + replacement.size() > kMaxSparseBytes) {
    Registers registers{};
    merge_sketch(sketch, registers);
    registers[observation.index] = observation.value;
    sketch = encode_dense(registers);
  } else {
    sketch.replace(run_offset, next_offset - run_offset, replacement);
    sketch[kHeaderBytes - 1] |= kStaleFlag;
  }
  return true;
}

std::optional<Patch> invalidate_cached_count(std::string_view sketch) {
  if ((sketch[kHeaderBytes - 1] & kStaleFlag) != 0) return std::nullopt;
  return Patch{.offset = kHeaderBytes - 1, .bytes = {kStaleFlag}};
}

std::uint64_t estimate_count(const Registers& registers) {
  // One histogram for each lane, so that equal neighbors do not wait for each other's increment.
  constexpr std::size_t kLaneCount = sizeof(std::uint64_t);
  std::array<Histogram, kLaneCount> lanes{};
  Histogram histogram{};
  for (std::size_t index = 0; index < kRegisterCount; index += kLaneCount) {
    if (load_unaligned<std::uint64_t>(&registers[index]) == 0) continue;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) ++lanes[lane][registers[index + lane]];
  }
  histogram[0] = kRegisterCount;
  for (std::size_t value = 1; value < histogram.size(); ++value) {
    for (const Histogram& lane : lanes) histogram[value] += lane[value];
    histogram[0] -= histogram[value];
  }
  return estimate_from_histogram(histogram);
}

std::uint64_t estimate_count(std::string_view sketch) {
  if ((sketch[kHeaderBytes - 1] & kStaleFlag) == 0) {
    return load_unaligned<std::uint64_t>(&sketch[kCachedCountOffset]);
  }
  if (is_dense(sketch)) return estimate_count(unpack_registers(sketch));
  Histogram histogram{};
  visit_runs(sketch, [&](std::size_t /*index*/, Run run) { histogram[run.value] += run.length; });
  return estimate_from_histogram(histogram);
}

}  // namespace keelkv::commands::hyperloglog
