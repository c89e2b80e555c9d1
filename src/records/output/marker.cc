#include "records/output/marker.h"

#include <fmt/format.h>

#include "records/files/storage.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {

std::string PutMarker(const std::string& folder) {
  std::string path =
      JoinPath(folder, fmt::format(".marker-{}{}", Hex(SecureRandomBytes(16)), kUnfinishedSuffix));
  WriteFile(path, "");
  return path;
}

bool SeesMarker(const std::string& path) { return StorageFor(path).Stat(path).has_value(); }

}  // namespace eshuf
