#include "base/slot_parsing.h"

#include <charconv>

namespace keelkv {
namespace {

std::optional<Slot> parse_slot(std::string_view text) {
  Slot slot = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), slot);
  const bool is_valid = error == std::errc{} && end == text.end() && slot < kSlotCount;
  return is_valid ? std::optional(slot) : std::nullopt;
}

}  // namespace

Result<SlotRange> parse_slot_range(std::string_view text) {
  const std::size_t separator = text.find('-');
  const std::optional<Slot> first = parse_slot(text.substr(0, separator));
  const std::optional<Slot> last = parse_slot(text.substr(separator + 1));
  if (first && last && *first <= *last) return SlotRange{*first, *last};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:?} is not a slot or an ascending range within 0-{}", text.substr(0, 64),
                    kSlotCount - 1);
}

}  // namespace keelkv
