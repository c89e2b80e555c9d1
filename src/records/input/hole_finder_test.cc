#include "records/input/hole_finder.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <string>

namespace eshuf {
namespace {

RC_GTEST_PROP(HoleFinder, FindsTheFirstHoleHoweverTheBytesArrive, ()) {
  const size_t hole_bytes = *rc::gen::inRange<size_t>(1, 12);
  const auto bytes = *rc::gen::container<std::string>(rc::gen::element('\0', '\0', '\0', 'a'));
  HoleFinder finder(hole_bytes);
  for (size_t at = 0; at < bytes.size();) {
    const std::string piece = bytes.substr(at, *rc::gen::inRange<size_t>(1, 40));
    finder.Add(piece, at);
    at += piece.size();
  }
  RC_ASSERT(finder.hole(/*short_at_end=*/false).value_or(std::string::npos) ==
            bytes.find(std::string(hole_bytes, '\0')));
}

}  // namespace
}  // namespace eshuf
