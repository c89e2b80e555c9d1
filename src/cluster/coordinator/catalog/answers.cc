#include "cluster/coordinator/catalog/answers.h"

#include <nlohmann/json.hpp>

#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr const char* kRequestMember = "answers";

std::string RequestHashIn(const MetaTransaction& transaction) {
  const std::string prefix = AttemptIn(transaction)->key + '/';
  for (const MetaTransaction::Condition& condition : transaction.conditions) {
    if (condition.key.starts_with(prefix)) return condition.key.substr(prefix.size());
  }
  return "";
}

}  // namespace

const MetaTransaction::Condition* AttemptIn(const MetaTransaction& transaction) {
  for (const MetaTransaction::Condition& condition : transaction.conditions) {
    if (condition.key.starts_with(keys::kAttempts)) return &condition;
  }
  return nullptr;
}

void AddAttempt(const MetaTransaction::Condition& attempt, std::string_view request_hash,
                MetaTransaction& fence) {
  fence.conditions.push_back(attempt);
  fence.conditions.push_back({fmt::format("{}/{}", attempt.key, request_hash), 0});
}

void AddAnswer(std::string_view answer, MetaTransaction& change) {
  const MetaTransaction::Condition* attempt = AttemptIn(change);
  if (attempt == nullptr) return;
  nlohmann::json record = nlohmann::json::parse(answer);
  record[kRequestMember] = RequestHashIn(change);
  change.puts.push_back({attempt->key, record.dump()});
}

std::string AnswerIn(const MetaEntry& record, const MetaTransaction& fence) {
  nlohmann::json answer = nlohmann::json::parse(record.value);
  const std::string hash = RequestHashIn(fence);
  // The answers that 0.5.0 stored have no hash.
  if (answer.value(kRequestMember, hash) != hash) {
    throw Error(ErrorKind::kConflict,
                "the ID in Eshuf-Attempt was used for another request, so this one was not carried "
                "out. Give each request an ID of its own");
  }
  answer.erase(kRequestMember);
  return answer.dump();
}

}  // namespace eshuf
