// A gateway forwards a pipeline to a primary. The input is a sequence of steps, which advance both
// or give them an arbitrary frame or receipt. Neither may crash.
#include "base/bytes.h"
#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

enum class Step : std::uint8_t {
  kSendPipeline,
  kExchangeFrames,
  kFrameToPrimary,
  kFrameToGateway,
  kReceipt,
  kCloseLink,
  kAdvanceTime,
  kCount,
};

void run_steps(ByteReader reader) {
  ScriptedPort node;
  ScriptedLink gateway_end;
  ScriptedLink primary_end(
      [&](Link& link, StreamNumber number, ShardId, const StreamRequest& request) {
        return node.port.get_primary_streams().accept_stream(link, number, request);
      });
  node.link_to_primary = &gateway_end;
  TestConnection client(node.port, 1, /*handle_reply=*/nullptr);  // The replies are arbitrary.
  client.get_connection().use_gateway();
  const auto close_link = [&] {
    gateway_end.close_streams();
    primary_end.close_streams();
  };
  const auto deliver_frame = [&](Link& link, std::string_view frame) {
    if (!link.handle_frame(frame)) close_link();
    node.run_until_idle();
  };
  const auto exchange_frames = [&] {
    node.run_until_idle();
    deliver_frame(primary_end, gateway_end.take_frame());
    deliver_frame(gateway_end, primary_end.take_frame());
  };

  exchange_frames();
  while (!reader.is_at_end()) {
    switch (static_cast<Step>(reader.read_byte() % std::to_underlying(Step::kCount))) {
      case Step::kSendPipeline:
        client.append_input("GET key\r\nWATCH key\r\nINCR key\r\n");
        node.run_worker();
        break;
      case Step::kExchangeFrames:
        exchange_frames();
        break;
      case Step::kFrameToPrimary:
        deliver_frame(primary_end, reader.read_string());
        break;
      case Step::kFrameToGateway:
        deliver_frame(gateway_end, reader.read_string());
        break;
      case Step::kReceipt:
        node.port.get_gateway().handle_receipt({reader.read_varint(), reader.read_string()},
                                               {.apply_earlier_records = [] {}});
        break;
      case Step::kCloseLink:
        close_link();
        break;
      default:
        node.copy.advance_time(1s);
    }
  }
  close_link();
}

}  // namespace
}  // namespace keelkv::server

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keelkv::server::run_steps(keelkv::ByteReader({reinterpret_cast<const char*>(data), size}));
  return 0;
}
