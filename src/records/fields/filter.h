// Judges records by --where, given their fields from a reader of JSON or of Parquet rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/fields/expression.h"
#include "records/fields/field_reader.h"

namespace eshuf {

// For one thread. Its errors are kInvalid, and do not say which record is meant.
class Filter {
 public:
  explicit Filter(std::string_view where);
  Filter(const Filter&) = delete;
  Filter& operator=(const Filter&) = delete;

  [[nodiscard]] const std::vector<FieldPath>& fields() const { return expression_.fields; }
  // So much of a name or a string decides how it compares.
  [[nodiscard]] size_t text_bytes() const { return expression_.text_bytes_max + 1; }
  // One for each field, to be given a record's values before Keeps.
  [[nodiscard]] std::span<const TextSink> sinks() const { return sinks_; }

  // Throws unless the field is compared only with constants of this type.
  void RequireType(size_t field, ValueType type) const;

  // As in SQL, a comparison with null is neither true nor false. Throws if the result depends on
  // a comparison with a field that is missing or has another type.
  [[nodiscard]] bool Keeps(std::span<const FieldKind> kinds) const;

 private:
  using Truth = std::optional<bool>;

  [[nodiscard]] Truth Evaluate(const Predicate& predicate, std::span<const FieldKind> kinds) const;
  [[nodiscard]] Truth Compare(const Predicate& predicate, FieldKind kind) const;
  void RequireType(const Predicate& predicate, size_t field, ValueType type) const;
  [[nodiscard]] std::string NameOf(size_t field) const;

  Expression expression_;
  std::vector<std::string> texts_;  // Of each field: its start, which is longer than any constant.
  std::vector<TextSink> sinks_;
};

}  // namespace eshuf
