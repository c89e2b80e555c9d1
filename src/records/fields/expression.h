// The language of --where. Datasets and recipes store its text, so no meaning may ever change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "records/fields/field_reader.h"

namespace eshuf {

inline constexpr size_t kExpressionBytesMax = 4096;

// It holds every double, and every integer of 64 bits, exactly.
using Number = long double;

enum class ValueType : uint8_t { kString, kNumber, kBoolean };

struct Comparison {
  // The results for a field that is less than, equal to and greater than the constant.
  bool if_less = false;
  bool if_equal = false;
  bool if_greater = false;

  ValueType type = ValueType::kString;
  std::string text{};  // Of the constant, as a TextSink would get it.
  Number number = 0;
};

struct Predicate {
  enum class Kind : uint8_t { kAnd, kOr, kNot, kIsNull, kComparison };

  Kind kind = Kind::kAnd;
  std::vector<Predicate> operands{};
  size_t field = 0;  // Among the expression's.
  Comparison comparison{};
};

struct Expression {
  Predicate predicate;
  std::vector<FieldPath> fields;  // Each stands here once.
  size_t text_bytes_max = 0;      // Of its names and strings.
};

// Throws kInvalid, and says what it expected where.
Expression ParseExpression(std::string_view text);

// Exact for an integer of up to 64 bits, and otherwise the nearest double.
Number NumberOf(const std::string& decimal);

}  // namespace eshuf
