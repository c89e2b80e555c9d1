// Making a team's token in a request that may be repeated.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "cluster/coordinator/context/context.h"

namespace eshuf {

nlohmann::json DescribeToken(std::string_view hash, const pb::TokenRecord& token);

struct NewToken {
  std::string hash;
  pb::TokenRecord record;
  nlohmann::json answer;  // For WithToken.
  Event event;
};

// Stores nothing.
NewToken MakeToken(CoordinatorContext& coordinator, const ApiCall& call, pb::TokenRecord record);

// An answer is stored, so it has the token's seed in place of the token. This puts the token in.
HttpResponse WithToken(CoordinatorContext& coordinator, const ApiCall& call, nlohmann::json answer);

// A change of the secret has made such a token void.
bool IsOfAnotherSecret(const CoordinatorContext& coordinator, const pb::TokenRecord& token);

}  // namespace eshuf
