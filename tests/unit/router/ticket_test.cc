#include "router/ticket.h"

#include <gtest/gtest.h>

namespace keelkv::router {
namespace {

const Ticket kTicket{.user = TicketUser{"ada", 7}, .is_resp3 = true, .expiry_time = 1000};

TEST(TicketTest, OnlyTheSameSessionOfTheSameRouterAndClusterCanUseIt) {
  const std::string bytes = TicketSigner("key", "router").sign_ticket(1, kTicket);
  EXPECT_EQ(TicketSigner("key", "router").verify_ticket(1, bytes, 1000).value(), kTicket);
  EXPECT_FALSE(TicketSigner("key", "router").verify_ticket(2, bytes, 0));
  EXPECT_FALSE(TicketSigner("key", "other").verify_ticket(1, bytes, 0));
  EXPECT_FALSE(TicketSigner("other", "router").verify_ticket(1, bytes, 0));
  EXPECT_FALSE(TicketSigner("key", "router").verify_ticket(1, bytes, 1001));
}

TEST(TicketTest, EveryChangedOrMissingByteIsDetected) {
  const TicketSigner signer("key", "router");
  const std::string bytes = signer.sign_ticket(1, kTicket);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string changed_bytes = bytes;
    changed_bytes[index] ^= 1;
    EXPECT_FALSE(signer.verify_ticket(1, changed_bytes, 0)) << index;
    EXPECT_FALSE(signer.verify_ticket(1, bytes.substr(0, index), 0)) << index;
  }
}

TEST(TicketTest, EachRouterHasItsOwnOrigin) {
  EXPECT_EQ(TicketSigner("key", "a").derive_origin_id(),
            TicketSigner("key", "a").derive_origin_id());
  EXPECT_NE(TicketSigner("key", "a").derive_origin_id(),
            TicketSigner("key", "b").derive_origin_id());
}

}  // namespace
}  // namespace keelkv::router
