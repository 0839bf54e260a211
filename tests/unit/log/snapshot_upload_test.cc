#include <gmock/gmock.h>

#include <future>
#include <list>
#include <thread>

#include "io/peer_listener.h"
#include "log/snapshot/bulk_messages.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::log {
namespace {

// Discards the sections of an upload, or slowly answers each request with the error code `refusal`.
class FakeMember {
 public:
  FakeMember(const std::string& site, std::optional<ErrorCode> refusal) {
    std::promise<void> started;
    const std::future<void> future = started.get_future();
    thread_ = std::jthread(&FakeMember::run, this, site, refusal, std::move(started));
    future.wait();
  }
  ~FakeMember() {
    loop_->post([loop = loop_] { loop->stop(); });
  }

  const io::PeerAddress& get_address() const { return address_; }

 private:
  void run(const std::string& site, std::optional<ErrorCode> refusal, std::promise<void> started) {
    io::EventLoop loop;
    std::list<std::unique_ptr<io::PeerChannel>> channels;
    const auto listener =
        io::PeerListener::open(loop, {"test", site, site}, {"127.0.0.1", 0}).value();
    listener->add_service(std::string(kBulkService), [&](const io::PeerHello&, auto accepted) {
      io::PeerChannel& channel = *channels.emplace_back(std::move(accepted));
      const auto answer = [&channel, refusal](std::string_view) {
        if (!refusal) return;
        std::this_thread::sleep_for(10ms);
        channel.send_frame(encode_response<std::monostate>(make_error(*refusal, "refused")), {});
      };
      channel.set_callbacks({.handle_frame = answer, .handle_close = [](const Error&) {}});
    });
    // The bulk port follows the peer port.
    address_ = {site, site, listener->get_endpoint()};
    --address_.endpoint.port;
    loop_ = &loop;
    started.set_value();
    loop.run();
  }

  io::PeerAddress address_;
  io::EventLoop* loop_ = nullptr;
  std::jthread thread_;
};

// The upload waits for both of two members, so it reads the refusal once a socket buffer is full.
Status upload_despite_refusal(ErrorCode refusal) {
  const FakeMember first("a", std::nullopt);
  const FakeMember second("b", refusal);
  SnapshotUpload upload({"test", "data", "a"}, {first.get_address(), second.get_address()}, 0);
  const std::string section(kMiB, 'x');
  for (int index = 0; index < 128; ++index) KEELKV_RETURN_IF_ERROR(upload.add_section(0, section));
  return {};
}

TEST(SnapshotUpload, ContinuesWithOneSite) {
  EXPECT_TRUE(upload_despite_refusal(ErrorCode::kNoSpace));
}

TEST(SnapshotUpload, LeavesTheLastSiteIfAMemberReceivesAnotherSnapshot) {
  const Status status = upload_despite_refusal(ErrorCode::kAlreadyExists);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("refused"));
}

}  // namespace
}  // namespace keelkv::log
