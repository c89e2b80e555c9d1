#include "records/s3/profile.h"

#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <fstream>
#include <set>
#include <sstream>

#include "records/s3/location.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Section = AwsFile::Section;

constexpr std::string_view kProfilePrefix = "profile ";

// Takes `[profile  "work"]` to "profile work".
std::string SectionNameIn(const std::string& line) {
  std::string name = boost::trim_copy(line.substr(1, line.find(']') - 1));
  const size_t space = name.find_first_of(" \t");
  if (space == std::string::npos) return name;
  return name.substr(0, space) + ' ' +
         boost::trim_copy_if(name.substr(space), boost::is_any_of(" \t\"'"));
}

// Lines that are indented under a name go on with its value, or make a group if it has none.
AwsFile ReadFile(const std::string& path) {
  std::ifstream file(path);
  AwsFile read{.path = path};
  Section* own = nullptr;
  std::string above;
  size_t above_indent = 0;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    const size_t indent = line.find_first_not_of(" \t");
    boost::trim(line);
    if (line.empty() || line.find_first_of("#;") == 0) continue;
    if (indent <= above_indent) above.clear();
    if (own != nullptr && !above.empty() && !(*own)[above].empty()) {
      (*own)[above] += '\n' + line;
      continue;
    }
    if (line.starts_with('[')) {
      own = &read.sections[SectionNameIn(line)];
      above.clear();
      continue;
    }
    const size_t equals = line.find_first_of("=:");
    if (own == nullptr || equals == std::string::npos) continue;
    std::string name = boost::to_lower_copy(boost::trim_copy(line.substr(0, equals)));
    if (above.empty()) {
      above = name;
      above_indent = indent;
    } else {
      name.insert(0, above + '.');
    }
    own->emplace(name, boost::trim_copy(line.substr(equals + 1)));
  }
  return read;
}

// Of the user with this name, or else of this process's. No value if there is no such user.
std::optional<std::string> HomeOf(const std::string& user, const Environment& environment) {
  if (user.empty() && environment("HOME")) return environment("HOME");
  std::array<char, 16384> buffer{};
  passwd entry{};
  passwd* found = nullptr;
  user.empty() ? getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &found)
               : getpwnam_r(user.c_str(), &entry, buffer.data(), buffer.size(), &found);
  return found == nullptr ? std::nullopt : std::optional<std::string>(entry.pw_dir);
}

// Replaces $NAME and ${NAME}, and then a leading ~ or ~USER. What is unknown stays as it is.
std::string Expanded(std::string path, const Environment& environment) {
  for (size_t at = path.find('$'); at != std::string::npos; at = path.find('$', at)) {
    const bool braced = path[at + 1] == '{' && path.find('}', at) != std::string::npos;
    const size_t begin = at + (braced ? 2 : 1);
    size_t end = braced ? path.find('}', at) : begin;
    while (std::isalnum(static_cast<unsigned char>(path[end])) != 0 || path[end] == '_') ++end;
    const std::optional<std::string> value = environment(path.substr(begin, end - begin));
    if (value) path.replace(at, end + (braced ? 1 : 0) - at, *value);
    at += value ? value->size() : 1;
  }
  if (!path.starts_with('~')) return path;
  const std::string first = path.substr(0, path.find('/'));
  return HomeOf(first.substr(1), environment).value_or(first) + path.substr(first.size());
}

std::string ValueIn(const Section& section, const std::string& name) {
  const auto found = section.find(name);
  return found == section.end() ? "" : found->second;
}

// Adds the values that `values` lacks, and tells whether there is such a section.
bool AddSection(const AwsFile& file, const std::string& name, Section& values) {
  const auto found = file.sections.find(name);
  if (found == file.sections.end()) return false;
  values.insert(found->second.begin(), found->second.end());
  return true;
}

}  // namespace

std::string FirstSet(std::initializer_list<std::string> values) {
  const auto* const set = std::ranges::find_if_not(values, &std::string::empty);
  return set == values.end() ? "" : *set;
}

bool IsTrue(const std::string& value) { return boost::iequals(value, "true"); }

AwsFiles AwsFiles::Read(const Environment& environment) {
  const auto read = [&](const char* variable, const char* usual) {
    return ReadFile(Expanded(FirstSet({environment(variable).value_or(""), usual}), environment));
  };
  return {.credentials = read("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"),
          .config = read("AWS_CONFIG_FILE", "~/.aws/config")};
}

std::optional<std::string> AwsFiles::ProfileOfRoot(std::string_view url) const {
  const std::string folder = std::string(url) + '/';
  std::map<std::string, std::set<std::string>> profiles;  // By their roots that have the URL.
  for (const AwsFile* file : {&credentials, &config}) {
    for (const auto& [section, values] : file->sections) {
      std::istringstream roots(ValueIn(values, "eshuf_roots"));
      for (std::string root; roots >> root;) {
        if (!IsS3Url(root) || root.ends_with(',')) {
          throw Error(ErrorKind::kInvalid,
                      "{}: eshuf_roots takes s3:// URLs with spaces between them, and not '{}'",
                      file->path, root);
        }
        if (!root.ends_with('/')) root += '/';
        if (!folder.starts_with(root)) continue;
        profiles[root].insert(
            section.substr(section.starts_with(kProfilePrefix) ? kProfilePrefix.size() : 0));
      }
    }
  }
  if (profiles.empty()) return std::nullopt;
  const auto& [longest, names] = *profiles.rbegin();
  if (names.size() == 1) return *names.begin();
  throw Error(ErrorKind::kInvalid, "the AWS profiles {} and {} both have {} in eshuf_roots",
              *names.begin(), *names.rbegin(), longest);
}

AwsProfile::AwsProfile(const Environment& environment, const AwsFiles& files,
                       const std::optional<std::string>& name)
    : environment_(&environment),
      files_(&files),
      name_(
          name.value_or(FirstSet({Variable("default_profile"), Variable("profile"), "default"}))) {
  const bool in_keys = AddSection(files.credentials, name_, values_);
  has_credentials_file_keys_ = values_.contains("aws_access_key_id");
  const bool in_config = AddSection(files.config, std::string(kProfilePrefix) + name_, values_);
  if (name_ == "default") {
    AddSection(files.config, name_, values_);
  } else if (!in_keys && !in_config) {
    throw Error(ErrorKind::kInvalid, "{}no profile {} in {} or {}",
                name ? "" : "AWS_PROFILE: ", name_, files.credentials.path, files.config.path);
  }
}

std::string AwsProfile::Variable(const std::string& name) const {
  return (*environment_)("AWS_" + boost::to_upper_copy(name)).value_or("");
}

std::string AwsProfile::InProfile(const std::string& name) const { return ValueIn(values_, name); }

std::string AwsProfile::Either(const std::string& name) const {
  return FirstSet({Variable(name), InProfile(name)});
}

std::string AwsProfile::EndpointOf(const std::string& service) const {
  if (IsTrue(Either("ignore_configured_endpoint_urls"))) return "";
  std::string url = FirstSet({Variable("endpoint_url_" + service), Variable("endpoint_url")});
  if (!url.empty()) return url;
  const std::string section = InProfile("services");
  Section services;
  if (!section.empty() && !AddSection(files_->config, "services " + section, services)) {
    throw Error(ErrorKind::kInvalid, "{}: the profile names [services {}], which is not there",
                files_->config.path, section);
  }
  url = FirstSet({ValueIn(services, service + ".endpoint_url"), InProfile("endpoint_url")});
  // To ignore it, as botocore does, would send to Amazon what was meant for another store.
  if (url.empty() && service == "s3" && !InProfile("s3.endpoint_url").empty()) {
    throw Error(ErrorKind::kInvalid,
                "the AWS profile has its endpoint_url under `s3 =`, where AWS's tools ignore it; "
                "move it up into the profile itself");
  }
  return url;
}

}  // namespace eshuf
