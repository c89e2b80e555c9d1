// What a worker needs to read users' files for a dataset, at its load or later.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "cluster/protocol/load_messages.pb.h"
#include "runtime/base/error.h"

namespace eshuf {

// The error's text, without the mark that a resolved path has.
std::string_view CauseOf(const Error& error);

// Runs `read`, and gives what it throws the kind that a LoadUnit is answered with.
void Reading(const std::function<void()>& read);

// Refuses a file that lies outside the roots once links are resolved. From here on a team's files
// go by their resolved paths, so that turning a link changes nothing. It blocks.
void AdmitFiles(const pb::SignedRoots& roots, pb::InputUnit& unit);

// Its two steps, for one path. Each throws kDenied.
std::string Confined(const pb::SignedRoots& roots, std::string path);
void RequireCredentialsFor(const std::string& path);

}  // namespace eshuf
