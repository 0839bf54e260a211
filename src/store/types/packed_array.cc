#include "store/types/packed_array.h"

#include <algorithm>
#include <bit>
#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace keelkv::store {
namespace {

// Stores source[i] + delta in destination[i], modulo 2^16. The ranges may overlap.
void move_offsets(std::uint16_t* destination, const std::uint16_t* source, std::size_t count,
                  std::uint16_t delta) {
  using Lanes = std::uint16_t __attribute__((vector_size(16)));
  constexpr std::size_t kLaneCount = sizeof(Lanes) / sizeof(std::uint16_t);
  if (destination != source) std::memmove(destination, source, count * sizeof(std::uint16_t));
  std::size_t index = 0;
  for (; index + kLaneCount <= count; index += kLaneCount) {
    Lanes lanes;
    std::memcpy(&lanes, destination + index, sizeof(lanes));
    lanes += delta;
    std::memcpy(destination + index, &lanes, sizeof(lanes));
  }
  for (; index < count; ++index) destination[index] += delta;
}

}  // namespace

std::size_t PackedArray::find_tag(std::size_t first_index, std::uint16_t tag,
                                  std::uint16_t other_tag) const {
  if (empty()) return 0;
  const std::size_t count = header_->count;
  const std::uint16_t* const tags = get_tags();
  std::size_t index = first_index;
#ifdef __SSE2__
  // A load may extend past the tags into the end offsets, which are as long.
  if (count >= 8) {
    const __m128i first = _mm_set1_epi16(static_cast<std::int16_t>(tag));
    const __m128i second = _mm_set1_epi16(static_cast<std::int16_t>(other_tag));
    for (; index < count; index += 8) {
      const __m128i lanes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(tags + index));
      const unsigned mask = _mm_movemask_epi8(
          _mm_or_si128(_mm_cmpeq_epi16(lanes, first), _mm_cmpeq_epi16(lanes, second)));
      if (mask != 0) return std::min(count, index + std::countr_zero(mask) / 2);
    }
  }
#endif
  for (; index < count; ++index) {
    if (tags[index] == tag || tags[index] == other_tag) return index;
  }
  return count;
}

void PackedArray::reallocate(std::size_t used_bytes) {
  KEELKV_CHECK(used_bytes <= kMaxBytes, "packed array of {} bytes", used_bytes);
  const std::size_t capacity_bytes = get_size_class(used_bytes);
  auto* header = reinterpret_cast<Header*>(allocate_bytes(capacity_bytes));
  if (header_ != nullptr) {
    std::memcpy(header, header_, header_->used_bytes);
    free_bytes(header_);
  } else {
    *header = {.count = 0, .used_bytes = sizeof(Header)};
  }
  header->capacity_bytes = capacity_bytes;
  header_ = header;
}

PackedArray PackedArray::clone() const {
  PackedArray copy;
  if (empty()) return copy;
  copy.header_ = reinterpret_cast<Header*>(allocate_bytes(header_->capacity_bytes));
  std::memcpy(copy.header_, header_, header_->used_bytes);
  return copy;
}

void PackedArray::shrink_if_sparse() {
  // The margin keeps alternating insertions and removals from reallocating each time.
  const std::size_t used_bytes = header_->used_bytes;
  if (get_size_class(used_bytes + used_bytes / 16 + 32) < header_->capacity_bytes) {
    reallocate(used_bytes);
  }
}

// Makes room for `count` records at `index`. The caller stores their tags and end offsets.
char* PackedArray::open_gap(std::size_t index, std::size_t count, std::size_t record_bytes) {
  const std::size_t old_used_bytes = empty() ? sizeof(Header) : header_->used_bytes;
  const std::size_t used_bytes = old_used_bytes + count * kOverheadBytesPerRecord + record_bytes;
  if (used_bytes > get_memory_bytes()) reallocate(used_bytes);

  const std::size_t tail_count = header_->count - index;
  const std::size_t offset = get_offset(index);
  const std::size_t tail_bytes = get_offset(header_->count) - offset;
  const std::uint16_t* const old_ends = get_ends();
  const char* const old_records = get_records();
  header_->count += count;
  header_->used_bytes = used_bytes;

  // The moves go from the highest address down. The later tags adjoin the earlier end offsets.
  std::memmove(get_records() + offset + record_bytes, old_records + offset, tail_bytes);
  std::memmove(get_records(), old_records, offset);
  move_offsets(get_ends() + index + count, old_ends + index, tail_count, record_bytes);
  std::memmove(get_tags() + index + count, get_tags() + index,
               (tail_count + index) * sizeof(std::uint16_t));
  return get_records() + offset;
}

char* PackedArray::insert_record(std::size_t index, std::uint16_t tag, std::size_t record_bytes) {
  char* const record = open_gap(index, 1, record_bytes);
  get_tags()[index] = tag;
  get_ends()[index] = get_offset(index) + record_bytes;
  return record;
}

char* PackedArray::insert_records(std::size_t index, std::span<const std::uint16_t> tags,
                                  std::span<const std::uint16_t> record_sizes) {
  std::size_t record_bytes = 0;
  for (const std::uint16_t size : record_sizes) record_bytes += size;
  char* const records = open_gap(index, tags.size(), record_bytes);
  std::copy(tags.begin(), tags.end(), get_tags() + index);
  std::size_t offset = get_offset(index);
  for (const std::uint16_t size : record_sizes) get_ends()[index++] = offset += size;
  return records;
}

void PackedArray::splice_records(std::size_t index, PackedArray& source, std::size_t first_index,
                                 std::size_t count) {
  if (count == 0) return;
  const std::size_t source_offset = source.get_offset(first_index);
  const std::size_t record_bytes = source.get_offset(first_index + count) - source_offset;
  std::memcpy(open_gap(index, count, record_bytes), source.get_records() + source_offset,
              record_bytes);
  std::copy_n(source.get_tags() + first_index, count, get_tags() + index);
  move_offsets(get_ends() + index, source.get_ends() + first_index, count,
               get_offset(index) - source_offset);
  source.erase_records(first_index, count);
}

char* PackedArray::resize_record(std::size_t index, std::size_t record_bytes) {
  const std::size_t offset = get_offset(index);
  const std::size_t old_end = get_ends()[index];
  const std::size_t end = offset + record_bytes;
  if (end != old_end) {
    const std::size_t used_bytes = header_->used_bytes + end - old_end;
    if (used_bytes > header_->capacity_bytes) reallocate(used_bytes);
    std::memmove(get_records() + end, get_records() + old_end,
                 get_offset(header_->count) - old_end);
    move_offsets(get_ends() + index, get_ends() + index, header_->count - index, end - old_end);
    header_->used_bytes = used_bytes;
    shrink_if_sparse();
  }
  return get_records() + offset;
}

void PackedArray::erase_records(std::size_t first_index, std::size_t count) {
  if (count == size()) {
    *this = PackedArray();
    return;
  }
  const std::size_t tail_count = header_->count - first_index - count;
  const std::size_t offset = get_offset(first_index);
  const std::size_t tail_offset = get_offset(first_index + count);
  const std::size_t tail_bytes = get_offset(header_->count) - tail_offset;
  const std::uint16_t* const old_ends = get_ends();
  const char* const old_records = get_records();
  header_->count -= count;
  header_->used_bytes -= count * kOverheadBytesPerRecord + tail_offset - offset;

  // The moves go from the lowest address up. The later tags adjoin the earlier end offsets.
  std::memmove(get_tags() + first_index, get_tags() + first_index + count,
               (tail_count + first_index) * sizeof(std::uint16_t));
  move_offsets(get_ends() + first_index, old_ends + first_index + count, tail_count,
               offset - tail_offset);
  std::memmove(get_records(), old_records, offset);
  std::memmove(get_records() + offset, old_records + tail_offset, tail_bytes);
  shrink_if_sparse();
}

}  // namespace keelkv::store
