#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "server/endpoint/origin.h"
#include "server/endpoint/stream_protocol.h"

namespace keelkv::server {

// Numbers the RequestContexts of one worker's connections, so that each stream gets each only once.
class ContextTable {
 public:
  struct Entry {
    RequestContext context;  // Each stream sets the attempt of its path.
    std::shared_ptr<Origin> origin;
    std::uint64_t version = 0;  // No other definition of any index has this one. It is not 0.
    std::size_t user_count = 0;
  };

  // Returns the index of `context`, which stays valid until release_context().
  ContextIndex acquire_context(const RequestContext& context,
                               const std::shared_ptr<Origin>& origin);
  void release_context(ContextIndex index);
  // Removes the contexts without users whose origin has ended. Each is passed to `release` first.
  void remove_ended_origins(absl::FunctionRef<void(ContextIndex)> release);
  const Entry& get_entry(ContextIndex index) const { return entries_[index]; }

 private:
  using Key = std::tuple<shard::OriginId, std::uint64_t, std::uint64_t, std::string, bool,
                         std::uint8_t, std::string>;

  static Key make_key(const RequestContext& context);

  std::vector<Entry> entries_;
  // An entry without users keeps its definition until its index is needed.
  std::map<Key, ContextIndex> indexes_;
  std::set<ContextIndex> unused_indexes_;
  std::vector<ContextIndex> free_indexes_;  // These have no definition.
  std::uint64_t last_version_ = 0;
};

}  // namespace keelkv::server
