#include "log/storage/tail_cache.h"

#include <algorithm>
#include <new>
#include <utility>

#include "base/check.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kPrefetchBytes = 8 * kCacheLineBytes;

std::shared_ptr<char[]> allocate_blocks(std::size_t byte_count) {
  static constexpr std::align_val_t kAlignment{kBlockBytes};
  return {static_cast<char*>(::operator new(byte_count, kAlignment)),
          [](char* data) { ::operator delete(data, kAlignment); }};
}

}  // namespace

std::size_t Chunk::find_entry(Lsn lsn) const {
  const auto next = std::ranges::upper_bound(entry_starts, lsn, {}, &EntryStart::first_lsn);
  return next - entry_starts.begin() - 1;
}

void TailCache::open_chunk(std::size_t min_bytes, std::uint64_t file_id,
                           std::uint64_t file_offset) {
  KEELKV_CHECK(open_chunk_ == nullptr && file_offset % kBlockBytes == 0,
               "cannot open a chunk at offset {}", file_offset);
  Chunk chunk{.file_id = file_id, .file_offset = file_offset};
  if (min_bytes <= spare_bytes_) {
    chunk.data = std::move(spare_data_);
    chunk.capacity = std::exchange(spare_bytes_, 0);
  } else {
    chunk.capacity = std::max<std::size_t>(round_up_to_block(min_bytes), chunk_bytes_);
    chunk.data = allocate_blocks(chunk.capacity);
    memory_bytes_ += chunk.capacity;
  }
  open_chunk_ = chunks_.emplace_back(std::make_shared<Chunk>(std::move(chunk))).get();
}

void TailCache::append(const EntryView& entry) {
  Chunk& chunk = *open_chunk_;
  chunk.entry_starts.push_back({entry.header.first_lsn, chunk.size});
  entry.bytes.copy(chunk.data.get() + chunk.size, entry.bytes.size());
  chunk.size += entry.bytes.size();
  chunk.last_lsn = entry.get_last_lsn();

  // The memory is cold, and the log's next entry arrives only after those of many other logs.
  const std::size_t prefetch_end = std::min(chunk.size + kPrefetchBytes, chunk.capacity);
  for (std::size_t offset = chunk.size; offset < prefetch_end; offset += kCacheLineBytes) {
    __builtin_prefetch(chunk.data.get() + offset, /*rw=*/1);
  }
}

void TailCache::seal_chunk() {
  if (open_chunk_ == nullptr) return;
  Chunk& chunk = *std::exchange(open_chunk_, nullptr);
  const std::size_t padded_bytes = round_up_to_block(chunk.size);
  std::fill(chunk.data.get() + chunk.size, chunk.data.get() + padded_bytes, '\0');
  chunk.state = ChunkState::kSealed;
  if (chunk.capacity - padded_bytes <= spare_bytes_) return;
  memory_bytes_ -= spare_bytes_;
  spare_data_ = {chunk.data, chunk.data.get() + padded_bytes};
  spare_bytes_ = std::exchange(chunk.capacity, padded_bytes) - padded_bytes;
}

void TailCache::truncate_after(Lsn lsn) {
  seal_chunk();
  while (!chunks_.empty() && chunks_.back()->entry_starts.front().first_lsn > lsn) {
    memory_bytes_ -= chunks_.back()->capacity;
    chunks_.pop_back();
  }
  written_chunk_count_ = std::min(written_chunk_count_, chunks_.size());
  if (chunks_.empty()) return;
  Chunk& chunk = *chunks_.back();
  const std::size_t entry_count = chunk.find_entry(lsn) + 1;
  chunk.size = chunk.get_entry_offset(entry_count);
  chunk.entry_starts.resize(entry_count);
  chunk.last_lsn = std::min(chunk.last_lsn, lsn);
}

void TailCache::remove_through(Lsn lsn, std::vector<std::shared_ptr<Chunk>>& removed_chunks) {
  while (!chunks_.empty() && chunks_.front()->last_lsn <= lsn) {
    removed_chunks.push_back(chunks_.front());
    evict_oldest_chunk();
  }
}

bool TailCache::can_evict() const { return !chunks_.empty() && chunks_.front()->is_written(); }

void TailCache::evict_oldest_chunk() {
  memory_bytes_ -= chunks_.front()->capacity;
  chunks_.pop_front();
  if (chunks_.empty()) open_chunk_ = nullptr;
  if (written_chunk_count_ > 0) --written_chunk_count_;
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

std::size_t TailCache::count_written_chunks() const {
  while (written_chunk_count_ < chunks_.size() && chunks_[written_chunk_count_]->is_written()) {
    ++written_chunk_count_;
  }
  return written_chunk_count_;
}

std::optional<Lsn> TailCache::get_first_unwritten_lsn() const {
  const std::size_t index = count_written_chunks();
  if (index == chunks_.size()) return std::nullopt;
  return chunks_[index]->entry_starts.front().first_lsn;
}

std::vector<std::shared_ptr<Chunk>> TailCache::list_sealed_chunks() const {
  std::vector<std::shared_ptr<Chunk>> chunks;
  for (std::size_t index = count_written_chunks(); index < chunks_.size(); ++index) {
    if (chunks_[index]->state == ChunkState::kSealed) chunks.push_back(chunks_[index]);
  }
  return chunks;
}

}  // namespace keelkv::log
