#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "store/compression/dictionary.h"
#include "store/entry.h"

namespace keelkv::store {

// Keeps a dictionary for each frequent combination of key pattern and type, and one for the other
// keys of each type. It trains a new one at intervals, and adopts it if it is better. Thread-safe.
class DictionaryTrainer {
 public:
  using EncoderPointer = std::shared_ptr<const FrameEncoder>;

  EncoderPointer select_encoder(std::string_view name, ValueType type);
  // Also offers `serialized` as a sample, and may then train for several milliseconds.
  EncoderPointer sample_and_select_encoder(std::string_view name, ValueType type,
                                           std::string_view serialized);

  // A dictionary holds fragments of values that may have been deleted, so it has a lifetime. This
  // begins to replace those that have passed it. Without a call, nothing expires.
  void set_time(UnixMilliseconds now_ms);
  // Returns whether `dictionary`, which may be null, has expired and is being replaced now.
  bool try_replace_dictionary(Dictionary* dictionary);
  // Returns null while the successor is being trained, on the values of the expired dictionary.
  EncoderPointer sample_and_select_successor(std::uint64_t expired_id, std::string_view serialized);

  // This rises whenever a pattern gets its first dictionary.
  std::size_t get_trained_group_count() const { return trained_group_count_; }

 private:
  using GroupId = std::pair<ValueType, std::string>;

  struct Samples {
    std::string bytes;
    std::vector<std::size_t> sizes;
    std::int64_t first_time_s = 0;
  };

  struct Group {
    EncoderPointer encoder = std::make_shared<FrameEncoder>(nullptr);
    // This many bytes pass before the next samples are taken.
    std::size_t skipped_bytes = 0;
    Samples samples;
    std::int64_t expiry_time_s = 0;  // This is when `encoder` was found expired, or 0.
  };

  struct Replacement {
    DictionaryPointer expired;
    Samples samples = {};
    bool is_sampling = true;
    EncoderPointer successor = {};
  };

  bool is_expired(const Dictionary* dictionary) const;
  // This requires `mutex_`. A group is never removed.
  Group& find_group(GroupId id);
  // Returns `current` unless the new dictionary is clearly better.
  static EncoderPointer train_encoder(const Samples& samples, EncoderPointer current);

  std::atomic<std::size_t> trained_group_count_ = 0;
  std::atomic<std::int64_t> now_s_ = 0;
  std::mutex mutex_;
  std::map<GroupId, Group> groups_;
  // The keys of these two are the IDs of expired dictionaries.
  std::map<std::uint64_t, Replacement> replacements_;
  std::map<std::uint64_t, std::int64_t> replacement_start_times_s_;
  std::map<GroupId, std::size_t> key_counts_without_group_;
};

}  // namespace keelkv::store
