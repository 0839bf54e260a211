// The side of a slot move that receives the slots. It commits each chunk to its own log, and
// decides the outcome: committing either ownership or its refusal settles an attempt.
#pragma once

#include <optional>

#include "shard/move_context.h"

namespace keelkv::shard {

class MoveTarget {
 public:
  explicit MoveTarget(MoveContext& context) : context_(context) {}

  void handle_chunk(const ImportChunk& chunk);
  void handle_finish(const ImportFinish& finish);
  void end_term() { import_.reset(); }

 private:
  struct Import {
    MoveAttempt attempt;
    std::uint64_t chunk_count = 0;
  };

  bool start_import(const SlotTransfer& transfer);
  // Deletes what an earlier attempt imported, and commits `transfer` as the latest one.
  Dependency supersede_import(const SlotTransfer& transfer, bool is_importing);
  Dependency take_ownership(const ImportFinish& finish);
  void send_reply(const Dependency& dependency, const SlotTransfer& transfer,
                  ImportOutcome outcome);

  MoveContext& context_;
  std::optional<Import> import_;  // Started in this term, with no chunk missing.
};

}  // namespace keelkv::shard
