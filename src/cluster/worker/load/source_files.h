// Where the files of a dataset's source are now, and whether they are as they were listed.
//
// A file with a `given_path` was loaded through links. It may still be where those led then, which
// is its `path`, or only where they lead now. Calls block.
#pragma once

#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

// As AdmitFiles, but a file is taken from where it was if it is still there.
void AdmitSources(const pb::SignedRoots& roots, pb::InputUnit& unit);

// Lists the files that have kept their size under the versions that they have now. Only their
// records can tell whether they are the same. Of two places that have such a file, it takes the
// former, unless it is to `follow_links`.
pb::InputUnit WithPresentVersions(const pb::SignedRoots& roots, pb::InputUnit unit,
                                  bool follow_links);

// Returns if the file and any index are as they were listed. Throws kInvalid only on proof that one
// is gone, has changed or lies outside the roots, and kDenied or kUnavailable if that is unknown.
void ProbeSource(const pb::SignedRoots& roots, const pb::InputFile& file);

}  // namespace eshuf
