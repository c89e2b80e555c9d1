#include "cluster/coordinator/catalog/parts_begun_again.h"

#include <string_view>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/owners.h"

namespace eshuf {
namespace {

constexpr std::string_view kBegunAgain = "restore/part/";  // UPLOAD/INDEX: empty.

}  // namespace

Task<> NoteIfBegunAgain(MetaStore& meta, Load load, MetaTransaction& begin) {
  if (!co_await meta.Get(keys::Of(keys::kRestored, IssuerOf(load.upload)))) co_return;
  begin.puts.push_back({keys::Of(kBegunAgain, load.upload, uint64_t{load.part}), ""});
}

Task<std::set<uint32_t>> ListPartsBegunAgain(MetaStore& meta, OwnerId upload,
                                             int64_t after_revision) {
  const MetaListing listing = co_await meta.List(keys::Under(kBegunAgain, upload), after_revision);
  std::set<uint32_t> parts;
  for (const MetaEntry& entry : listing.entries)
    parts.insert(static_cast<uint32_t>(StoredId(entry.key)));
  co_return parts;
}

}  // namespace eshuf
