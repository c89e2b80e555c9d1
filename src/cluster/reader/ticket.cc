#include "cluster/reader/ticket.h"

#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr size_t kSignatureBytes = 16;

// "JOB-EXPIRES-TOKEN_HASH-SHARE-GENERATION-SIGNATURE". The generation is left out if it is 0, and
// then so is a share that is 0.
std::string MakeTicket(std::string_view secret, const pb::Bearer& bearer, uint64_t expires) {
  std::string claim = fmt::format("{}-{}-{}-", bearer.job(), expires, bearer.token_hash());
  if (bearer.share() != 0 || bearer.generation() != 0) claim += fmt::format("{}-", bearer.share());
  if (bearer.generation() != 0) claim += fmt::format("{}-", bearer.generation());
  return claim + Hex(HmacSha256(secret, "eshuf-ticket-2:" + claim).substr(0, kSignatureBytes));
}

std::string_view TakeField(std::string_view& text) {
  const size_t dash = text.find('-');
  return std::exchange(text, text.substr(dash + 1)).substr(0, dash);
}

}  // namespace

std::string SignedFolder(std::string_view secret, const pb::Bearer& bearer, int64_t expires) {
  return std::string(kSignedPrefix) + MakeTicket(secret, bearer, expires);
}

int64_t ClaimedExpiry(std::string_view ticket) {
  TakeField(ticket);
  return static_cast<int64_t>(ParseWholeNumber(TakeField(ticket)).value_or(0));
}

pb::Bearer CheckTicket(std::string_view secret, std::string_view ticket, int64_t unix_seconds) {
  std::string_view rest = ticket;
  pb::Bearer bearer;
  bearer.set_job(ParseWholeNumber(TakeField(rest)).value_or(0));
  const uint64_t expires = ParseWholeNumber(TakeField(rest)).value_or(0);
  bearer.set_token_hash(std::string(TakeField(rest)));
  const auto take_if_any = [&] {
    return rest.find('-') == std::string_view::npos ? 0
                                                    : ParseWholeNumber(TakeField(rest)).value_or(0);
  };
  bearer.set_share(take_if_any());
  bearer.set_generation(take_if_any());
  if (!SecretsEqual(ticket, MakeTicket(secret, bearer, expires))) {
    throw Error(ErrorKind::kDenied, "this address was not signed by this cluster");
  }
  if (std::cmp_less(expires, unix_seconds)) {
    throw Error(ErrorKind::kDenied, "this address has expired; `eshuf urls` gives new ones");
  }
  return bearer;
}

}  // namespace eshuf
