#pragma once

#include <string>

#include "base/result.h"
#include "base/slot.h"

namespace keelkv::backup {

// Selects keys by their names.
class KeySelector {
 public:
  static KeySelector make_for_pattern(std::string pattern);
  static KeySelector make_for_slots(const SlotSet& slots);
  static KeySelector make_for_key(std::string_view name);
  // `tag` is the text between the braces.
  static Result<KeySelector> make_for_hash_tag(std::string_view tag);

  bool matches_key(std::string_view name) const;
  // Every selected key matches this glob pattern and is in one of these slots.
  const std::string& get_pattern() const { return pattern_; }
  const SlotSet& get_slots() const { return slots_; }
  // Returns the hash tag of a selector from make_for_hash_tag().
  std::optional<std::string_view> find_tag() const { return find_hash_tag(hash_tag_); }
  // Returns the name of a selector from make_for_key().
  const std::optional<std::string>& find_key() const { return key_; }

 private:
  std::string pattern_;
  SlotSet slots_;
  // This includes the braces. It is empty unless the selector is for a hash tag.
  std::string hash_tag_;
  std::optional<std::string> key_;
};

}  // namespace keelkv::backup
