#include "commands/random_sampling.h"

#include <cstdlib>
#include <limits>
#include <random>

#include "base/random.h"
#include "commands/argument_parsing.h"

namespace keelkv::commands {

std::uint64_t generate_sample_random() {
  thread_local std::mt19937_64 generator(generate_random_integer());
  return generator();
}

SampleRequest parse_sample_request(Arguments arguments, std::string_view values_keyword) {
  constexpr std::int64_t kMaxCount = std::numeric_limits<std::int64_t>::max();
  const std::int64_t count = parse_integer_in_range(arguments[0], -kMaxCount, kMaxCount);
  ArgumentReader reader(arguments, 1);
  const SampleRequest request{
      .count = static_cast<std::size_t>(std::abs(count)),
      .allows_repetition = count < 0,
      .includes_values = !values_keyword.empty() && reader.accept_keyword(values_keyword)};
  reader.expect_end();
  if (request.includes_values && request.count > kMaxCount / 2) {
    throw_error("ERR value is out of range");
  }
  if (request.allows_repetition && request.count > kMaxRepeatedSampleCount) {
    throw_error("ERR value is out of range, a negative count must be at least -{}",
                kMaxRepeatedSampleCount);
  }
  return request;
}

}  // namespace keelkv::commands
