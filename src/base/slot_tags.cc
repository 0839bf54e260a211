#include "base/slot_tags.h"

#include <fmt/format.h>

namespace keelkv {
namespace {

std::vector<std::string> compute_hash_tags() {
  std::vector<std::string> tags(kSlotCount);
  for (std::size_t number = 0, tag_count = 0; tag_count < kSlotCount; ++number) {
    std::string& tag = tags[get_key_slot(std::to_string(number))];
    if (!tag.empty()) continue;
    tag = fmt::format("{{{}}}", number);
    ++tag_count;
  }
  return tags;
}

}  // namespace

const std::string& get_slot_tag(Slot slot) {
  static const std::vector<std::string> tags = compute_hash_tags();
  return tags[slot];
}

}  // namespace keelkv
