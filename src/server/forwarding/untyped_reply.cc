#include "server/forwarding/untyped_reply.h"

#include "server/forwarding/protocol.h"

namespace keelkv::server {

std::optional<Failure> guess_failure(std::string_view reply) {
  constexpr std::pair<std::string_view, Outcome> kOutcomesByPrefix[] = {
      {kPublisherRefusalError, Outcome::kBehindFailedWrite},
      {"MOVED ", Outcome::kMoved},
      {"CLUSTERDOWN ", Outcome::kUnavailable},
      {"READONLY ", Outcome::kReadOnly},
      {"OOM ", Outcome::kOutOfSpace},
      {"MIGRATING ", Outcome::kMigrating},
      {"UNCERTAIN ", Outcome::kUncertain}};
  if (!reply.starts_with('-')) return std::nullopt;
  std::string_view error = reply.substr(1, reply.find('\r') - 1);
  const std::string block_prefix = describe_discarded_block({});
  const bool discards_block = error.starts_with(block_prefix);
  if (discards_block) error.remove_prefix(block_prefix.size());
  for (const auto& [prefix, outcome] : kOutcomesByPrefix) {
    if (error.starts_with(prefix))
      return Failure{
          .outcome = outcome, .error = std::string(error), .discards_block = discards_block};
  }
  return std::nullopt;
}

}  // namespace keelkv::server
