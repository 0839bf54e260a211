// This file defines the log records that change a shard's outcomes and no data. See
// docs/contributors/formats/outcomes.md.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "shard/origin.h"

namespace keelkv::shard {

// Names an origin in the receipts of one shard.
using OriginIndex = std::uint32_t;

// Maps the first slot of each range to its floor. The slots before the first range have 0.
using SlotFloors = std::map<Slot, Stamp>;

struct StoredReply {
  Stamp stamp = 0;
  ClientId client_id = 0;
  Slot slot = 0;
  bool spans_slots = false;
  bool is_carried = false;  // The request has no record of its own.
  std::uint8_t outcome = 0;
  std::string reply;  // It is empty if it was too large.
};

struct OriginState {
  OriginId id = 0;
  OriginIndex index = 0;
  Path fence;           // No request of a lower path executes.
  Path abandoned_path;  // No resend on this or a lower path executes.
  SlotFloors floors;    // No request at or below the floor of its slot executes.
  // This bounds the stamps of the requests that have a receipt or were answered in a resend.
  Stamp highest_stamp = 0;
  Stamp last_stamp = 0;  // The next receipt's stamps are relative to this.
  std::vector<StoredReply> replies;
};

// Replaces the whole table. Only a snapshot has this record.
struct OutcomeState {
  Stamp horizon = 0;  // This is the floor of an origin without an entry.
  std::vector<OriginState> origins;
};

struct OriginFence {
  OriginId origin_id = 0;
  Path path;
  Stamp stamp = 0;
};

// Deletes the replies below `end_stamp`, except those of the ascending `kept_stamps`.
struct ReplyDeletion {
  OriginIndex origin_index = 0;
  Stamp end_stamp = 0;
  std::vector<Stamp> kept_stamps;
  Path abandoned_path;
};

struct OriginExpiry {
  std::vector<OriginId> origin_ids;
};

// Precedes the record with which the target of a move takes `slots`.
struct OutcomeImport {
  std::vector<SlotRange> slots;
  OutcomeState source;  // It has only the replies that concern `slots`.
};

using OutcomeChangeBody =
    std::variant<OutcomeState, OriginFence, ReplyDeletion, OriginExpiry, OutcomeImport>;

struct OutcomeChange {
  static constexpr bool kHasSchema = true;

  OutcomeChangeBody body;
};

}  // namespace keelkv::shard
