#include "store/value_stream.h"

#include "base/slot.h"
#include "base/work_monitor.h"
#include "store/types/memory.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kMaxPublishedBytes = 64 * kMiB;

}  // namespace

void ValueStream::begin_value(ValueType type, std::size_t element_count) {
  do {
    key_.name = "new:" + std::to_string(key_count_++);
    key_.table = get_key_slot(key_.name);
  } while (reserved_keys_.contains(key_));
  write_element(effect::CreateValue{type, element_count});
}

std::string_view ValueStream::finish_value(std::size_t memory_bytes) {
  memory_bytes_ += memory_bytes;
  builder_.finish_section();
  publish_sections();
  return key_.name;
}

void ValueStream::publish_sections() {
  std::unique_lock lock(mutex_);
  has_capacity_.wait(lock, [&] {
    return is_closed_ || published_.size_bytes < kMaxPublishedBytes ||
           published_.sections.size() < kMinCapacity;
  });
  if (!is_closed_) {
    std::ranges::move(finished_.sections, std::back_inserter(published_.sections));
    published_.size_bytes += finished_.size_bytes;
    section_count_ += finished_.sections.size();
  }
  finished_ = {};
  if (WorkMonitor::current != nullptr) {
    WorkMonitor::current->record_remote_free(std::exchange(taken_bytes_, 0));
  }
}

std::optional<std::string> ValueStream::take_section() {
  const std::scoped_lock lock(mutex_);
  if (published_.sections.empty()) return std::nullopt;
  std::string effects = std::move(published_.sections.front().effects);
  published_.sections.pop_front();
  published_.size_bytes -= effects.size();
  taken_bytes_ += get_size_class(effects.capacity() + 1);
  has_capacity_.notify_one();
  return effects;
}

void ValueStream::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  has_capacity_.notify_one();
}

}  // namespace keelkv::store
