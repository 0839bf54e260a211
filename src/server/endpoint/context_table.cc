#include "server/endpoint/context_table.h"

namespace keelkv::server {
namespace {

// Short connections of a few users then never cause a new definition.
constexpr std::size_t kMaxUnusedCount = 16;

}  // namespace

ContextTable::Key ContextTable::make_key(const RequestContext& context) {
  return {context.origin_id, context.path.generation, context.user_id, context.user_name,
          context.is_resp3,  context.session_flags,   context.address};
}

ContextIndex ContextTable::acquire_context(const RequestContext& context,
                                           const std::shared_ptr<Origin>& origin) {
  const auto [position, is_new] = indexes_.try_emplace(make_key(context), entries_.size());
  ContextIndex& index = position->second;
  if (is_new) {
    if (!free_indexes_.empty()) {
      index = free_indexes_.back();
      free_indexes_.pop_back();
    } else if (unused_indexes_.size() < kMaxUnusedCount) {
      entries_.emplace_back();
    } else {
      index = *unused_indexes_.begin();
      indexes_.erase(make_key(entries_[index].context));
    }
    entries_[index] = {.context = context, .origin = {}, .version = ++last_version_};
  }
  unused_indexes_.erase(index);
  entries_[index].origin = origin;
  ++entries_[index].user_count;
  return index;
}

void ContextTable::release_context(ContextIndex index) {
  if (--entries_[index].user_count == 0) unused_indexes_.insert(index);
}

void ContextTable::remove_ended_origins(absl::FunctionRef<void(ContextIndex)> release) {
  std::erase_if(unused_indexes_, [&](ContextIndex index) {
    if (!entries_[index].origin->has_ended) return false;
    release(index);
    indexes_.erase(make_key(std::exchange(entries_[index], {}).context));
    free_indexes_.push_back(index);
    return true;
  });
}

}  // namespace keelkv::server
