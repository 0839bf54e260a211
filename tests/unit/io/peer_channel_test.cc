#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <filesystem>
#include <future>

#include "base/bytes.h"
#include "base/random.h"
#include "io/blocking_peer_channel.h"
#include "io/peer_link.h"
#include "io/peer_listener.h"
#include "io/tls.h"
#include "unit/io/loop_fixture.h"

namespace keelkv::io {
namespace {

using testing::HasSubstr;

// Represents an OpenSSL client that exchanges bytes with a TlsSession in memory.
class MemoryTlsClient {
 public:
  explicit MemoryTlsClient(TlsSession& server) {
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(ssl_.get());
    std::string plaintext;
    std::string ciphertext;
    EXPECT_TRUE(server.decrypt(take_ciphertext(), plaintext));
    EXPECT_TRUE(server.encrypt(plaintext, ciphertext));
    BIO_write(SSL_get_rbio(ssl_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    EXPECT_EQ(SSL_connect(ssl_.get()), 1);
    EXPECT_TRUE(server.decrypt(take_ciphertext(), plaintext));
  }

  std::string encrypt(std::string_view plaintext) {
    SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    return take_ciphertext();
  }

  std::string make_close_notify() {
    SSL_shutdown(ssl_.get());
    return take_ciphertext();
  }

 private:
  std::string take_ciphertext() {
    BIO* output = SSL_get_wbio(ssl_.get());
    std::string ciphertext(BIO_ctrl_pending(output), '\0');
    BIO_read(output, ciphertext.data(), static_cast<int>(ciphertext.size()));
    return ciphertext;
  }

  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::shared_ptr<SSL> ssl_{SSL_new(context_.get()), SSL_free};
};

struct FirstFrameReader final : StreamHandler {
  std::size_t handle_input(std::string_view input) override {
    if (frame || input.size() < sizeof(FrameSize)) return 0;
    const auto frame_bytes = load_unaligned<FrameSize>(input.data());
    input.remove_prefix(sizeof(FrameSize));
    if (input.size() >= frame_bytes) frame = input.substr(0, frame_bytes);
    return 0;
  }
  void handle_close(const Error& /*error*/) override {}

  std::optional<std::string> frame;
};

class PeerChannelTest : public LoopTest {
 protected:
  PeerChannelTest() { std::filesystem::create_directory(directory_); }
  ~PeerChannelTest() override { std::filesystem::remove_all(directory_); }

  // Returns the options for a new self-signed certificate.
  TlsOptions create_certificate(const std::string& name, const std::string& host = "127.0.0.1") {
    const std::string path = directory_ / name;
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN={0} -addext subjectAltName=IP:{1} "
        "-keyout {2}.key -out {2}.crt 2>/dev/null",
        name, host, path);
    EXPECT_EQ(std::system(command.c_str()), 0);
    return {path + ".crt", path + ".key", path + ".crt", true};
  }

  TlsSession make_server_session() {
    TlsOptions options = create_certificate("node");
    options.require_client_certificate = false;
    return {*TlsContext::load(options).value(), nullptr};
  }

  void start_echo_server() {
    listener_ = PeerListener::open(*loop_, server_context_, address_.endpoint).value();
    address_.endpoint = listener_->get_endpoint();
    listener_->add_service("echo", [this](const PeerHello&, std::unique_ptr<PeerChannel> channel) {
      channel->set_callbacks(
          {.handle_frame = [self =
                                channel.get()](std::string_view frame) { self->send_frame(frame); },
           .handle_close = [](const Error&) {}});
      accepted_channels_.push_back(std::move(channel));
    });
  }

  Result<std::string> request_echo(const std::string& payload, std::string_view service = "echo") {
    bool is_done = false;
    auto reply = std::async(std::launch::async, [&] {
      BlockingPeerChannel channel(client_context_, address_, service, 30s);
      const Status status = channel.send_frame(payload);
      auto result = status ? channel.receive_frame() : std::unexpected(status.error());
      loop_->post([&] { is_done = true; });
      return result;
    });
    EXPECT_TRUE(run_until([&] { return is_done; }));
    return reply.get();
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("keelkv-tls-" + generate_random_hex(8));
  PeerContext server_context_{"cluster", "server", "a"};
  PeerContext client_context_{"cluster", "client", "b"};
  PeerAddress address_{"server", "a", {"127.0.0.1", 0}};
  std::unique_ptr<PeerListener> listener_;
  std::vector<std::unique_ptr<PeerChannel>> accepted_channels_;
};

TEST_F(PeerChannelTest, EchoesSmallAndLargeFrames) {
  start_echo_server();
  EXPECT_EQ(request_echo("").value(), "");
  const std::string payload = generate_random_hex(20 * kMiB);
  EXPECT_TRUE(request_echo(payload).value() == payload);
}

TEST_F(PeerChannelTest, RefusesAnotherServiceNodeOrCluster) {
  start_echo_server();
  EXPECT_THAT(request_echo("x", "other").error().message, HasSubstr("no service \"other\""));
  address_.node = "other";
  EXPECT_THAT(request_echo("x").error().message, HasSubstr("is \"server\", not \"other\""));
  client_context_.cluster = "other";
  EXPECT_THAT(request_echo("x").error().message, HasSubstr("belongs to cluster"));
  EXPECT_TRUE(accepted_channels_.empty());
}

TEST_F(PeerChannelTest, AgreesOnTheNewestCommonVersionOrRefuses) {
  start_echo_server();
  const auto send_hello = [this](std::uint32_t oldest_version, std::uint32_t newest_version) {
    const std::string hello = encode(PeerHello{.oldest_version = oldest_version,
                                               .newest_version = newest_version,
                                               .cluster = "cluster",
                                               .service = "echo"});
    FirstFrameReader reader;
    Stream stream(*loop_, address_.endpoint, reader);
    std::string header(sizeof(FrameSize), '\0');
    store_unaligned(header.data(), static_cast<FrameSize>(hello.size()));
    stream.write(header + hello);
    EXPECT_TRUE(run_until([&reader] { return reader.frame.has_value(); }));
    return decode<PeerHelloReply>(reader.frame.value_or("")).value();
  };
  constexpr std::uint32_t kFutureVersion = kNewestProtocolVersion + 1;
  EXPECT_EQ(send_hello(0, kOldestProtocolVersion).version, kOldestProtocolVersion);
  EXPECT_EQ(send_hello(kOldestProtocolVersion, kFutureVersion).version, kNewestProtocolVersion);
  EXPECT_THAT(send_hello(kFutureVersion, kFutureVersion).refusal, HasSubstr("protocol versions"));
  EXPECT_THAT(send_hello(0, kOldestProtocolVersion - 1).refusal, HasSubstr("protocol versions"));
}

TEST(PeerVersions, NodeOfUnsupportedReleaseCountsOnlyWhileItKeepsConnecting) {
  PeerVersions versions;
  const MonotonicTime start = MonotonicClock::now();
  const auto refuse = [&](const char* node, Duration elapsed) {
    versions.record_refusal({.newest_version = kOldestProtocolVersion - 1, .source_node = node},
                            start + elapsed);
    return versions.find_unsupported_node(start + elapsed);
  };
  EXPECT_EQ(refuse("data-a1", 0s), std::nullopt);
  EXPECT_EQ(refuse("backup", 2s), std::nullopt);
  EXPECT_EQ(refuse("data-a1", 3s), "data-a1");
  EXPECT_EQ(versions.find_unsupported_node(start + 10s), std::nullopt);
  EXPECT_EQ(refuse("data-a1", 11s), std::nullopt);
}

TEST_F(PeerChannelTest, MutualTlsAdmitsOnlyATrustedCertificate) {
  const TlsOptions trusted = create_certificate("trusted");
  server_context_.tls = TlsContext::load(trusted).value();
  start_echo_server();
  EXPECT_FALSE(request_echo("plaintext"));
  client_context_.tls = TlsContext::load({.ca_file = trusted.ca_file}).value();
  EXPECT_FALSE(request_echo("no certificate"));
  TlsOptions untrusted = create_certificate("untrusted");
  untrusted.ca_file = trusted.ca_file;
  client_context_.tls = TlsContext::load(untrusted).value();
  EXPECT_FALSE(request_echo("untrusted certificate"));
  EXPECT_TRUE(accepted_channels_.empty());

  client_context_.tls = server_context_.tls;
  const std::string payload = generate_random_hex(3 * kMiB);
  EXPECT_TRUE(request_echo(payload).value() == payload);
}

TEST_F(PeerChannelTest, TlsChecksTheHostAndReloadsCertificates) {
  server_context_.tls = TlsContext::load(create_certificate("node", "127.0.0.2")).value();
  client_context_.tls = server_context_.tls;
  start_echo_server();
  EXPECT_THAT(request_echo("x").error().message, HasSubstr("IP address mismatch"));
  const TlsOptions options = create_certificate("node");
  ASSERT_TRUE(server_context_.tls->reload());
  std::filesystem::remove(options.key_file);
  EXPECT_FALSE(server_context_.tls->reload());
  EXPECT_EQ(request_echo("x").value(), "x");
}

TEST_F(PeerChannelTest, TlsRefusesInputAfterCloseNotify) {
  TlsSession server = make_server_session();
  MemoryTlsClient client(server);
  const std::string last_record = client.encrypt("last");
  std::string plaintext;
  EXPECT_TRUE(server.decrypt(last_record + client.make_close_notify(), plaintext));
  EXPECT_FALSE(server.decrypt("trailing bytes", plaintext));
  EXPECT_EQ(plaintext, "last");
}

TEST_F(PeerChannelTest, TlsIgnoresAnUnrelatedErrorInTheThreadsQueue) {
  TlsSession server = make_server_session();
  MemoryTlsClient client(server);
  const std::string record = client.encrypt("request");
  ERR_raise(ERR_LIB_EVP, ERR_R_INTERNAL_ERROR);
  std::string plaintext;
  EXPECT_TRUE(server.decrypt(record, plaintext));
  EXPECT_EQ(plaintext, "request");
}

TEST_F(PeerChannelTest, LinkReconnectsAfterItsPeerStopsResponding) {
  start_echo_server();
  int open_count = 0;
  std::optional<Error> close_reason;
  const PeerLink link(*loop_, client_context_, address_, "echo",
                      {.handle_frame = [](std::string_view) {},
                       .handle_close = [&](const Error& error) { close_reason = error; },
                       .handle_open = [&] { ++open_count; }},
                      200ms);
  ASSERT_TRUE(run_until([&] { return open_count == 1; }));
  run_for(600ms);
  EXPECT_FALSE(close_reason);
  accepted_channels_.back()->pause_input();
  ASSERT_TRUE(run_until([&] { return open_count == 2; }));
  EXPECT_EQ(close_reason->code, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace keelkv::io
