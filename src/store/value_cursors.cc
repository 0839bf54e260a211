#include "store/value_cursors.h"

#include <algorithm>

namespace keelkv::store {
namespace {

std::string omit_hidden_fields(std::string_view effects, UnixMilliseconds hidden_before_ms) {
  EffectReader reader(effects);
  EffectWriter writer;
  for (KeyedEffect next; reader.read_next(next);) {
    const auto* field = std::get_if<effect::SetField>(&next.effect);
    if (field != nullptr && field->deadline != kNoDeadline && field->deadline < hidden_before_ms)
      continue;
    std::visit([&](const auto& effect) { writer.write(next.table, next.name, effect); },
               next.effect);
  }
  return writer.take_bytes();
}

}  // namespace

Result<ValuePage> ValueCursors::open_cursor(const KeyLocation& location, const Entry& entry,
                                            UnixMilliseconds hidden_before_ms,
                                            std::uint64_t random) {
  if (cursors_.size() == kMaxCursorCount) {
    return make_error(ErrorCode::kUnavailable, "this shard already has {} open cursors",
                      kMaxCursorCount);
  }
  const auto cursor = cursors_.emplace(cursors_.end());
  cursor->name = location.name;
  cursor->hidden_before_ms = hidden_before_ms;
  // Some clients parse a cursor as a double, so it stays below 2^53.
  cursor->next_cursor = random >> 12;
  const auto write = [&](const auto& effect) {
    cursor->output.write(location.table, location.name, effect);
  };
  if (entry.is_inline()) {
    write(effect::SetString{entry.get_string(), entry.get_deadline()});
    cursor->output.finish_section();
  } else {
    Value& view = allocator_.adopt(entry.get_value()->share(Value::SharingPurpose::kFrozenView));
    write(effect::CreateValue{view.get_type(), view.get_size()});
    if (entry.has_deadline()) write(effect::SetDeadline{entry.get_deadline()});
    cursor->capture = ValueCapture::create(location, view, allocator_, cursor->output);
  }
  return take_page(cursor);
}

Result<ValuePage> ValueCursors::read_next_page(std::string_view name, std::uint64_t cursor) {
  const auto found = std::ranges::find(cursors_, cursor, &Cursor::next_cursor);
  if (found == cursors_.end() || found->name != name) {
    return make_error(ErrorCode::kNotFound, "cursor {} is unknown, used, or idle for over {} s",
                      cursor, kIdleTimeout / 1s);
  }
  return take_page(found);
}

ValuePage ValueCursors::take_page(std::list<Cursor>::iterator cursor) {
  std::deque<SnapshotSection>& pages = cursor->pages.sections;
  while (pages.empty() && cursor->capture) {
    if (!cursor->capture->run_step()) continue;
    cursor->capture.reset();
    cursor->output.finish_section();
  }
  ValuePage page;
  if (!pages.empty()) {
    page.effects = std::move(pages.front().effects);
    pages.pop_front();
  }
  if (cursor->hidden_before_ms != 0)
    page.effects = omit_hidden_fields(page.effects, cursor->hidden_before_ms);
  if (pages.empty() && !cursor->capture) {
    cursors_.erase(cursor);
  } else {
    page.next_cursor = ++cursor->next_cursor;
    cursor->idle_since.reset();
  }
  return page;
}

void ValueCursors::close_idle_cursors(MonotonicTime now) {
  cursors_.remove_if([now](Cursor& cursor) {
    if (!cursor.idle_since) cursor.idle_since = now;
    return now - *cursor.idle_since > kIdleTimeout;
  });
}

std::size_t ValueCursors::get_shared_bytes() const {
  std::size_t shared_bytes = 0;
  for (const Cursor& cursor : cursors_) {
    if (cursor.capture) shared_bytes += cursor.capture->get_value().get_memory_bytes();
  }
  return shared_bytes;
}

}  // namespace keelkv::store
