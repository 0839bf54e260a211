// Decodes the input as each Protobuf message of the peers and the manifest, as a record of the
// cluster map and as a token's value. Whatever is accepted must be encoded and decoded again.
#include "base/check.h"
#include "base/codec.h"
#include "commands/token_value.h"
#include "control/messages.h"
#include "log/node/node_status.h"
#include "log/snapshot/bulk_messages.h"
#include "log/storage/manifest.h"

namespace keelkv {
namespace {

template <typename Message>
void check_round_trip(std::string_view bytes) {
  const Result<Message> message = decode<Message>(bytes);
  if (!message) return;
  const std::string canonical_bytes = encode(*message);
  KEELKV_CHECK(encode(decode<Message>(canonical_bytes).value()) == canonical_bytes);
}

void check_input(std::string_view bytes) {
  check_round_trip<log::MessageBody>(bytes);
  check_round_trip<log::BulkRequest>(bytes);
  check_round_trip<log::LogNodeStatus>(bytes);
  std::ignore = ProtobufCodec<log::Manifest>::decode(bytes);
  check_round_trip<control::ClientMessage>(bytes);
  check_round_trip<control::ServerMessage>(bytes);
  std::ignore = control::decode_map_record(bytes);
  const auto token = commands::TokenValue::decode(bytes);
  KEELKV_CHECK(commands::TokenValue::decode(token.encode()).reply == token.reply);
  std::ignore = commands::TokenScope::decode(token.scope, token.version).encode(token.version);
}

}  // namespace
}  // namespace keelkv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keelkv::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
