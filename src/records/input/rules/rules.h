// The guesses about a list of input files, such as that two of them are copies. Each is a named
// rule in one table, which `--allow NAME` turns off. Rules run only while inputs are listed, so
// they never reach a worker that reads a source again.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace eshuf {

// The files of a command must be one set, or the same records would most likely be read twice.
enum class Sets : uint8_t {
  kOne,
  kOneForEachInput,  // The sources of a mixture, which have a weight or a repeat each.
  kSeveral,          // --several-sets.
};

struct RuleOptions {
  enum class Mode : uint8_t {
    kRefuse,
    kDefer,  // The refusal is left in Inputs::refusal, for a load that may be a repeated one.
    kOff,    // Digests will judge the files, as for a recipe or an audit.
  };

  Mode mode = Mode::kRefuse;
  Sets sets = Sets::kOne;
  std::vector<std::string> allowed{};  // Names of rules.
  unsigned threads = 1;                // Each may take as much memory as the list of files does.
};

std::vector<std::string> RuleNames();

}  // namespace eshuf
