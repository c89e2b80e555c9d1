// Variables that eshuf changes for itself, and which the user's programs that it starts must not
// see.
#pragma once

#include <string>
#include <vector>

namespace eshuf {

// Sets the variable, or removes it if `value` is null. That lasts through exec. Call it only while
// there is one thread.
void SetOwnVariable(const std::string& name, const char* value);

// NAME=VALUE for each variable, as it was before any such call.
std::vector<std::string> UsersEnvironment();

}  // namespace eshuf
