#include "records/s3/xml.h"

#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

namespace eshuf {
namespace {

Xml WithoutPrefixes(const Xml& xml) {
  Xml plain(xml.data());
  for (const auto& [name, child] : xml) {
    plain.push_back({name.substr(name.find(':') + 1), WithoutPrefixes(child)});
  }
  return plain;
}

}  // namespace

XmlAnswer XmlAnswer::Parse(const std::string& text) {
  std::istringstream stream(text);
  Xml xml;
  try {
    boost::property_tree::read_xml(stream, xml, boost::property_tree::xml_parser::no_comments);
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
  if (xml.empty()) return {};
  const auto& [name, root] = xml.front();
  return {.root_name = name.substr(name.find(':') + 1), .root = WithoutPrefixes(root)};
}

std::string FormatXml(const Xml& xml) {
  std::ostringstream stream;
  boost::property_tree::write_xml(stream, xml);
  return stream.str();
}

}  // namespace eshuf
