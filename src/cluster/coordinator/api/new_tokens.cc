#include "cluster/coordinator/api/new_tokens.h"

#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

std::string TokenFrom(CoordinatorContext& coordinator, const ApiCall& call,
                      const std::string& seed) {
  return TeamToken(call.caller.token_hash + ':' + seed, coordinator.options.secret);
}

uint32_t SecretMark(const CoordinatorContext& coordinator) {
  return coordinator.fleet.membership.folders().own().marks.secret();
}

}  // namespace

bool IsOfAnotherSecret(const CoordinatorContext& coordinator, const pb::TokenRecord& token) {
  return token.has_secret_mark() && token.secret_mark() != SecretMark(coordinator);
}

nlohmann::json DescribeToken(std::string_view hash, const pb::TokenRecord& token) {
  nlohmann::json json{{"token_id", TokenId(hash)},
                      {"read_only", token.read_only()},
                      {"created", token.created()},
                      {"label", token.label()}};
  if (!token.maker().empty()) json["maker"] = TokenId(token.maker());
  if (token.expires() != 0) json["expires"] = token.expires();
  return json;
}

NewToken MakeToken(CoordinatorContext& coordinator, const ApiCall& call, pb::TokenRecord record) {
  std::string seed = IdText(coordinator.host.Random());
  seed += IdText(coordinator.host.Random());
  const std::string hash = HashOfToken(TokenFrom(coordinator, call, seed));
  record.set_maker(call.caller.admin ? std::string(kAdminTeam) : call.caller.token_hash);
  record.set_secret_mark(SecretMark(coordinator));
  record.set_created(coordinator.host.UnixSeconds());
  nlohmann::json answer = DescribeToken(hash, record);
  answer.update({{"team", record.team()}, {"token", seed}});
  const Event event{
      .by = call.actor(),
      .team = record.team(),
      .action = "token.made",
      .subject = TokenId(hash),
      .detail = fmt::format("{}{}{}", record.read_only() ? "read-only" : "read and write",
                            record.label().empty() ? "" : "; ", record.label())};
  return {.hash = hash, .record = record, .answer = answer, .event = event};
}

HttpResponse WithToken(CoordinatorContext& coordinator, const ApiCall& call,
                       nlohmann::json answer) {
  const std::string token = TokenFrom(coordinator, call, answer.at("token"));
  if (answer.at("token_id") != TokenId(HashOfToken(token))) {
    throw Error(ErrorKind::kConflict, "this request was first sent with another token");
  }
  answer["token"] = token;
  return JsonResponse(answer);
}

}  // namespace eshuf
