#pragma once

#include <optional>
#include <string_view>
#include <tuple>
#include <utility>

namespace keelkv::server {

// `entries` is an ordered map whose IDs are pairs or tuples that begin with a key.
std::size_t count_distinct_keys(const auto& entries) {
  std::size_t key_count = 0;
  std::optional<std::string_view> previous_key;
  for (const auto& [id, value] : entries) {
    if (std::exchange(previous_key, std::get<0>(id)) != std::get<0>(id)) ++key_count;
  }
  return key_count;
}

}  // namespace keelkv::server
