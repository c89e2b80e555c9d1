// The server-side folders and buckets that a team may use.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// By the text alone.
bool IsUnderAny(const std::string& path, std::span<const std::string> roots);

// Replaces each absolute path or s3:// URL, which need not exist yet, by the one to use: with
// symbolic links and ".." resolved, and marked so that Storage follows no link that appears later.
// Throws kDenied unless each then lies under one of the roots.
// Give every file to be read, not just its folder, since a link inside may lead out. It blocks.
void Confine(std::string_view team, std::span<const std::string> roots,
             std::vector<std::string>& paths);

// Throws kDenied unless each path that Confine gave still lies under one of the roots.
void RequireStillConfined(std::string_view team, std::span<const std::string> roots,
                          std::span<const std::string> paths);

// The root as it is stored. Throws kInvalid unless it is s3://BUCKET[/PREFIX], or an absolute path
// without a symbolic link, which the team might have made. It blocks.
std::string CheckedRoot(std::string root);

// For a root that 0.2.0 or earlier stored as it was typed: with the links above its last name
// resolved, if only the system's administrator can have made them. Otherwise as it is. It blocks.
std::string WithOldLinksResolved(const std::string& root);

}  // namespace eshuf
