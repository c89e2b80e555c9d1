// The AWS files' profiles, and the variables that come before them.
#pragma once

#include <functional>
#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace eshuf {

// A variable's value, if it is set.
using Environment = std::function<std::optional<std::string>(const std::string& name)>;

// A file that is missing has no sections.
struct AwsFile {
  // A value that is indented under "GROUP =" has the name "GROUP.NAME".
  using Section = std::map<std::string, std::string>;

  std::string path;
  std::map<std::string, Section> sections;

  bool operator==(const AwsFile&) const = default;
};

struct AwsFiles {
  static AwsFiles Read(const Environment& environment);

  // The profile whose `eshuf_roots` has the longest root of the URL, if any. Throws kInvalid for a
  // malformed root, and if two profiles name that one.
  [[nodiscard]] std::optional<std::string> ProfileOfRoot(std::string_view url) const;

  AwsFile credentials;
  AwsFile config;

  bool operator==(const AwsFiles&) const = default;
};

// Names are those in a profile. A setting's variable has the same in upper case, after "AWS_". A
// value that is not set is empty. It must not outlive its arguments.
class AwsProfile {
 public:
  // Without a name, it is the profile that the variables choose. Throws kInvalid if it is missing.
  AwsProfile(const Environment& environment, const AwsFiles& files,
             const std::optional<std::string>& name);

  [[nodiscard]] AwsProfile Other(const std::string& name) const {
    return {*environment_, *files_, name};
  }

  [[nodiscard]] std::string Variable(const std::string& name) const;
  [[nodiscard]] std::string InProfile(const std::string& name) const;
  [[nodiscard]] std::string Either(const std::string& name) const;

  // The URL that is set for the service, such as "s3".
  [[nodiscard]] std::string EndpointOf(const std::string& service) const;

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool has_credentials_file_keys() const { return has_credentials_file_keys_; }

 private:
  const Environment* environment_;
  const AwsFiles* files_;
  std::string name_;
  AwsFile::Section values_;
  bool has_credentials_file_keys_ = false;
};

std::string FirstSet(std::initializer_list<std::string> values);
bool IsTrue(const std::string& value);

}  // namespace eshuf
