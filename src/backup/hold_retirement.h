#pragma once

#include <set>

#include "io/peer_channel.h"

namespace keelkv::backup {

// Ends the log::ArchiveHold of `archive_id` on the nodes of at least two sites, which tell the
// others. Returns false if the archive has no hold. Fails while a backup renews it.
Result<bool> retire_hold(const io::PeerContext& context, const std::set<io::PeerAddress>& nodes,
                         std::uint64_t archive_id);

}  // namespace keelkv::backup
