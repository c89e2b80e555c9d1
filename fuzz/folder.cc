// A folder of output: its manifest, its index and its shards, with "\n--\n" between them.
#include "fuzz/harness.h"
#include "records/output/output_reader.h"
#include "records/output/shard_index.h"

namespace eshuf::fuzz {

void Fuzz(std::string_view input) {
  constexpr std::string_view kSeparator = "\n--\n";
  Folder folder;
  folder.Write(kManifestName, CutAt(input, kSeparator));
  folder.Write(kIndexName, CutAt(input, kSeparator));
  try {
    for (const std::string& name : ShardFileNames(ReadManifest(folder.path))) {
      CHECK(name.find('/') == std::string::npos);
      folder.Write(name, CutAt(input, kSeparator));
    }
    const Manifest verified = VerifyFolder(folder.path);
    uint64_t records = 0;
    ReadFolderRecords(folder.path,
                      [&](const RecordBatch& batch) { records += batch.sizes.size(); });
    CHECK(records == verified.records);
  } catch (const Error&) {
    return;
  }
}

}  // namespace eshuf::fuzz
