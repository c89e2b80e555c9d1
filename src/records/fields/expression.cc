#include "records/fields/expression.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cstdlib>
#include <limits>
#include <optional>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

static_assert(std::numeric_limits<Number>::digits >= 64);

using Kind = Predicate::Kind;

// Parsing and evaluating recurse, on the small stack of a worker's thread.
constexpr int kDepthMax = 32;

struct Operator {
  std::string_view sign;
  bool if_less;
  bool if_equal;
  bool if_greater;
};

// A sign stands before those that it begins with.
constexpr std::array kOperators = std::to_array<Operator>({
    {"==", false, true, false},
    {"=", false, true, false},
    {"!=", true, false, true},
    {"<>", true, false, true},
    {"<=", true, true, false},
    {">=", false, true, true},
    {"<", true, false, false},
    {">", false, false, true},
});

bool IsDigit(char byte) { return byte >= '0' && byte <= '9'; }

bool IsInWord(char byte) {
  return IsDigit(byte) || byte == '_' || (byte >= 'a' && byte <= 'z') ||
         (byte >= 'A' && byte <= 'Z') || static_cast<unsigned char>(byte) >= 0x80;
}

Predicate Negated(Predicate predicate) {
  Predicate negation{.kind = Kind::kNot};
  negation.operands.push_back(std::move(predicate));
  return negation;
}

class Parser {
 public:
  explicit Parser(std::string_view text) : rest_(text) {}

  Expression Parse() {
    Predicate predicate = Chain(Kind::kOr, 0);
    if (!Rest().empty()) Expected("`and`, `or` or the end");
    return {.predicate = std::move(predicate),
            .fields = std::move(fields_),
            .text_bytes_max = text_bytes_max_};
  }

 private:
  Predicate Chain(Kind kind, int depth) {
    Predicate chain{.kind = kind};
    do {
      chain.operands.push_back(kind == Kind::kOr ? Chain(Kind::kAnd, depth) : Operand(depth));
    } while (TakeKeyword(kind == Kind::kOr ? "or" : "and"));
    if (chain.operands.size() > 1) return chain;
    return std::move(chain.operands.front());
  }

  Predicate Operand(int depth) {
    if (depth > kDepthMax) {
      throw Error(ErrorKind::kInvalid, "--where is nested more than {} deep", kDepthMax);
    }
    if (TakeKeyword("not")) return Negated(Operand(depth + 1));
    if (!TakeSign("(")) return Test(Field());
    Predicate inner = Chain(Kind::kOr, depth + 1);
    if (!TakeSign(")")) Expected("`and`, `or` or `)`");
    return inner;
  }

  Predicate Test(size_t field) {
    for (const Operator& each : kOperators) {
      if (TakeSign(each.sign)) return Compared(field, each);
    }
    const bool of_null = TakeKeyword("is");
    const bool negated = TakeKeyword("not");
    if (!TakeKeyword(of_null ? "null" : "in")) {
      Expected(of_null ? "`null`" : "=, !=, <, <=, >, >=, `in` or `is null`");
    }
    Predicate test = of_null ? Predicate{.kind = Kind::kIsNull, .field = field} : Among(field);
    if (negated) return Negated(std::move(test));
    return test;
  }

  Predicate Among(size_t field) {
    if (!TakeSign("(")) Expected("`(`");
    Predicate any{.kind = Kind::kOr};
    do {
      any.operands.push_back(Compared(field, kOperators.front()));
    } while (TakeSign(","));
    if (!TakeSign(")")) Expected("`,` or `)`");
    return any;
  }

  Predicate Compared(size_t field, const Operator& how) {
    Comparison comparison{
        .if_less = how.if_less, .if_equal = how.if_equal, .if_greater = how.if_greater};
    if (std::optional<std::string> text = TakeQuoted("'\"")) {
      text_bytes_max_ = std::max(text_bytes_max_, text->size());
      comparison.text = std::move(*text);
    } else if (const bool is_true = TakeKeyword("true"); is_true || TakeKeyword("false")) {
      comparison.type = ValueType::kBoolean;
      comparison.text = is_true ? "true" : "false";
    } else {
      comparison.type = ValueType::kNumber;
      comparison.text = Decimal();
      comparison.number = NumberOf(comparison.text);
    }
    return {.kind = Kind::kComparison, .field = field, .comparison = std::move(comparison)};
  }

  std::string Decimal() {
    const std::string_view decimal = Rest().substr(0, Rest().find_first_not_of("0123456789+-.eE"));
    double unused = 0;
    const auto [end, error] = std::from_chars(decimal.begin(), decimal.end(), unused);
    const std::string_view after = rest_.substr(decimal.size());
    if (error != std::errc() || end != decimal.end() || (!after.empty() && IsInWord(after[0]))) {
      Expected("a number, a 'string' in quotes, `true` or `false`");
    }
    const std::string_view digits = decimal.substr(decimal.starts_with('-') ? 1 : 0);
    if (digits.find_first_of(".eE") == std::string::npos && !ParseWholeNumber(digits)) {
      Expected("an integer of at most 64 bits");  // As a double, it would equal its neighbours.
    }
    rest_ = after;
    return std::string(decimal);
  }

  size_t Field() {
    FieldPath path;
    do {
      path.push_back(Name());
      text_bytes_max_ = std::max(text_bytes_max_, path.back().size());
    } while (TakeSign("."));
    const size_t index = std::ranges::find(fields_, path) - fields_.begin();
    if (index == fields_.size()) fields_.push_back(std::move(path));
    return index;
  }

  std::string Name() {
    if (std::optional<std::string> name = TakeQuoted("\"`")) return std::move(*name);
    const std::string_view word = Word();
    if (word.empty() || IsDigit(word.front())) Expected("a column's name");
    rest_.remove_prefix(word.size());
    return std::string(word);
  }

  // A quote within the text is written twice.
  std::optional<std::string> TakeQuoted(std::string_view quotes) {
    if (Rest().find_first_of(quotes) != 0) return std::nullopt;
    const char quote = rest_.front();
    for (std::string text;; text += quote) {
      const size_t end = rest_.find(quote, 1);
      if (end == std::string_view::npos) Expected("a closing quote");
      text += rest_.substr(1, end - 1);
      rest_.remove_prefix(end + 1);
      if (!rest_.starts_with(quote)) return text;
    }
  }

  bool TakeKeyword(std::string_view keyword) {
    if (!boost::iequals(Word(), keyword)) return false;
    rest_.remove_prefix(keyword.size());
    return true;
  }

  bool TakeSign(std::string_view sign) {
    if (!Rest().starts_with(sign)) return false;
    rest_.remove_prefix(sign.size());
    return true;
  }

  std::string_view Word() {
    const std::string_view rest = Rest();
    return {rest.begin(), std::ranges::find_if_not(rest, IsInWord)};
  }

  std::string_view Rest() {
    rest_.remove_prefix(std::min(rest_.size(), rest_.find_first_not_of(" \t\r\n")));
    return rest_;
  }

  [[noreturn]] void Expected(std::string_view what) {
    throw Error(ErrorKind::kInvalid, "--where needs {} at {}", what,
                Rest().empty() ? "its end" : fmt::format("`{:.40}`", Rest()));
  }

  std::string_view rest_;
  std::vector<FieldPath> fields_;
  size_t text_bytes_max_ = 0;
};

}  // namespace

Expression ParseExpression(std::string_view text) {
  if (text.size() > kExpressionBytesMax) {
    throw Error(ErrorKind::kInvalid, "--where may have at most {} bytes", kExpressionBytesMax);
  }
  return Parser(text).Parse();
}

Number NumberOf(const std::string& decimal) {
  const bool negative = decimal.starts_with('-');
  const auto whole = ParseWholeNumber(std::string_view(decimal).substr(negative ? 1 : 0));
  if (!whole) return std::strtod(decimal.c_str(), nullptr);
  return negative ? -static_cast<Number>(*whole) : static_cast<Number>(*whole);
}

}  // namespace eshuf
