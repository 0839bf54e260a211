// Each pass raises the age of the idle entries, and a transaction that opens a key resets it. An
// entry whose value has been copied for compression has Entry::kMaxAge. If it still has that age
// when the result arrives, it is unchanged. A value that is rejected keeps that age too.
#include "store/compression/key_compressor.h"

#include <set>
#include <tuple>

#include "base/injection.h"
#include "base/threshold.h"
#include "store/compression/compression_context.h"
#include "store/database_state.h"
#include "store/effects.h"
#include "store/key_prefetcher.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMinMemoryBytes = 192;
constexpr std::size_t kMinSavedBytes = 64;
constexpr double kMinSavedRatio = 0.125;
// Opening a compressed key takes a microsecond or more, however small it is. Unless memory is
// short, a key must therefore save one of these two, and a container must be larger.
constexpr std::size_t kWorthwhileSavedBytes = 384;
constexpr double kWorthwhileSavedRatio = 0.4;
constexpr std::size_t kMinWorthwhileContainerBytes = 640;

constexpr std::size_t kScanBatchSize = 8;
// Examining a key takes as long as compressing this many bytes.
constexpr std::size_t kWorkPerKey = 16;
constexpr std::size_t kWorkPerStep = 8 * kKiB;
constexpr std::size_t kInstalledCountPerStep = 8;
constexpr std::size_t kMaxSubmittedBatchCount = 32;
// Each batch wakes a thread, and makes the worker poll for its result.
constexpr Duration kPartialBatchInterval = 1s;

constexpr std::size_t kMinAssistedGrowthBytes = 16 * kKiB;
constexpr std::size_t kMaxUnassistedGrowthBytes = kMiB;
constexpr std::size_t kAssistWorkPerGrownByte = 2;
constexpr std::size_t kMaxAssistWork = 8 * kMiB;

// Tests set this to compress after each commit, whatever the size, the age and the gain.
constexpr Threshold kEagerWork{"eager_compression_work", 0, 0, 4 * kKiB};
// With store_compress_everything, a replayed record advances the pass by this much.
constexpr std::size_t kEagerReplayWork = kKiB;

std::size_t get_eager_work() {
  return reach_injection_point("store_compress_everything") ? 64 * kKiB : kEagerWork.get();
}

}  // namespace

struct KeyCompressor::Policy {
  bool is_large_enough(ValueType type, std::size_t memory_bytes) const {
    const bool is_demanding = type != ValueType::kString && !is_memory_short;
    return memory_bytes >= (is_demanding ? kMinWorthwhileContainerBytes : kMinMemoryBytes) ||
           get_eager_work() > 0;
  }

  bool has_gain(std::size_t old_bytes, std::size_t new_bytes) const {
    const double min_saved_bytes =
        is_memory_short
            ? kMinSavedBytes
            : std::min<double>(kWorthwhileSavedBytes, kWorthwhileSavedRatio * old_bytes);
    return new_bytes + std::max(min_saved_bytes, kMinSavedRatio * old_bytes) <= old_bytes ||
           get_eager_work() > 0;
  }

  int min_age = 0;
  bool is_memory_short = true;
  Duration pass_duration{};
  // Reads may expand this share of the compressed data for good in each pass.
  double promoted_fraction = 0;
  bool replaces_dictionaries = true;
};

// The time per key bounds the share of a worker that passes over many small keys take.
KeyCompressor::Policy KeyCompressor::choose_policy() const {
  const auto key_count = static_cast<std::int64_t>(state_.keyspace.get_counts().key_count);
  const Duration idle_pass_duration = context_->idle_duration / 2;
  switch (context_->pressure.load(std::memory_order_relaxed)) {
    case MemoryPressure::kNone:
      return {.min_age = 2,
              .is_memory_short = false,
              .pass_duration = std::max<Duration>(idle_pass_duration, key_count * 4us),
              .promoted_fraction = 1.0 / 8};
    case MemoryPressure::kHigh:
      return {.min_age = 1,
              .pass_duration =
                  std::max<Duration>(std::min<Duration>(idle_pass_duration, 1s), key_count * 1us),
              .promoted_fraction = 1.0 / 256};
    case MemoryPressure::kCritical:
      return {.min_age = 1, .pass_duration = key_count * 250ns, .replaces_dictionaries = false};
  }
  std::unreachable();
}

KeyCompressor::Progress KeyCompressor::run_step(MonotonicTime now) {
  state_.key_expander.keep_expansions();
  const Policy policy = choose_policy();
  if (install_next_results(policy)) return Progress::kBusy;
  if (is_backlog_full()) return Progress::kWaiting;
  const std::size_t key_count = state_.keyspace.get_counts().key_count;
  if (!pass_start_time_) {
    pass_start_time_ = now;
    state_.key_expander.set_promotion_budget(
        policy.promoted_fraction * state_.allocator.get_compression_totals().logical_bytes);
  }
  const Duration elapsed = now - *pass_start_time_;
  const std::size_t due_count = elapsed >= policy.pass_duration
                                    ? SIZE_MAX
                                    : static_cast<std::size_t>(key_count * to_seconds(elapsed) /
                                                               to_seconds(policy.pass_duration));

  for (std::size_t work = 0; scanned_count_ < due_count && table_ < kSlotCount;) {
    if (!open_batch_) open_batch_ = context_->batch_pool.take_batch();
    work += scan_next_keys(policy, *open_batch_).value_or(0);
    if (open_batch_->get_input_bytes() >= CompressionBatch::kFullBytes) submit_batch();
    if (work >= kWorkPerStep) return Progress::kBusy;
  }
  if (table_ == kSlotCount) submit_batch();
  if (now >= next_partial_batch_time_) {
    recent_memory_bytes_ = state_.allocator.get_memory_bytes();
    next_partial_batch_time_ = now + kPartialBatchInterval;
    context_->rejection_filter.record_trained_groups(context_->trainer.get_trained_group_count());
    submit_batch();
  }
  if (!submitted_batches_.empty()) return Progress::kWaiting;
  if (due_count == SIZE_MAX) start_next_pass();
  return Progress::kIdle;
}

void KeyCompressor::allow_all_promotions() { state_.key_expander.set_promotion_budget(SIZE_MAX); }

void KeyCompressor::assist_after_writes() {
  if (const std::size_t work = get_eager_work(); work > 0 && !state_.is_fork) {
    return compress_synchronously(0, work, /*may_train=*/true);
  }
  if (context_ == nullptr || !context_->is_enabled) return;
  const std::size_t memory_bytes = state_.allocator.get_memory_bytes();
  if (const std::uint64_t count = state_.key_expander.get_total_expansion_count();
      std::exchange(assisted_expansion_count_, count) != count &&
      memory_bytes > assisted_memory_bytes_) [[unlikely]] {
    count_expanded_bytes(memory_bytes - assisted_memory_bytes_);
  }
  const MemoryPressure pressure = context_->pressure.load(std::memory_order_relaxed);
  if (pressure != MemoryPressure::kNone && memory_bytes > assisted_memory_bytes_ &&
      (pressure == MemoryPressure::kCritical || is_backlog_full() ||
       memory_bytes > recent_memory_bytes_ + kMaxUnassistedGrowthBytes)) [[unlikely]] {
    const std::size_t growth_bytes = memory_bytes - assisted_memory_bytes_;
    if (growth_bytes < kMinAssistedGrowthBytes) return;
    compress_synchronously(1, std::min(kAssistWorkPerGrownByte * growth_bytes, kMaxAssistWork),
                           /*may_train=*/false);
  }
  assisted_memory_bytes_ = state_.allocator.get_memory_bytes();
}

// A primary's eager scan serves a whole commit. If a replica repeated it for each record, it would
// replay more slowly than the primary writes. So it scans the slots that the records have changed.
void KeyCompressor::assist_after_replay(std::span<const std::string_view> records) {
  if (!reach_injection_point("store_compress_everything") || state_.is_fork) {
    return assist_after_writes();
  }
  std::set<TableId> tables;
  for (const std::string_view effects : records) {
    EffectReader reader(effects);
    for (KeyedEffect next; reader.read_next(next);) {
      if (next.form == KeyForm::kClient) tables.insert(next.table);
    }
  }
  for (const TableId table : tables) compress_table(table);
  compress_synchronously(0, kEagerReplayWork, /*may_train=*/true);
}

void KeyCompressor::compress_table(TableId table) {
  const std::tuple pass_position(table_, position_, scanned_count_);
  table_ = table;
  position_ = 0;
  compress_synchronously(0, get_eager_work(), /*may_train=*/true, /*last_table=*/table);
  std::tie(table_, position_, scanned_count_) = pass_position;
}

void KeyCompressor::count_expanded_bytes(std::size_t byte_count) {
  context_->bytes_until_pressure -= static_cast<std::int64_t>(byte_count);
  if (context_->bytes_until_pressure > 0) return;
  MemoryPressure expected = MemoryPressure::kNone;
  context_->pressure.compare_exchange_strong(expected, MemoryPressure::kHigh);
}

void KeyCompressor::compress_all_keys() {
  start_next_pass();
  compress_synchronously(0, SIZE_MAX, /*may_train=*/true);
}

// Stops at the end of the pass, or after `last_table`.
void KeyCompressor::compress_synchronously(int min_age, std::size_t max_work, bool may_train,
                                           std::size_t last_table) {
  state_.key_expander.keep_expansions();
  DictionaryTrainer own_trainer;
  const Policy policy{.min_age = min_age, .replaces_dictionaries = false};
  CompressionBatch batch;
  for (std::size_t work = 0; work < max_work && table_ <= last_table; batch.clear()) {
    const std::optional<std::size_t> added_work = scan_next_keys(policy, batch);
    if (!added_work) return start_next_pass();
    work += *added_work;
    batch.compress_values(context_ != nullptr ? context_->trainer : own_trainer, may_train);
    while (batch.has_candidates()) install_results(batch, policy);
  }
}

std::optional<std::size_t> KeyCompressor::scan_next_keys(const Policy& policy,
                                                         CompressionBatch& batch) {
  const auto table = static_cast<TableId>(state_.keyspace.find_nonempty_table(table_, kSlotCount));
  if (std::exchange(table_, table) != table) position_ = 0;
  if (table == kSlotCount) return std::nullopt;
  thread_local std::vector<Entry*> entries;
  entries.clear();
  const auto next_position =
      state_.keyspace.find_table(table)->keys.scan(position_, kScanBatchSize, entries);
  position_ = next_position.value_or(0);
  if (!next_position) ++table_;
  scanned_count_ += entries.size();

  const std::size_t work = kWorkPerKey * (entries.size() + 1);
  const std::size_t previous_bytes = batch.get_input_bytes();

  // Each loop reads what the one before it has prefetched.
  std::erase_if(entries, [&](Entry* entry) {
    const int age = entry->get_age();
    if (entry->is_compressed()) {
      if (age != 0) entry->set_age(0);
      if (policy.replaces_dictionaries) offer_compressed_entry(table, *entry, batch);
      return true;
    }
    if (context_ != nullptr && !context_->is_enabled) return true;
    if (age >= policy.min_age) return age == Entry::kMaxAge && !retries_rejected_values_;
    // A short string stays at age 0, so that its reads take no branch and write no memory.
    if (!entry->is_inline() || get_entry_memory_bytes(*entry) >= kMinMemoryBytes)
      entry->set_age(age + 1);
    return true;
  });
  for (const Entry* entry : entries) prefetch_line(entry->get_value());
  for (const Entry* entry : entries) {
    if (!entry->is_inline()) entry->get_value()->prefetch_container();
  }
  for (Entry* entry : entries) offer_entry(table, *entry, policy, batch);
  return work + batch.get_input_bytes() - previous_bytes;
}

// Adds `entry` to `batch`, rejects it, or leaves it for the next pass.
void KeyCompressor::offer_entry(TableId table, Entry& entry, const Policy& policy,
                                CompressionBatch& batch) {
  const Value* value = entry.get_value();
  const KeyLocation location = locate_key(table, entry.get_name());
  if ((value != nullptr && (value->is_shared() || value->is_layered())) ||
      state_.undo_log.find_newest(location) != nullptr) {
    return;
  }
  entry.set_age(Entry::kMaxAge);
  const std::size_t memory_bytes = get_entry_memory_bytes(entry);
  if (!policy.is_large_enough(entry.get_type(), memory_bytes) ||
      !is_within_compression_limits(entry))
    return;
  const std::size_t bucket_index =
      RejectionFilter::compute_bucket_index(entry, memory_bytes, policy.is_memory_short);
  if (policy.min_age > 0 && !context_->rejection_filter.should_try(bucket_index, location.hash))
    return;
  batch.add_candidate(
      {table, entry.get_type(), location.hash, pass_number_, bucket_index, memory_bytes}, entry);
}

void KeyCompressor::offer_compressed_entry(TableId table, const Entry& entry,
                                           CompressionBatch& batch) {
  Dictionary* const dictionary = CompressedPayload::parse(entry).dictionary;
  if (dictionary == nullptr || !context_->trainer.try_replace_dictionary(dictionary)) return;
  batch.add_candidate(
      {.table = table,
       .type = entry.get_type(),
       .hash = locate_key(table, entry.get_name()).hash,
       .memory_bytes = BlockHeader::from_entry(entry).uncompressed_bytes,
       .old_block_checksum = compute_checksum(CompressedValue::from_entry(entry).block),
       .expired_dictionary_id = dictionary->get_id()},
      entry);
}

bool KeyCompressor::is_backlog_full() const {
  return submitted_batches_.size() >= kMaxSubmittedBatchCount ||
         context_->task_count >= context_->max_task_count;
}

void KeyCompressor::start_next_pass() {
  if (context_ != nullptr) {
    context_->rejection_filter.record_trained_groups(context_->trainer.get_trained_group_count());
    const std::size_t generation = context_->rejection_filter.get_generation();
    const bool is_memory_short = context_->pressure != MemoryPressure::kNone;
    retries_rejected_values_ =
        generation != filter_generation_ || (is_memory_short && !was_memory_short_);
    filter_generation_ = generation;
    was_memory_short_ = is_memory_short;
  }
  ++pass_number_;
  pass_start_time_.reset();
  table_ = position_ = scanned_count_ = 0;
}

void KeyCompressor::submit_batch() {
  if (!open_batch_ || !open_batch_->has_candidates()) return;
  ++context_->task_count;
  submitted_batches_.push_back(open_batch_);
  context_->run_task([batch = std::exchange(open_batch_, nullptr), context = context_] {
    batch->compress_values(context->trainer, /*may_train=*/!context->is_at_memory_limit);
    --context->task_count;
  });
}

bool KeyCompressor::install_next_results(const Policy& policy) {
  if (submitted_batches_.empty() || !submitted_batches_.front()->is_compressed()) return false;
  BatchPointer& batch = submitted_batches_.front();
  install_results(*batch, policy);
  if (batch->has_candidates()) return true;
  context_->batch_pool.return_batch(std::move(batch), context_->max_task_count);
  submitted_batches_.pop_front();
  return true;
}

void KeyCompressor::install_results(CompressionBatch& batch, const Policy& policy) {
  const auto candidates = batch.take_candidates(kInstalledCountPerStep);
  KeyPrefetcher& prefetcher = get_key_prefetcher();
  for (const auto& candidate : candidates)
    prefetcher.add_lookup(state_, batch.locate_key(candidate));
  prefetcher.prefetch_all();
  for (const auto& candidate : candidates) install_result(batch, candidate, policy);
}

void KeyCompressor::install_result(const CompressionBatch& batch,
                                   const CompressionBatch::Candidate& candidate,
                                   const Policy& policy) {
  const KeyLocation location = batch.locate_key(candidate);
  Entry* const entry = state_.keyspace.find(location);
  if (entry == nullptr || entry->is_compressed() != candidate.old_block_checksum.has_value())
    return;
  if (entry->is_compressed()) {
    const std::string_view old_block = CompressedValue::from_entry(*entry).block;
    if (candidate.block_bytes == 0 || compute_checksum(old_block) != candidate.old_block_checksum)
      return;
    const auto growth_bytes = static_cast<std::int64_t>(candidate.block_bytes - old_block.size());
    const std::size_t max_growth_bytes =
        policy.is_memory_short
            ? 0
            : std::max<std::size_t>(kMiB,
                                    state_.allocator.get_compression_totals().memory_bytes / 16);
    if (growth_bytes > 0 &&
        std::cmp_greater(replacement_growth_bytes_ + growth_bytes, max_growth_bytes))
      return;
    replacement_growth_bytes_ += growth_bytes;
    return replace_entry(location, entry, batch.get_result(candidate));
  }
  if (entry->get_age() != Entry::kMaxAge) return;
  // A later pass may have copied a changed value. The digests miss some permutations of a list.
  if (candidate.pass_number != pass_number_) return entry->set_age(Entry::kMaxAge - 1);
  const CompressedValue value = batch.get_result(candidate);
  const std::size_t new_bytes = CompressedPayload::plan(value, location.name, entry->get_deadline())
                                    .compute_memory_bytes(location.name, entry->get_deadline());
  const bool has_gain = policy.has_gain(candidate.memory_bytes, new_bytes);
  if (context_ != nullptr)
    context_->rejection_filter.record_result(candidate.bucket_index, candidate.memory_bytes,
                                             has_gain);
  if (has_gain) replace_entry(location, entry, value);
}

void KeyCompressor::replace_entry(const KeyLocation& location, Entry* entry,
                                  const CompressedValue& value) {
  if (state_.undo_log.find_newest(location) != nullptr) return;
  // A value that was damaged in memory stays as it is, so that the next snapshot detects it.
  if (value.compute_digest() != get_value_digest(*entry)) return;
  Entry* const compressed =
      state_.allocator.create_compressed_entry(location.name, value, entry->get_deadline());
  state_.keyspace.update_entry_address(location.table, location.hash, entry, compressed);
  state_.allocator.release(entry);
}

}  // namespace keelkv::store
