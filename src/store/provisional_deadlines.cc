#include "store/provisional_deadlines.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "base/injection.h"
#include "base/types.h"

namespace keelkv::store {
namespace {

// Differences up to this come from rounding to milliseconds.
constexpr std::int64_t kToleranceMs = 2;
constexpr std::size_t kMaxRetainedBytes = 256 * kKiB;
constexpr std::uint32_t kNoField = std::numeric_limits<std::uint32_t>::max();

// The key's name and the field follow it.
struct RecordHeader {
  UnixMilliseconds deadline;
  std::int64_t clock_offset_ms;
  std::uint32_t name_bytes;
  std::uint32_t field_bytes;
  TableId table;
};

}  // namespace

void ProvisionalDeadlines::add_deadline(const KeyLocation& location,
                                        std::optional<std::string_view> field,
                                        UnixMilliseconds deadline, std::int64_t clock_offset_ms) {
  const RecordHeader header{
      deadline, clock_offset_ms, static_cast<std::uint32_t>(location.name.size()),
      field ? static_cast<std::uint32_t>(field->size()) : kNoField, location.table};
  ByteWriter writer(current_batch_.records);
  writer.write_bytes({reinterpret_cast<const char*>(&header), sizeof(header)});
  writer.write_bytes(location.name);
  if (field) writer.write_bytes(*field);
  current_batch_.min_clock_offset_ms =
      std::min(current_batch_.min_clock_offset_ms, clock_offset_ms);
}

bool ProvisionalDeadlines::has_missed_time(std::int64_t clock_offset_ms) const {
  return clock_offset_ms - kToleranceMs >
         std::min(previous_batch_.min_clock_offset_ms, current_batch_.min_clock_offset_ms);
}

bool ProvisionalDeadlines::may_extend(std::string_view name, std::int64_t clock_offset_ms) const {
  return has_missed_time(clock_offset_ms) ||
         std::ranges::count(postponed_extensions_, name, &DeadlineExtension::name) > 0;
}

std::vector<DeadlineExtension> ProvisionalDeadlines::take_extensions(const ClockCheck& check) {
  std::vector<DeadlineExtension> extensions;
  if (has_missed_time(check.clock_offset_ms) &&
      !reach_injection_point("bug_keep_short_deadlines")) {
    extensions = list_extensions(check);
  }
  if (check.sampled_until >= current_batch_start_) start_batch(check.now);
  // A batch can be listed twice, and an extension does nothing the second time.
  std::ranges::move(std::exchange(postponed_extensions_, {}), std::back_inserter(extensions));
  return extensions;
}

std::vector<DeadlineExtension> ProvisionalDeadlines::list_extensions(
    const ClockCheck& check) const {
  std::vector<DeadlineExtension> extensions;
  std::map<UnixMilliseconds, std::int64_t> missed_ms_by_deadline;
  for (const Batch* batch : {&previous_batch_, &current_batch_}) {
    for (ByteReader reader(batch->records); !reader.is_at_end();) {
      const auto header =
          load_unaligned<RecordHeader>(reader.read_bytes(sizeof(RecordHeader)).data());
      DeadlineExtension extension{.table = header.table,
                                  .name = std::string(reader.read_bytes(header.name_bytes)),
                                  .old_deadline = header.deadline};
      if (header.field_bytes != kNoField) extension.field = reader.read_bytes(header.field_bytes);
      std::int64_t& missed_ms = missed_ms_by_deadline[header.deadline];
      if (header.clock_offset_ms != kInherited) {
        missed_ms =
            std::min(check.clock_offset_ms - header.clock_offset_ms, check.max_extension_ms);
      }
      if (missed_ms > kToleranceMs &&
          !__builtin_add_overflow(header.deadline, missed_ms, &extension.new_deadline)) {
        extensions.push_back(std::move(extension));
      }
    }
  }
  return extensions;
}

void ProvisionalDeadlines::start_batch(MonotonicTime now) {
  std::swap(previous_batch_, current_batch_);
  current_batch_.records.clear();
  if (previous_batch_.records.empty() && current_batch_.records.capacity() > kMaxRetainedBytes) {
    current_batch_.records.shrink_to_fit();
  }
  current_batch_.min_clock_offset_ms = kInherited;
  current_batch_start_ = now;
}

}  // namespace keelkv::store
