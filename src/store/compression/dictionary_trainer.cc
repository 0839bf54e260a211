#include "store/compression/dictionary_trainer.h"

// The stable interface would try several parameters, and take ten times as long.
#define ZDICT_STATIC_LINKING_ONLY
#include <zdict.h>

#include <cstdlib>
#include <numeric>
#include <span>
#include <utility>

#include "base/threshold.h"
#include "base/types.h"
#include "store/compression/key_pattern.h"

namespace keelkv::store {
namespace {

// journal/compression.md compares other sizes.
constexpr std::size_t kDictionaryBytes = 64 * kKiB;
constexpr Threshold kSampleBytes{"dictionary_sample_bytes", kMiB, 2 * kKiB, 16 * kKiB};
constexpr std::size_t kMaxBytesPerSample = 16 * kKiB;
constexpr std::size_t kSkippedBytesPerSampleByte = 64;
// The new and the current dictionary are compared on one in this many samples, which training
// omits.
constexpr std::size_t kSamplesPerTestSample = 5;
constexpr double kMaxAdoptedSizeRatio = 0.93;

constexpr std::size_t kMaxGroupCount = 32;
constexpr std::size_t kMinKeyCountOfGroup = 32;
constexpr std::size_t kMaxCountedPatternCount = 4096;
// Old values keep their dictionaries. With this many, no more are trained.
constexpr std::size_t kMaxDictionaryCount = 2048;

constexpr std::int64_t kLifetimeSeconds = std::chrono::days(7) / 1s;
// An expired dictionary stays in use for this long, while its successor collects samples.
constexpr std::int64_t kRetrainingSeconds = std::chrono::hours(1) / 1s;
// A replacement ends after kRetrainingSeconds too. If keys remain, it is repeated after this time.
constexpr std::int64_t kReplacementIntervalSeconds = std::chrono::days(1) / 1s;
// Each replacement takes about 1 MiB outside the memory budget.
constexpr std::size_t kMaxReplacementCount = 4;

}  // namespace

void DictionaryTrainer::set_time(UnixMilliseconds now_ms) {
  const std::int64_t now_s = now_ms / 1000;
  if (now_s_ == now_s) return;
  const std::lock_guard lock(mutex_);
  now_s_ = now_s;
  std::erase_if(replacements_, [&](const auto& entry) {
    return entry.second.expired->get_reference_count() == 1 ||
           std::abs(now_s - replacement_start_times_s_[entry.first]) > kRetrainingSeconds;
  });
  std::erase_if(replacement_start_times_s_, [&](const auto& entry) {
    return std::abs(now_s - entry.second) > kReplacementIntervalSeconds;
  });
  for (auto& [id, group] : groups_) {
    if (std::abs(now_s - group.samples.first_time_s) > kLifetimeSeconds / 2) group.samples = {};
    if (!is_expired(group.encoder->get_dictionary().get())) {
      group.expiry_time_s = 0;
    } else if (group.expiry_time_s == 0) {
      group.expiry_time_s = now_s;
      group.skipped_bytes = 0;
    } else if (std::abs(now_s - group.expiry_time_s) > kRetrainingSeconds) {
      group.encoder = std::make_shared<FrameEncoder>(nullptr);
    }
  }
}

bool DictionaryTrainer::try_replace_dictionary(Dictionary* dictionary) {
  if (!is_expired(dictionary)) return false;
  const std::lock_guard lock(mutex_);
  const std::uint64_t id = dictionary->get_id();
  if (replacements_.size() < kMaxReplacementCount &&
      replacement_start_times_s_.emplace(id, now_s_).second)
    replacements_[id] = {dictionary};
  return replacements_.contains(id);
}

DictionaryTrainer::EncoderPointer DictionaryTrainer::sample_and_select_successor(
    std::uint64_t expired_id, std::string_view serialized) {
  std::unique_lock lock(mutex_);
  auto found = replacements_.find(expired_id);
  if (found == replacements_.end()) return nullptr;
  Replacement& replacement = found->second;
  if (!replacement.is_sampling) return replacement.successor;
  const std::string_view sample = serialized.substr(0, kMaxBytesPerSample);
  replacement.samples.first_time_s = replacement_start_times_s_[expired_id];
  replacement.samples.bytes.append(sample);
  replacement.samples.sizes.push_back(sample.size());
  if (replacement.samples.bytes.size() < kSampleBytes.get() &&
      replacement.samples.sizes.size() < replacement.expired->get_reference_count()) {
    return nullptr;
  }

  replacement.is_sampling = false;
  const Samples samples = std::move(replacement.samples);
  lock.unlock();
  EncoderPointer successor = train_encoder(samples, std::make_shared<FrameEncoder>(nullptr));
  lock.lock();
  found = replacements_.find(expired_id);
  if (found != replacements_.end()) found->second.successor = successor;
  return successor;
}

bool DictionaryTrainer::is_expired(const Dictionary* dictionary) const {
  return dictionary != nullptr && now_s_ != 0 &&
         std::abs(now_s_ - dictionary->get_sample_time_s()) > kLifetimeSeconds;
}

DictionaryTrainer::EncoderPointer DictionaryTrainer::select_encoder(std::string_view name,
                                                                    ValueType type) {
  GroupId id(type, derive_key_pattern(name));
  const std::lock_guard lock(mutex_);
  return find_group(std::move(id)).encoder;
}

DictionaryTrainer::EncoderPointer DictionaryTrainer::sample_and_select_encoder(
    std::string_view name, ValueType type, std::string_view serialized) {
  GroupId id(type, derive_key_pattern(name));
  std::unique_lock lock(mutex_);
  Group& group = find_group(std::move(id));
  EncoderPointer encoder = group.encoder;
  if (group.skipped_bytes > 0) {
    group.skipped_bytes -= std::min(group.skipped_bytes, serialized.size());
    return encoder;
  }
  const std::string_view sample = serialized.substr(0, kMaxBytesPerSample);
  if (group.samples.sizes.empty()) group.samples.first_time_s = now_s_;
  group.samples.bytes.append(sample);
  group.samples.sizes.push_back(sample.size());
  if (group.samples.bytes.size() < kSampleBytes.get()) return encoder;

  const Samples samples = std::exchange(group.samples, {});
  group.skipped_bytes = kSampleBytes.get() * kSkippedBytesPerSampleByte;
  lock.unlock();
  if (is_expired(encoder->get_dictionary().get()))
    encoder = std::make_shared<FrameEncoder>(nullptr);
  encoder = train_encoder(samples, std::move(encoder));
  lock.lock();
  if (!std::exchange(group.encoder, encoder)->get_dictionary() && encoder->get_dictionary())
    ++trained_group_count_;
  return encoder;
}

DictionaryTrainer::Group& DictionaryTrainer::find_group(GroupId id) {
  if (const auto found = groups_.find(id); found != groups_.end()) return found->second;
  if (key_counts_without_group_.size() >= kMaxCountedPatternCount)
    key_counts_without_group_.clear();
  if (groups_.size() >= kMaxGroupCount || ++key_counts_without_group_[id] < kMinKeyCountOfGroup) {
    id.second.clear();
  }
  return groups_[std::move(id)];
}

DictionaryTrainer::EncoderPointer DictionaryTrainer::train_encoder(const Samples& samples,
                                                                   EncoderPointer current) {
  if (Dictionary::get_count() >= kMaxDictionaryCount) return current;
  const std::span<const std::size_t> test_sizes =
      std::span(samples.sizes).last(samples.sizes.size() / kSamplesPerTestSample);
  ZDICT_fastCover_params_t parameters{};
  parameters.k = 256;  // The size of the segments that the dictionary consists of.
  parameters.d = 8;    // This is the size of the substrings that are counted.
  parameters.f = 18;   // These are the bits of their hash.
  parameters.accel = 2;
  parameters.zParams.compressionLevel = FrameEncoder::kLevel;
  parameters.zParams.dictID = static_cast<unsigned>(samples.first_time_s);
  std::string bytes(kDictionaryBytes, '\0');
  const std::size_t size = ZDICT_trainFromBuffer_fastCover(
      bytes.data(), bytes.size(), samples.bytes.data(), samples.sizes.data(),
      samples.sizes.size() - test_sizes.size(), parameters);
  if (ZDICT_isError(size) != 0) return current;
  bytes.resize(size);
  DictionaryPointer dictionary = Dictionary::define(bytes);
  if (!dictionary) return current;

  EncoderPointer candidate = std::make_shared<FrameEncoder>(std::move(dictionary));
  std::string current_frames;
  std::string candidate_frames;
  std::size_t offset = samples.bytes.size() - std::reduce(test_sizes.begin(), test_sizes.end());
  for (const std::size_t test_size : test_sizes) {
    const std::string_view sample = std::string_view(samples.bytes).substr(offset, test_size);
    current->append_frame(sample, current_frames);
    candidate->append_frame(sample, candidate_frames);
    offset += test_size;
  }
  return candidate_frames.size() < kMaxAdoptedSizeRatio * current_frames.size() ? candidate
                                                                                : current;
}

}  // namespace keelkv::store
