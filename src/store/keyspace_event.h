#pragma once

#include <string>

namespace keelkv::store {

// Represents a keyspace event that is published later than its command ran.
struct KeyspaceEvent {
  std::string event;
  std::string key;

  bool operator==(const KeyspaceEvent&) const = default;
};

}  // namespace keelkv::store
