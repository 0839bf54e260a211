#include "store/types/layered_hash.h"

#include <algorithm>
#include <utility>

#include "store/types/sharing.h"

namespace keelkv::store {
namespace {

using DeadlineOrder = std::pair<std::int64_t, std::string_view>;

DeadlineOrder get_order(const HashField& field) { return {field.deadline_ms, field.name}; }

}  // namespace

// Removals go first, so `first_kept_` is no longer needed when the base gains a field.
void LayeredHash::merge_change(Hash& base) {
  Hash& changes = removed_.empty() ? added_ : removed_;
  const HashField field = changes.select_field(advance_random(changes.size()));
  if (&changes == &removed_) {
    base.erase(field.name);
  } else {
    first_kept_ = {};
    base.set(field);
  }
  changes.erase(std::string(field.name));
}

std::optional<HashField> LayeredHash::find(std::string_view name) const {
  if (!added_.empty()) {
    if (const std::optional<HashField> field = added_.find(name)) return field;
  }
  return is_removed(name) ? std::nullopt : base_->find(name);
}

// Returns false if the field is not in the base, or was removed before.
bool LayeredHash::remove_from_base(std::string_view name, Hash::Visitor visit_previous) {
  const std::optional<HashField> previous = base_->find(name);
  if (!previous || !removed_.set({name, {}, previous->deadline_ms})) return false;
  visit_previous(*previous);
  if (previous->deadline_ms == 0) return true;
  std::optional<HashField> last_visited;
  const auto skip_removed = [&](const HashField& field) {
    last_visited = field;
    return is_removed(field.name);
  };
  base_->for_each_by_deadline(skip_removed, first_kept_.deadline_ms, first_kept_.name);
  if (last_visited) first_kept_ = {last_visited->deadline_ms, std::string(last_visited->name)};
  return true;
}

bool LayeredHash::set(const HashField& field, Hash::Visitor visit_previous) {
  return added_.set(field, visit_previous) && !remove_from_base(field.name, visit_previous);
}

bool LayeredHash::erase(std::string_view name, Hash::Visitor visit_previous) {
  return added_.erase(name, visit_previous) || remove_from_base(name, visit_previous);
}

std::int64_t LayeredHash::find_latest_deadline(
    absl::FunctionRef<bool(const HashField&)> matches) const {
  return std::max(base_->find_latest_deadline([&](const HashField& field) {
    return !is_removed(field.name) && matches(field);
  }),
                  added_.find_latest_deadline(matches));
}

void LayeredHash::for_each_by_deadline(absl::FunctionRef<bool(const HashField&)> visit,
                                       std::int64_t first_ms, std::string_view first_name) const {
  DeadlineOrder base_position = std::max(DeadlineOrder(first_ms, first_name),
                                         DeadlineOrder(first_kept_.deadline_ms, first_kept_.name));
  bool continues = true;
  // A field of the base in the position of an added one is removed, so it is never visited.
  const auto visit_base_before = [&](const HashField* limit) {
    const auto visit_field = [&](const HashField& field) {
      if (limit != nullptr && get_order(field) >= get_order(*limit)) return false;
      continues = is_removed(field.name) || visit(field);
      return continues;
    };
    base_->for_each_by_deadline(visit_field, base_position.first, base_position.second);
  };
  const auto visit_added = [&](const HashField& field) {
    visit_base_before(&field);
    base_position = std::max(base_position, get_order(field));
    continues = continues && visit(field);
    return continues;
  };
  added_.for_each_by_deadline(visit_added, first_ms, first_name);
  if (continues) visit_base_before(nullptr);
}

void LayeredHash::for_each_unexpired(std::int64_t time_ms,
                                     absl::FunctionRef<bool(const HashField&)> visit) const {
  bool continues = true;
  added_.for_each_unexpired(time_ms,
                            [&](const HashField& field) { return continues = visit(field); });
  if (!continues) return;
  base_->for_each_unexpired(
      time_ms, [&](const HashField& field) { return is_removed(field.name) || visit(field); });
}

std::uint64_t LayeredHash::scan(std::uint64_t cursor, std::size_t count,
                                Hash::Visitor visit) const {
  return scan_layers(
      *base_, added_, cursor, count, [](const HashField& field) { return field.name; },
      [this](std::string_view name) { return is_removed(name); }, visit);
}

HashField LayeredHash::select_field(std::uint64_t random) const {
  if (random % size() < added_.size()) return added_.select_field(advance_random(random));
  while (true) {
    random = advance_random(random);
    const HashField field = base_->select_field(random);
    if (!is_removed(field.name)) return field;
  }
}

bool LayeredHash::release_memory(std::size_t& budget) {
  return added_.release_memory(budget) && removed_.release_memory(budget) &&
         base_.release_memory(budget);
}

}  // namespace keelkv::store
