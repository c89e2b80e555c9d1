// How a process that owns something names itself, so that a later one can tell that it has ended.
#pragma once

#include <string>
#include <string_view>

namespace eshuf {

// One line of text, which begins with `token` and a space.
std::string MarkOfThisProcess(std::string_view token);

// False unless that is certain, which it can be only on the marked process's machine.
bool HasProcessEnded(const std::string& mark);

}  // namespace eshuf
