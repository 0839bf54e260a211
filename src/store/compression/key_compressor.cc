// Each pass raises the age of the idle entries, and a transaction that opens a key resets it. An
// entry whose value has been copied for compression has Entry::kMaxAge. If it still has that age
// when the result arrives, it is unchanged. It also keeps that age if the result is too large.
#include "store/compression/key_compressor.h"

#include "base/injection.h"
#include "base/threshold.h"
#include "store/compression/compressed_value.h"
#include "store/compression/compression_context.h"
#include "store/database_state.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMinMemoryBytes = 192;
// A smaller value saves little for each decompression, so it ages at half the speed.
constexpr std::size_t kMinPromptlyAgingBytes = kKiB;
constexpr std::size_t kMinSavedBytes = 64;
constexpr double kMinSavedRatio = 0.125;

constexpr std::size_t kScanBatchSize = 8;
// Examining a key takes as long as compressing this many bytes.
constexpr std::size_t kWorkPerKey = 16;
constexpr std::size_t kWorkPerStep = 8 * kKiB;
constexpr std::size_t kInstalledCountPerStep = 16;
constexpr std::size_t kBatchBytes = 256 * kKiB;
constexpr std::size_t kMaxSubmittedBatchCount = 8;
// Each batch wakes a thread, and makes the worker poll for its result.
constexpr Duration kPartialBatchInterval = 1s;

constexpr std::size_t kMinAssistedGrowthBytes = 16 * kKiB;
constexpr std::size_t kMaxUnassistedGrowthBytes = kMiB;
constexpr std::size_t kAssistWorkPerGrownByte = 2;
constexpr std::size_t kMaxAssistWork = 8 * kMiB;

// Tests set this to compress after each commit, whatever the size, the age and the gain.
constexpr Threshold kEagerWork{"eager_compression_work", 0, 0, 4 * kKiB};

std::size_t get_eager_work() {
  return reach_injection_point("store_compress_everything") ? 64 * kKiB : kEagerWork.get();
}

struct Policy {
  int min_age = 0;
  Duration pass_duration{};
  // Reads may expand this share of the compressed data for good in each pass.
  double promoted_fraction = 0;
};

// The time per key bounds the share of a worker that passes over many small keys take.
Policy choose_policy(const CompressionContext& context, std::int64_t key_count) {
  const Duration idle_pass_duration = context.idle_duration / 2;
  switch (context.pressure.load(std::memory_order_relaxed)) {
    case MemoryPressure::kNone:
      return {2, std::max<Duration>(idle_pass_duration, key_count * 4us), 1.0 / 8};
    case MemoryPressure::kHigh:
      return {1, std::max<Duration>(std::min<Duration>(idle_pass_duration, 1s), key_count * 1us),
              1.0 / 256};
    case MemoryPressure::kCritical:
      return {1, key_count * 250ns, 0};
  }
  std::unreachable();
}

}  // namespace

struct KeyCompressor::Candidate {
  KeyName key;
  std::uint64_t pass_number = 0;
  ValueType type = ValueType::kNone;
  std::size_t serialized_bytes = 0;
  DictionaryPointer dictionary = {};
  std::string block = {};
};

// It has no pointer into the database, which may change or be destroyed while a task has the batch.
struct KeyCompressor::Batch {
  void compress_values(DictionaryTrainer& trainer, bool may_train) {
    ByteReader reader(serialized_values);
    for (Candidate& candidate : candidates) {
      const std::string_view serialized = reader.read_bytes(candidate.serialized_bytes);
      const auto encoder = may_train ? trainer.sample_and_select_encoder(candidate.key.name,
                                                                         candidate.type, serialized)
                                     : trainer.select_encoder(candidate.key.name, candidate.type);
      candidate.dictionary = encoder->get_dictionary();
      candidate.block = compress_value(candidate.type, serialized, *encoder);
      candidate.block.shrink_to_fit();
    }
    std::string().swap(serialized_values);
    is_compressed = true;
  }

  std::vector<Candidate> candidates;
  std::string serialized_values;
  std::atomic<bool> is_compressed = false;
};

KeyCompressor::Progress KeyCompressor::run_step(MonotonicTime now) {
  state_.key_expander.keep_expansions();
  if (install_next_results()) return Progress::kBusy;
  if (is_backlog_full()) return Progress::kWaiting;
  const std::size_t key_count = state_.keyspace.get_counts().key_count;
  const Policy policy = choose_policy(*context_, key_count);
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
    if (!open_batch_) open_batch_ = std::make_shared<Batch>();
    work += scan_next_keys(policy.min_age, *open_batch_).value_or(0);
    if (open_batch_->serialized_values.size() >= kBatchBytes) submit_batch();
    if (work >= kWorkPerStep) return Progress::kBusy;
  }
  if (table_ == kSlotCount) submit_batch();
  if (now >= next_partial_batch_time_) {
    recent_memory_bytes_ = state_.allocator.get_memory_bytes();
    next_partial_batch_time_ = now + kPartialBatchInterval;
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
  if (context_ == nullptr) return;
  const std::size_t memory_bytes = state_.allocator.get_memory_bytes();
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

void KeyCompressor::compress_all_keys() {
  start_next_pass();
  compress_synchronously(0, SIZE_MAX, /*may_train=*/true);
}

// Stops at the end of the pass.
void KeyCompressor::compress_synchronously(int min_age, std::size_t max_work, bool may_train) {
  state_.key_expander.keep_expansions();
  DictionaryTrainer own_trainer;
  for (std::size_t work = 0; work < max_work;) {
    Batch batch;
    const std::optional<std::size_t> added_work = scan_next_keys(min_age, batch);
    if (!added_work) return start_next_pass();
    work += *added_work;
    batch.compress_values(context_ != nullptr ? context_->trainer : own_trainer, may_train);
    for (const Candidate& candidate : batch.candidates) install_result(candidate);
  }
}

std::optional<std::size_t> KeyCompressor::scan_next_keys(int min_age, Batch& batch) {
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

  const std::size_t previous_bytes = batch.serialized_values.size();
  const bool skips_small_values = min_age > 1 && pass_number_ % 2 == 0;
  const std::size_t min_bytes = skips_small_values ? kMinPromptlyAgingBytes : kMinMemoryBytes;
  for (Entry* entry : entries) {
    const int age = entry->get_age();
    if (entry->is_compressed()) {
      if (age != 0) entry->set_age(0);
    } else if (age < min_age) {
      // A short value stays at age 0, so that its reads take no branch and write no memory.
      // The size of a container costs two cache misses, so an active one is not measured.
      const bool is_unmeasured = age == 0 && !entry->is_inline();
      if (is_unmeasured ||
          get_entry_memory_bytes(*entry) >= (age == 0 ? kMinMemoryBytes : min_bytes))
        entry->set_age(age + 1);
    } else if ((age != Entry::kMaxAge || retries_rejected_values_) && is_eligible(*entry) &&
               (!skips_small_values || age == Entry::kMaxAge ||
                get_entry_memory_bytes(*entry) >= min_bytes) &&
               state_.undo_log.find_newest(locate_key(table, entry->get_name())) == nullptr) {
      entry->set_age(Entry::kMaxAge);
      const std::size_t offset = batch.serialized_values.size();
      serialize_value(*entry, batch.serialized_values);
      batch.candidates.push_back({{table, std::string(entry->get_name())},
                                  pass_number_,
                                  entry->get_type(),
                                  batch.serialized_values.size() - offset});
    }
  }
  return (kWorkPerKey * (entries.size() + 1)) + batch.serialized_values.size() - previous_bytes;
}

bool KeyCompressor::is_eligible(const Entry& entry) {
  if (get_entry_memory_bytes(entry) < kMinMemoryBytes && get_eager_work() == 0) return false;
  const Value* value = entry.get_value();
  return value == nullptr || (!value->is_shared() && !value->is_layered() &&
                              !value->has_field_deadlines() && is_within_compression_limits(entry));
}

bool KeyCompressor::is_backlog_full() const {
  return submitted_batches_.size() >= kMaxSubmittedBatchCount ||
         context_->task_count >= context_->max_task_count;
}

void KeyCompressor::start_next_pass() {
  const std::size_t trained_count =
      context_ == nullptr ? 0 : context_->trainer.get_trained_group_count();
  retries_rejected_values_ = std::exchange(trained_group_count_, trained_count) != trained_count;
  ++pass_number_;
  pass_start_time_.reset();
  table_ = position_ = scanned_count_ = 0;
}

void KeyCompressor::submit_batch() {
  if (!open_batch_ || open_batch_->candidates.empty()) return;
  ++context_->task_count;
  submitted_batches_.push_back(open_batch_);
  context_->run_task([batch = std::exchange(open_batch_, nullptr), context = context_] {
    batch->compress_values(context->trainer, /*may_train=*/true);
    --context->task_count;
  });
}

bool KeyCompressor::install_next_results() {
  if (submitted_batches_.empty() || !submitted_batches_.front()->is_compressed) return false;
  std::vector<Candidate>& candidates = submitted_batches_.front()->candidates;
  for (std::size_t count = 0; count < kInstalledCountPerStep && !candidates.empty(); ++count) {
    install_result(candidates.back());
    candidates.pop_back();
  }
  if (candidates.empty()) submitted_batches_.pop_front();
  return true;
}

void KeyCompressor::install_result(const Candidate& candidate) {
  const KeyLocation location = candidate.key.locate();
  Entry* const entry = state_.keyspace.find(location);
  if (entry == nullptr || entry->is_compressed() || entry->get_age() != Entry::kMaxAge) return;
  // A later pass may have copied a changed value. The digest cannot tell, as it ignores a list's
  // order.
  if (candidate.pass_number != pass_number_) return entry->set_age(Entry::kMaxAge - 1);
  const CompressedValue value{candidate.type, candidate.dictionary.get(), candidate.block};
  const std::size_t old_bytes = get_entry_memory_bytes(*entry);
  const std::size_t new_bytes = CompressedPayload::plan(value, location.name, entry->get_deadline())
                                    .compute_memory_bytes(location.name, entry->get_deadline());
  const bool has_gain =
      new_bytes + std::max<double>(kMinSavedBytes, kMinSavedRatio * old_bytes) <= old_bytes;
  if ((!has_gain && get_eager_work() == 0) || state_.undo_log.find_newest(location) != nullptr)
    return;
  // A value that was damaged in memory stays as it is, so that the next snapshot detects it.
  if (value.compute_digest() != get_value_digest(*entry)) return;
  Entry* const compressed =
      state_.allocator.create_compressed_entry(location.name, value, entry->get_deadline());
  state_.keyspace.update_entry_address(location.table, location.hash, entry, compressed);
  state_.allocator.release(entry);
}

}  // namespace keelkv::store
