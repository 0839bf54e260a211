#include <gmock/gmock.h>

#include <atomic>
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
  FakeMember(const std::string& site, std::optional<ErrorCode> refusal, Duration start_delay = {})
      : start_delay_(start_delay) {
    std::promise<void> started;
    const std::future<void> future = started.get_future();
    thread_ = std::jthread(&FakeMember::run, this, site, refusal, std::move(started));
    future.wait();
  }
  ~FakeMember() {
    loop_->post([loop = loop_] { loop->stop(); });
  }

  const io::PeerAddress& get_address() const { return address_; }
  int get_frame_count() const { return frame_count_; }

 private:
  void run(const std::string& site, std::optional<ErrorCode> refusal, std::promise<void> started) {
    io::EventLoop loop;
    std::list<std::unique_ptr<io::PeerChannel>> channels;
    const auto listener =
        io::PeerListener::open(loop, {"test", site, site}, {"127.0.0.1", 0}).value();
    listener->add_service(std::string(kBulkService), [&](const io::PeerHello&, auto accepted) {
      io::PeerChannel& channel = *channels.emplace_back(std::move(accepted));
      const auto answer = [this, &channel, refusal](std::string_view) {
        ++frame_count_;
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
    std::this_thread::sleep_for(start_delay_);
    loop.run();
  }

  const Duration start_delay_;
  std::atomic<int> frame_count_ = 0;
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

TEST(SnapshotUpload, KeepsTheMemberThatConnectsLast) {
  const FakeMember first("a", std::nullopt);
  const FakeMember second("b", std::nullopt);
  const FakeMember last("c", std::nullopt, 100ms);
  SnapshotUpload upload({"test", "data", "a"},
                        {first.get_address(), second.get_address(), last.get_address()}, 0, kGiB);
  const std::string section(kMiB, 'x');
  for (int index = 0; index < 64; ++index) ASSERT_TRUE(upload.add_section(0, section));
  EXPECT_GT(last.get_frame_count(), 10);
}

}  // namespace
}  // namespace keelkv::log
