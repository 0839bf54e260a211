#pragma once

#include "migration/slot_writer.h"
#include "transfer/import_target.h"

namespace keelkv::migration {

// Returns a target whose writes execute only until `writer`, or a later one, commits another block
// to their slot. `writer` must outlive the result, and must queue nothing while that is in use. It
// appends its deletions of abandoned temporary keys to `deletions`.
std::unique_ptr<transfer::ImportTarget> make_fenced_target(client::ClusterOptions options,
                                                           const SlotWriter& writer,
                                                           std::stop_token stop_token,
                                                           std::vector<client::Request>& deletions);

}  // namespace keelkv::migration
