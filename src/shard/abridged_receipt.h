// An abridged receipt lacks the elements that its record removes, because each copy has them. A pop
// then frees more disk space than it logs. See docs/contributors/formats/records.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace keelkv::shard {

// `receipt` is of either kind, and begins with its type. Returns its abridged form with the type,
// unless it lacks one of `elements` in their order or the reverse.
std::optional<std::string> abridge_receipt(std::string_view receipt,
                                           std::span<const std::string_view> elements);

// `body` is that of an abridged receipt. Returns the original, or fails with kCorruption.
Result<std::string> restore_receipt(std::string_view body,
                                    std::span<const std::string_view> elements);

}  // namespace keelkv::shard
