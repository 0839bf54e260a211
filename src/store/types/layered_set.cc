#include "store/types/layered_set.h"

#include <functional>
#include <string>

#include "store/types/sharing.h"

namespace keelkv::store {

void LayeredSet::merge_change(Set& base) {
  Set& changes = added_.empty() ? removed_ : added_;
  const std::string member(changes.select_member(advance_random(changes.size())));
  changes.erase(member);
  if (!base.insert(member)) base.erase(member);
}

std::uint64_t LayeredSet::scan(std::uint64_t cursor, std::size_t count, Set::Visitor visit) const {
  return scan_layers(
      *base_, added_, cursor, count, std::identity(),
      [this](std::string_view member) { return is_removed(member); }, visit);
}

std::string_view LayeredSet::select_member(std::uint64_t random) const {
  if (random % size() < added_.size()) return added_.select_member(advance_random(random));
  while (true) {
    random = advance_random(random);
    const std::string_view member = base_->select_member(random);
    if (!is_removed(member)) return member;
  }
}

bool LayeredSet::release_memory(std::size_t& budget) {
  return added_.release_memory(budget) && removed_.release_memory(budget) &&
         base_.release_memory(budget);
}

}  // namespace keelkv::store
