// S3's XML answers.
#pragma once

#include <boost/property_tree/ptree.hpp>
#include <string>

namespace eshuf {

using Xml = boost::property_tree::ptree;

// Stores differ in what they call the root, and in the prefixes of namespaces.
struct XmlAnswer {
  // Text that is not XML gives an answer with nothing in it.
  static XmlAnswer Parse(const std::string& text);

  [[nodiscard]] bool is_error() const { return root_name == "Error"; }

  std::string root_name;
  Xml root;  // No name has a prefix.
};

// The text of the element with this name, or "" if there is none.
inline std::string TextAt(const Xml& xml, const char* name) { return xml.get(name, ""); }

std::string FormatXml(const Xml& xml);

}  // namespace eshuf
