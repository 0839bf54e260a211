#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>

#include "store/key_name.h"
#include "store/snapshot/section_builder.h"

namespace keelkv::store {

// Carries the elements of new values out of a Fork while its transaction is still building them, so
// that replicas build them at the same time. Each value gets a temporary key, because the
// transaction may yet roll back. One thread writes the values, and any thread takes the sections.
class ValueStream {
 public:
  // The writing thread does not block while fewer sections wait, however large they are.
  static constexpr std::size_t kMinCapacity = 16;

  // No temporary key is one of `reserved_keys`, which must outlive the stream.
  ValueStream(const std::set<KeyName>& reserved_keys, std::size_t section_bytes)
      : reserved_keys_(reserved_keys), builder_(0, section_bytes, finished_) {}

  void begin_value(ValueType type, std::size_t element_count);
  // Blocks while too many sections have not been taken.
  template <typename AnyEffect>
  void write_element(const AnyEffect& effect) {
    builder_.write(key_.table, key_.name, effect);
    if (finished_.size_bytes > 0) publish_sections();
  }
  // Returns the name of the temporary key. The finished value occupies `memory_bytes`.
  std::string_view finish_value(std::size_t memory_bytes);
  // Returns the memory of all finished values.
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  // Returns how many sections take_section() has returned or can return now.
  std::size_t get_section_count() const { return section_count_; }
  std::optional<std::string> take_section();
  // Discards all later sections, so that the writing thread never blocks again.
  void close();

 private:
  void publish_sections();

  const std::set<KeyName>& reserved_keys_;
  std::size_t key_count_ = 0;
  std::size_t memory_bytes_ = 0;
  KeyName key_;
  SectionQueue finished_;
  SectionBuilder builder_;

  std::atomic<std::size_t> section_count_ = 0;
  std::mutex mutex_;  // This guards the members below.
  std::condition_variable has_capacity_;
  SectionQueue published_;
  std::size_t taken_bytes_ = 0;  // The writing thread has yet to report these to its WorkMonitor.
  bool is_closed_ = false;
};

}  // namespace keelkv::store
