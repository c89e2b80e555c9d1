// Runs the table of rules over the inputs of one command. Calls block.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "records/input/input.h"
#include "records/input/parquet_library.h"
#include "runtime/base/error.h"

namespace eshuf {

// How far the listing has come when a rule runs.
enum class Stage : uint8_t {
  kListed,
  kIndexesPaired,  // The indexes of token files are no longer among the files.
  kParquetListed,  // The files are taken for Parquet, but others may still be among them.
  kFormatKnown,    // Only data is left. The format has its header, unless it is Parquet.
  kFootersRead,    // Of Parquet.
  kPartListed,     // Only if other commands add more files to the same dataset.
};

// What a rule may look at. Nothing in it tells a shell's glob from names that were typed.
struct Evidence {
  std::span<const std::string> paths;  // As they were given.
  std::string_view format_name;        // --format, or empty.
  std::span<const std::string> columns;
  const Inputs* inputs = nullptr;
  std::span<const pb::InputFile* const> files{};  // All, or for a rule about sets those of one.
  std::span<const FooterFindings> footers{};      // Of Parquet: one for each of the inputs' files.
};

// A rule's check throws this, with the cause and the way out. The rule's name is added to it.
class BrokenRule : public Error {
 public:
  template <typename... Args>
  explicit BrokenRule(fmt::format_string<Args...> message, Args&&... args)
      : Error(ErrorKind::kInvalid, message, std::forward<Args>(args)...) {}
};

// Throws kInvalid for the first rule of this stage that the inputs break, unless `options` defer
// that. Each file's source must be its place in `evidence.paths`.
void Inspect(Stage stage, const RuleOptions& options, Evidence evidence, Inputs& inputs);

}  // namespace eshuf
