#include "records/fields/filter.h"

#include <fmt/format.h>

#include <compare>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Kind = Condition::Kind;

constexpr size_t kTextBytesMax = kExpressionBytesMax;

const char* InWords(ValueType type) {
  if (type == ValueType::kString) return "a string";
  return type == ValueType::kNumber ? "a number" : "a boolean";
}

ValueType TypeOf(FieldKind kind) {
  if (kind == FieldKind::kString) return ValueType::kString;
  return kind == FieldKind::kBoolean ? ValueType::kBoolean : ValueType::kNumber;
}

}  // namespace

Filter::Filter(std::string_view where)
    : expression_(ParseExpression(where)), texts_(expression_.fields.size()) {
  for (std::string& text : texts_) {
    sinks_.emplace_back([&text](uint64_t offset, std::string_view part) {
      if (offset == 0) text.clear();
      text += part.substr(0, kTextBytesMax - text.size());
    });
  }
}

void Filter::RequireType(size_t field, ValueType type) const {
  RequireType(expression_.condition, field, type);
}

void Filter::RequireType(const Condition& condition, size_t field, ValueType type) const {
  for (const Condition& operand : condition.operands) RequireType(operand, field, type);
  const Comparison& comparison = condition.comparison;
  if (condition.kind != Kind::kComparison || condition.field != field || comparison.type == type) {
    return;
  }
  throw Error(ErrorKind::kInvalid, "`{}` is {}, but --where compares it with {}, `{:.40}`",
              NameOf(field), InWords(type), InWords(comparison.type), comparison.text);
}

bool Filter::Keeps(std::span<const FieldKind> kinds) const {
  return Evaluate(expression_.condition, kinds) == true;
}

Filter::Truth Filter::Evaluate(const Condition& condition, std::span<const FieldKind> kinds) const {
  if (condition.kind == Kind::kNot) {
    const Truth operand = Evaluate(condition.operands.front(), kinds);
    return operand.has_value() ? Truth(!*operand) : std::nullopt;
  }
  if (condition.operands.empty()) {
    const FieldKind kind = kinds[condition.field];
    if (kind == FieldKind::kMalformed) {
      throw Error(ErrorKind::kInvalid,
                  "this record is malformed or nested too deeply before the end of `{}`",
                  NameOf(condition.field));
    }
    if (condition.kind == Kind::kComparison) return Compare(condition, kind);
    return kind == FieldKind::kNull || kind == FieldKind::kMissing;
  }
  const bool decisive = condition.kind == Kind::kOr;
  Truth result = !decisive;
  for (const Condition& operand : condition.operands) {
    const Truth truth = Evaluate(operand, kinds);
    if (truth == decisive) return decisive;
    if (!truth.has_value()) result.reset();
  }
  return result;
}

Filter::Truth Filter::Compare(const Condition& condition, FieldKind kind) const {
  const size_t field = condition.field;
  const std::string& text = texts_[field];
  if (kind == FieldKind::kNull) return std::nullopt;
  if (kind == FieldKind::kMissing) {
    throw Error(ErrorKind::kInvalid,
                "this record has no field `{0}`. If only some have it, write `{0} is not null and` "
                "before its comparison in --where",
                NameOf(field));
  }
  if (kind == FieldKind::kOther || (kind == FieldKind::kFloat && text.size() == kTextBytesMax)) {
    throw Error(ErrorKind::kInvalid,
                "`{}` is an array, an object or an overlong number, which --where cannot compare",
                NameOf(field));
  }
  RequireType(condition, field, TypeOf(kind));
  const Comparison& comparison = condition.comparison;
  const std::partial_ordering order = comparison.type == ValueType::kNumber
                                          ? NumberOf(text) <=> comparison.number
                                          : text <=> comparison.text;
  if (std::is_eq(order)) return comparison.if_equal;
  return std::is_lt(order) ? comparison.if_less : comparison.if_greater;
}

std::string Filter::NameOf(size_t field) const {
  return fmt::format("{}", fmt::join(expression_.fields[field], "."));
}

}  // namespace eshuf
