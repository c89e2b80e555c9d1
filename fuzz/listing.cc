// A page of an S3 listing. Its keys then name files in a folder, which is listed as input.
#include <system_error>

#include "fuzz/harness.h"
#include "records/input/input.h"
#include "records/s3/objects.h"

namespace eshuf::fuzz {

void Fuzz(std::string_view input) {
  try {
    const S3Page page = ParsePage(std::string(input), {.bucket = "bucket"});
    Folder folder;
    for (const S3Object& object : page.objects) {
      const std::string& key = object.location.key;
      if (key.starts_with('/') || key.find("..") != std::string::npos) continue;
      std::error_code name_is_unfit;
      std::filesystem::create_directories((folder.path / key).parent_path(), name_is_unfit);
      folder.Write(key, fmt::format("[{}]", object.size));
    }
    const std::string path = folder.path;
    ListInputs(std::span(&path, 1), "");
  } catch (const Error&) {
    return;
  }
}

}  // namespace eshuf::fuzz
