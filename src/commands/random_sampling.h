// This file implements random selection for SPOP, SRANDMEMBER, HRANDFIELD and ZRANDMEMBER.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string_view>

#include "base/work_monitor.h"
#include "commands/command_context.h"
#include "commands/work_costs.h"

namespace keelkv::commands {

// This is the largest count of a sample with repetition, whose size no stored value bounds.
inline constexpr std::size_t kMaxRepeatedSampleCount = std::size_t{16} << 20;

// Returns a fast generator for each thread. It is not cryptographically secure.
std::uint64_t generate_sample_random();

struct SampleRequest {
  std::size_t count = 0;
  // The count was negative.
  bool allows_repetition = false;
  bool includes_values = false;

  // Returns the size of the sample from `element_count` elements.
  std::size_t get_sample_size(std::size_t element_count) const {
    return allows_repetition && element_count > 0 ? count : std::min(count, element_count);
  }
};

// Parses `count [values_keyword]`. An empty `values_keyword` allows no option.
SampleRequest parse_sample_request(Arguments arguments, std::string_view values_keyword);

// Calls `visit(element)` request.get_sample_size(element_count) times.
//   select(random)    returns one element
//   for_each(visitor) passes every element to `visitor`
//   get_name(element) returns a string_view that identifies it, valid during this call
void visit_sample(const CommandContext& context, const SampleRequest& request,
                  std::size_t element_count, auto select, auto for_each, auto get_name,
                  auto visit) {
  std::size_t missing_count = request.get_sample_size(element_count);
  if (missing_count == 0) return;
  context.add_work(missing_count * 2 * kLookupWork);
  if (request.allows_repetition) {
    for (; missing_count > 0; --missing_count) visit(select(generate_sample_random()));
  } else if (missing_count > element_count / 8) {
    // This uses selection sampling: one pass, which is cheaper than rejecting many duplicates.
    for_each([&](const auto& element) {
      if (generate_sample_random() % element_count-- >= missing_count) return;
      --missing_count;
      visit(element);
    });
  } else {
    absl::flat_hash_set<std::string_view> selected_names;
    reserve_announced(selected_names, missing_count);
    while (selected_names.size() < missing_count) {
      const auto element = select(generate_sample_random());
      if (selected_names.insert(get_name(element)).second) visit(element);
    }
  }
}

}  // namespace keelkv::commands
