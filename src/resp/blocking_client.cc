#include "resp/blocking_client.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

#include "resp/reply_writer.h"

namespace keelkv::resp {

class BlockingClient::Transport {
 public:
  explicit Transport(std::string address) : address_(std::move(address)) {}
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  ~Transport() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  const std::string& get_address() const { return address_; }

  Status connect_to(const addrinfo& target, std::chrono::milliseconds timeout) {
    descriptor_ = socket(target.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor_ < 0) return describe_failure("create a socket for");
    const int enabled = 1;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    KEELKV_RETURN_IF_ERROR(set_timeout(timeout));
    if (::connect(descriptor_, target.ai_addr, target.ai_addrlen) != 0) {
      return describe_failure("connect to");
    }
    return {};
  }

  Status set_timeout(std::chrono::milliseconds timeout) {
    const timeval value{.tv_sec = timeout.count() / 1000, .tv_usec = timeout.count() % 1000 * 1000};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
      if (setsockopt(descriptor_, SOL_SOCKET, option, &value, sizeof(value)) != 0) {
        return describe_failure("set the timeout for");
      }
    }
    return {};
  }

  Status send_all(std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t sent_bytes = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (sent_bytes < 0 && errno != EINTR) return describe_failure("send to");
      if (sent_bytes > 0) bytes.remove_prefix(sent_bytes);
    }
    return {};
  }

  Status receive_into(std::string& input) {
    std::array<char, std::size_t{64} << 10> buffer;
    const ssize_t received_bytes =
        TEMP_FAILURE_RETRY(recv(descriptor_, buffer.data(), buffer.size(), 0));
    if (received_bytes < 0) return describe_failure("receive from");
    if (received_bytes == 0) {
      return make_error(ErrorCode::kUnavailable, "{} closed the connection", address_);
    }
    input.append(buffer.data(), received_bytes);
    return {};
  }

 private:
  std::unexpected<Error> describe_failure(std::string_view operation) const {
    const int error_number = errno == EAGAIN || errno == EINPROGRESS ? ETIMEDOUT : errno;
    return make_system_error(error_number, fmt::format("{} {}", operation, address_));
  }

  std::string address_;
  int descriptor_ = -1;
};

BlockingClient::BlockingClient(std::unique_ptr<Transport> transport)
    : transport_(std::move(transport)) {}
BlockingClient::BlockingClient(BlockingClient&& other) noexcept = default;
BlockingClient& BlockingClient::operator=(BlockingClient&& other) noexcept = default;
BlockingClient::~BlockingClient() = default;

Result<BlockingClient> BlockingClient::connect(const std::string& host, std::uint16_t port,
                                               std::chrono::milliseconds timeout) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* targets = nullptr;
  if (const int code = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &targets)) {
    return make_error(ErrorCode::kUnavailable, "resolve {}: {}", host, gai_strerror(code));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owned_targets(targets, freeaddrinfo);
  for (const addrinfo* target = targets;; target = target->ai_next) {
    auto transport = std::make_unique<Transport>(fmt::format("{}:{}", host, port));
    const Status status = transport->connect_to(*target, timeout);
    if (status) return BlockingClient(std::move(transport));
    if (target->ai_next == nullptr) return std::unexpected(status.error());
  }
}

Status BlockingClient::set_timeout(std::chrono::milliseconds timeout) {
  return transport_->set_timeout(timeout);
}

Result<Reply> BlockingClient::execute(const std::vector<std::string>& arguments) {
  queue_command(arguments);
  KEELKV_RETURN_IF_ERROR(flush_commands());
  return read_reply();
}

void BlockingClient::queue_command(const std::vector<std::string>& arguments) {
  ReplyWriter(output_).write_bulk_string_array(arguments);
}

Status BlockingClient::flush_commands() { return transport_->send_all(std::exchange(output_, {})); }

Result<Reply> BlockingClient::read_reply() {
  const auto get_unread_input = [this] { return std::string_view(input_).substr(input_offset_); };
  ReplyFramer framer;
  while (framer.find_reply_end(get_unread_input()).status == ParseStatus::kIncomplete) {
    input_.erase(0, std::exchange(input_offset_, 0));
    KEELKV_RETURN_IF_ERROR(transport_->receive_into(input_));
  }
  Reply reply;
  const ParseResult result = parse_reply(get_unread_input(), reply);
  if (result.status != ParseStatus::kComplete) {
    return make_error(ErrorCode::kCorruption, "{} sent a reply that is not valid RESP",
                      transport_->get_address());
  }
  input_offset_ += result.byte_count;
  return reply;
}

}  // namespace keelkv::resp
