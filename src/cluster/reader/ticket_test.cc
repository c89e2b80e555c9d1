#include "cluster/reader/ticket.h"

#include <gtest/gtest.h>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

TEST(Ticket, OpensOneJobOfOneClusterUntilItExpires) {
  pb::Bearer bearer;
  bearer.set_job(77);
  bearer.set_token_hash("c0ffee");
  bearer.set_share(5);
  bearer.set_generation(9);
  const std::string ticket = SignedFolder("secret", bearer, 1000).substr(kSignedPrefix.size());
  EXPECT_EQ(CheckTicket("secret", ticket, 1000).SerializeAsString(), bearer.SerializeAsString());
  EXPECT_EQ(ClaimedExpiry(ticket), 1000);
  EXPECT_THROW(CheckTicket("secret", ticket, 1001), Error);
  EXPECT_THROW(CheckTicket("other", ticket, 1000), Error);
  for (size_t i = 0; i < ticket.size(); ++i) {
    std::string altered = ticket;
    altered[i] ^= 1;
    EXPECT_THROW(CheckTicket("secret", altered, 0), Error) << altered;
    EXPECT_THROW(CheckTicket("secret", ticket.substr(0, i), 0), Error) << i;
  }
}

}  // namespace
}  // namespace eshuf
