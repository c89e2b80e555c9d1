#include "records/fields/filter.h"

#include <fmt/format.h>

#include <compare>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Kind = Predicate::Kind;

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
  RequireType(expression_.predicate, field, type);
}

void Filter::RequireType(const Predicate& predicate, size_t field, ValueType type) const {
  for (const Predicate& operand : predicate.operands) RequireType(operand, field, type);
  const Comparison& comparison = predicate.comparison;
  if (predicate.kind != Kind::kComparison || predicate.field != field || comparison.type == type) {
    return;
  }
  throw Error(ErrorKind::kInvalid, "`{}` is {}, but --where compares it with {}, `{:.40}`",
              NameOf(field), InWords(type), InWords(comparison.type), comparison.text);
}

bool Filter::Keeps(std::span<const FieldKind> kinds) const {
  return Evaluate(expression_.predicate, kinds) == true;
}

Filter::Truth Filter::Evaluate(const Predicate& predicate, std::span<const FieldKind> kinds) const {
  if (predicate.kind == Kind::kNot) {
    const Truth operand = Evaluate(predicate.operands.front(), kinds);
    return operand.has_value() ? Truth(!*operand) : std::nullopt;
  }
  if (predicate.operands.empty()) {
    const FieldKind kind = kinds[predicate.field];
    if (kind == FieldKind::kMalformed) {
      throw Error(ErrorKind::kInvalid,
                  "this record is malformed or nested too deeply to tell its `{}`",
                  NameOf(predicate.field));
    }
    if (predicate.kind == Kind::kComparison) return Compare(predicate, kind);
    return kind == FieldKind::kNull || kind == FieldKind::kMissing;
  }
  const bool decisive = predicate.kind == Kind::kOr;
  Truth result = !decisive;
  for (const Predicate& operand : predicate.operands) {
    const Truth truth = Evaluate(operand, kinds);
    if (truth == decisive) return decisive;
    if (!truth.has_value()) result.reset();
  }
  return result;
}

Filter::Truth Filter::Compare(const Predicate& predicate, FieldKind kind) const {
  const size_t field = predicate.field;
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
  RequireType(predicate, field, TypeOf(kind));
  const Comparison& comparison = predicate.comparison;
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
