#include "backup/key_selector.h"

#include <absl/strings/str_replace.h>

#include "base/glob.h"
#include "commands/scan.h"

namespace keelkv::backup {

KeySelector KeySelector::make_for_pattern(std::string pattern) {
  KeySelector selector;
  selector.pattern_ = std::move(pattern);
  const std::optional<Slot> slot = commands::find_pattern_slot(selector.pattern_);
  slot ? selector.slots_.set(*slot) : selector.slots_.set();
  return selector;
}

KeySelector KeySelector::make_for_slots(const SlotSet& slots) {
  KeySelector selector = make_for_pattern("*");
  selector.slots_ = slots;
  return selector;
}

KeySelector KeySelector::make_for_key(std::string_view name) {
  KeySelector selector;
  selector.pattern_ = absl::StrReplaceAll(
      std::string(name), {{"\\", "\\\\"}, {"*", "\\*"}, {"?", "\\?"}, {"[", "\\["}});
  selector.slots_.set(get_key_slot(name));
  selector.key_ = name;
  return selector;
}

Result<KeySelector> KeySelector::make_for_hash_tag(std::string_view tag) {
  if (tag.empty() || tag.contains('}')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "hash tag {:?} must be the nonempty text between the braces", tag);
  }
  const std::string hash_tag = fmt::format("{{{}}}", tag);
  KeySelector selector = make_for_key(hash_tag);
  selector.pattern_ = fmt::format("*{}*", selector.pattern_);
  selector.hash_tag_ = hash_tag;
  selector.key_.reset();
  return selector;
}

// Only the first opening brace of a name begins its hash tag.
bool KeySelector::matches_key(std::string_view name) const {
  return match_glob(pattern_, name) &&
         (hash_tag_.empty() || name.substr(name.find('{')).starts_with(hash_tag_));
}

}  // namespace keelkv::backup
