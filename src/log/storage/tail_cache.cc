#include "log/storage/tail_cache.h"

#include <algorithm>
#include <utility>

namespace keelkv::log {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kPrefetchBytes = 4 * kCacheLineBytes;

}  // namespace

std::size_t Chunk::find_entry(Lsn lsn) const {
  const auto next = std::ranges::upper_bound(entry_starts, lsn, {}, &EntryStart::first_lsn);
  return next - entry_starts.begin() - 1;
}

void TailCache::append(const EntryView& entry, std::uint64_t file_id, std::uint64_t file_offset) {
  const Chunk* last = chunks_.empty() ? nullptr : chunks_.back().get();
  if (last == nullptr || last->is_sealed || last->file_id != file_id ||
      last->file_offset + last->size != file_offset ||
      last->size + entry.bytes.size() > last->capacity) {
    add_chunk(entry.bytes.size(), file_id, file_offset);
  }
  Chunk& chunk = *chunks_.back();
  chunk.entry_starts.push_back({entry.header.first_lsn, chunk.size});
  entry.bytes.copy(chunk.data.get() + chunk.size, entry.bytes.size());
  chunk.size += entry.bytes.size();
  chunk.last_lsn = entry.get_last_lsn();
  chunk.is_sealed = chunk.size == chunk.capacity;

  // The memory is cold, and the log's next entry arrives only after those of many other logs.
  const std::size_t prefetch_end = std::min(chunk.size + kPrefetchBytes, chunk.capacity);
  for (std::size_t offset = chunk.size; offset < prefetch_end; offset += kCacheLineBytes) {
    __builtin_prefetch(chunk.data.get() + offset, /*rw=*/1);
  }
}

void TailCache::add_chunk(std::size_t min_bytes, std::uint64_t file_id, std::uint64_t file_offset) {
  Chunk chunk{.file_id = file_id, .file_offset = file_offset};
  Chunk* last = chunks_.empty() ? nullptr : chunks_.back().get();
  if (last != nullptr && !last->is_sealed && last->size + min_bytes <= last->capacity) {
    // A quiet log must not take a new allocation for the padding of each checkpoint.
    chunk.data = {last->data, last->data.get() + last->size};
    chunk.capacity = std::exchange(last->capacity, last->size) - last->size;
  } else {
    chunk.capacity = std::max(min_bytes, chunk_bytes_);
    chunk.data = std::make_unique_for_overwrite<char[]>(chunk.capacity);
    memory_bytes_ += chunk.capacity;
  }
  if (last != nullptr) last->is_sealed = true;
  chunks_.push_back(std::make_shared<Chunk>(std::move(chunk)));
}

void TailCache::truncate_after(Lsn lsn) {
  while (!chunks_.empty() && chunks_.back()->entry_starts.front().first_lsn > lsn) {
    memory_bytes_ -= chunks_.back()->capacity;
    chunks_.pop_back();
  }
  if (chunks_.empty()) return;
  Chunk& chunk = *chunks_.back();
  const std::size_t entry_count = chunk.find_entry(lsn) + 1;
  chunk.size = chunk.get_entry_offset(entry_count);
  chunk.entry_starts.resize(entry_count);
  chunk.last_lsn = std::min(chunk.last_lsn, lsn);
  chunk.is_sealed = true;
}

void TailCache::remove_through(Lsn lsn, std::vector<std::shared_ptr<Chunk>>& removed_chunks) {
  while (!chunks_.empty() && chunks_.front()->last_lsn <= lsn) {
    removed_chunks.push_back(chunks_.front());
    evict_oldest_chunk();
  }
}

bool TailCache::can_evict() const {
  return !chunks_.empty() && chunks_.front()->is_sealed &&
         chunks_.front()->written_bytes >= chunks_.front()->size;
}

void TailCache::evict_oldest_chunk() {
  memory_bytes_ -= chunks_.front()->capacity;
  chunks_.pop_front();
}

std::string_view TailCache::read(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes) const {
  if (chunks_.empty() || first_lsn > chunks_.back()->last_lsn) return {};
  const bool is_in_last_chunk = first_lsn >= chunks_.back()->entry_starts.front().first_lsn;
  const Chunk& chunk = is_in_last_chunk
                           ? *chunks_.back()
                           : **std::ranges::lower_bound(chunks_, first_lsn, {}, &Chunk::last_lsn);
  if (first_lsn < chunk.entry_starts.front().first_lsn) return {};

  std::size_t index = chunk.find_entry(first_lsn);
  const std::size_t start_offset = chunk.get_entry_offset(index);
  do {
    ++index;
  } while (index < chunk.entry_starts.size() && chunk.entry_starts[index].first_lsn <= last_lsn &&
           chunk.get_entry_offset(index) - start_offset < max_bytes);
  return {chunk.data.get() + start_offset, chunk.get_entry_offset(index) - start_offset};
}

std::optional<Lsn> TailCache::find_first_lsn_after(Lsn lsn) const {
  const auto chunk = std::ranges::lower_bound(chunks_, lsn, {}, &Chunk::last_lsn);
  if (chunk == chunks_.end()) return std::nullopt;
  return (*chunk)->entry_starts.front().first_lsn;
}

std::optional<Lsn> TailCache::get_first_unwritten_lsn() const {
  const std::vector<std::shared_ptr<Chunk>> chunks = list_unwritten_chunks();
  if (chunks.empty()) return std::nullopt;
  const Chunk& chunk = *chunks.front();
  return std::ranges::lower_bound(chunk.entry_starts, chunk.written_bytes, {},
                                  &Chunk::EntryStart::offset)
      ->first_lsn;
}

std::vector<std::shared_ptr<Chunk>> TailCache::list_unwritten_chunks() const {
  auto first = chunks_.end();
  while (first != chunks_.begin() && first[-1]->written_bytes < first[-1]->size) --first;
  return {first, chunks_.end()};
}

}  // namespace keelkv::log
