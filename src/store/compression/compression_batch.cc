#include "store/compression/compression_batch.h"

#include <utility>

#include "store/compression/dictionary_trainer.h"

namespace keelkv::store {

// Only the pages that are written become resident.
void CompressionBatch::reserve_buffers() {
  input_.reserve(2 * kFullBytes);
  blocks_.reserve(2 * kFullBytes);
}

void CompressionBatch::add_candidate(Candidate candidate, const Entry& entry) {
  candidate.name_offset = input_.size();
  candidate.value_offset = input_.append(entry.get_name()).size();
  if (entry.is_compressed()) {
    input_.append(CompressedValue::from_entry(entry).decompress_block().value_or(""));
  } else {
    serialize_value(entry, input_);
  }
  candidate.value_bytes = input_.size() - candidate.value_offset;
  candidates_.push_back(std::move(candidate));
}

void CompressionBatch::compress_values(DictionaryTrainer& trainer, bool may_train) {
  for (Candidate& candidate : candidates_) {
    const std::string_view name = locate_key(candidate).name;
    const std::string_view serialized =
        std::string_view(input_).substr(candidate.value_offset, candidate.value_bytes);
    const auto encoder =
        candidate.expired_dictionary_id != 0
            ? trainer.sample_and_select_successor(candidate.expired_dictionary_id, serialized)
        : may_train ? trainer.sample_and_select_encoder(name, candidate.type, serialized)
                    : trainer.select_encoder(name, candidate.type);
    if (!encoder) continue;
    candidate.dictionary = encoder->get_dictionary();
    candidate.block_offset = blocks_.size();
    compress_value(candidate.type, serialized, candidate.memory_bytes, *encoder, blocks_);
    candidate.block_bytes = blocks_.size() - candidate.block_offset;
  }
  is_compressed_ = true;
}

std::span<const CompressionBatch::Candidate> CompressionBatch::take_candidates(
    std::size_t max_count) {
  const std::size_t count = std::min(max_count, candidates_.size() - taken_count_);
  return std::span(candidates_).subspan(std::exchange(taken_count_, taken_count_ + count), count);
}

KeyLocation CompressionBatch::locate_key(const Candidate& candidate) const {
  return {{input_.data() + candidate.name_offset, input_.data() + candidate.value_offset},
          candidate.hash,
          candidate.table};
}

CompressedValue CompressionBatch::get_result(const Candidate& candidate) const {
  return {candidate.type, candidate.dictionary.get(),
          std::string_view(blocks_).substr(candidate.block_offset, candidate.block_bytes)};
}

void CompressionBatch::clear() {
  candidates_.clear();
  taken_count_ = 0;
  input_.clear();
  blocks_.clear();
  is_compressed_ = false;
}

std::shared_ptr<CompressionBatch> BatchPool::take_batch() {
  std::shared_ptr<CompressionBatch> batch;
  if (const std::lock_guard lock(mutex_); !spare_batches_.empty()) {
    batch = std::move(spare_batches_.back());
    spare_batches_.pop_back();
    return batch;
  }
  batch = std::make_shared<CompressionBatch>();
  batch->reserve_buffers();
  return batch;
}

void BatchPool::return_batch(std::shared_ptr<CompressionBatch> batch, std::size_t max_spare_count) {
  batch->clear();
  const std::lock_guard lock(mutex_);
  if (spare_batches_.size() < max_spare_count) spare_batches_.push_back(std::move(batch));
}

}  // namespace keelkv::store
