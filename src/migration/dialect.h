// Converts the options and commands that only replication streams or Redis 8 have.
#pragma once

#include <optional>

#include "client/connection.h"

namespace keelkv::migration {

// Compares `word` in any letter case with each of the lowercase `keywords`.
bool is_any_keyword(std::string_view word, std::initializer_list<std::string_view> keywords);

// Returns KeelKV's commands for a write that the source has executed, so its condition held. An
// unknown command is returned unchanged. Returns nullopt if only a snapshot has the result.
std::optional<std::vector<client::Command>> convert_dialect(client::Command command);

}  // namespace keelkv::migration
