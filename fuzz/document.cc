// The document of a dataset or of an epoch, of any version. A dataset must have the same blocks
// whether its bytes arrive at once or in pieces, and once it has been saved again.
#include <google/protobuf/stubs/logging.h>

#include <optional>
#include <vector>

#include "cluster/coordinator/documents/packed.h"
#include "fuzz/harness.h"

namespace eshuf::fuzz {
namespace {

using Dataset = std::shared_ptr<const PackedDataset>;

// A few bytes may stand for many items, so this reads only the first. No value if one is refused.
std::optional<std::vector<std::string>> ItemsOf(const auto& document) {
  try {
    std::vector<std::string> items(std::min<size_t>(document.size(), 100));
    for (size_t index = 0; std::string & item : items) document.item(index++).AppendToString(&item);
    return items;
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Null if it is refused.
Dataset Read(std::string_view bytes, size_t piece_bytes, const Dataset& earlier) {
  try {
    DatasetReader reader(earlier);
    for (size_t at = 0; at < bytes.size(); at += piece_bytes) {
      reader.Add(bytes.substr(at, piece_bytes));
    }
    return std::make_shared<PackedDataset>(reader.Finish());
  } catch (const Error&) {
    return nullptr;
  }
}

void ReadDataset(std::string_view input) {
  const Dataset whole = Read(input, input.size(), nullptr);
  const Dataset pieced = Read(input, 1 + (Crc32(input) % 64), whole);
  CHECK((whole == nullptr) == (pieced == nullptr));
  if (!whole) return;
  CHECK(pieced->pieces() == whole->pieces());
  const std::string saved = fmt::to_string(fmt::join(whole->pieces(), ""));
  const Dataset again = Read(saved, saved.size(), nullptr);
  CHECK(again && ItemsOf(*again) == ItemsOf(*whole));
}

}  // namespace

void Fuzz(std::string_view input) {
  const google::protobuf::LogSilencer no_complaints_about_utf8;
  ReadDataset(input);
  try {
    const PackedEpoch epoch{std::string(input)};
    std::ignore = ItemsOf(epoch);
    std::ignore = epoch.dictionaries();
  } catch (const Error&) {
    return;
  }
}

}  // namespace eshuf::fuzz
