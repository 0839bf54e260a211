#include "io/peer_handshake.h"

#include "base/codec.h"

namespace keelkv::io {

std::string encode_relay_frame(const RelayRequest& request, const RelayedNodes& nodes) {
  const std::string message = encode(request) + encode(nodes);
  std::string frame;
  ByteWriter writer(frame);
  writer.write_fixed(static_cast<FrameSize>(message.size()));
  writer.write_bytes(message);
  return frame;
}

}  // namespace keelkv::io
