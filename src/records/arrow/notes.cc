#include "records/arrow/notes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "records/format/parquet_header.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr int kJsonDepthMax = 64;
constexpr const char* kPandasKey = "pandas";
constexpr const char* kHuggingFaceKey = "huggingface";
constexpr const char* kGeoKey = "geo";

// Arrow's own account of its pages, and R's attributes, which may hold a value for each row.
constexpr std::array kAboutRows =
    std::to_array<std::string_view>({"content_defined_chunking", "r"});
// True only of the very columns of their file.
constexpr std::array kAboutSchema =
    std::to_array<std::string_view>({"parquet.avro.schema", "iceberg.schema"});

Json NoteOf(const Notes& notes, std::string_view key) {
  const auto note = notes.find(key);
  return note == notes.end() ? Json() : ParseNote(note->second);
}

// Null if there is none.
const Json& At(const Json& json, const std::string& key) {
  static const Json none;
  return json.contains(key) ? json.at(key) : none;
}

// Of an entry of pandas' `index_columns`. A number names a column as text does.
Json NameOfIndex(const Json& index) {
  const Json& name = index.is_object() ? At(index, "name") : index;
  return name.is_number() ? Json(name.dump()) : name;
}

const Json& FeaturesIn(const Json& note) { return At(At(note, "info"), "features"); }

// The names of each ClassLabel in the feature, after the fields that lead to it. Lists leave no
// trace, since each version of Hugging Face's library spells them differently.
std::string ClassesIn(const nlohmann::json& feature) {
  if (!feature.is_structured()) return "";
  const bool is_label =
      feature.contains("names") && feature.contains("_type") && feature.at("_type") == "ClassLabel";
  if (is_label) return feature.at("names").dump();
  const bool has_fields = feature.is_object() && !feature.contains("_type");
  std::string classes;
  for (const auto& [key, part] : feature.items()) {
    const std::string inner = ClassesIn(part);
    if (!inner.empty()) classes += has_fields ? fmt::format("{{{}: {}}}", key, inner) : inner;
  }
  return classes;
}

// Null if the list has none for the column.
const Json& EntryIn(const Json& list, const char* name_key, const pb::ParquetField& column) {
  static const Json none;
  for (const Json& entry : list) {
    if (At(entry, entry.contains(name_key) ? name_key : "name") == column.name()) return entry;
  }
  return none;
}

// With any other type, pandas makes floats of all integers in a column that has a null.
bool IsMasked(const Json& pandas, const pb::ParquetField& column) {
  if (!column.type().starts_with("int") && !column.type().starts_with("uint")) return false;
  const Json& type = At(EntryIn(At(pandas, "columns"), "field_name", column), "numpy_type");
  if (!type.is_string()) return false;
  const auto& name = type.get_ref<const std::string&>();
  return name.starts_with("Int") || name.starts_with("UInt") || name == column.type() + "[pyarrow]";
}

// Whether pandas converts the column as this entry says, as for `Int64`. It ignores `int64`.
bool IsConverted(const Json& entry) {
  const Json& type = At(entry, "numpy_type");
  return type == "boolean" ||
         (type.is_string() && type.get<std::string>().find_first_of("IUF[") != std::string::npos);
}

// How many of the field and its parts have their type in `stored`, and not just null.
size_t TypesKnown(const pb::ParquetField& field, const pb::ParquetField& stored) {
  if (stored.type() != field.type()) return 0;
  size_t known = 1;
  for (const pb::ParquetField& child : field.children()) {
    if (const pb::ParquetField* own = FindChild(stored, child.name()))
      known += TypesKnown(child, *own);
  }
  return known;
}

// One writer's note in each source.
class Descriptions {
 public:
  Descriptions(std::string_view key, std::span<const NoteSource> sources)
      : sources_(sources), of_pandas_(key == kPandasKey) {
    for (const NoteSource& source : sources) notes_.push_back(NoteOf(*source.notes, key));
  }

  // That of the first source that knows the most of the column's types.
  [[nodiscard]] const Json& About(const pb::ParquetField& column) const {
    std::pair<size_t, const Json*> best{0, &notes_.front()};
    for (size_t i = 0; i < notes_.size(); ++i) {
      const pb::ParquetField* stored = FindChild(*sources_[i].row, column.name());
      if (stored == nullptr || (of_pandas_ && column.masked() && !stored->masked())) continue;
      const size_t known = TypesKnown(column, *stored);
      if (known > best.first) best = {known, &notes_[i]};
    }
    return *best.second;
  }

  // Otherwise it is made of folders' names or a range.
  [[nodiscard]] bool IsStored(const pb::ParquetField& column) const {
    return std::ranges::any_of(sources_, [&](const NoteSource& source) {
      return FindChild(*source.row, column.name()) != nullptr;
    });
  }

  [[nodiscard]] Json Entry(const pb::ParquetField& column, const char* list,
                           const char* name_key) const {
    return EntryIn(At(About(column), list), name_key, column);
  }

 private:
  std::span<const NoteSource> sources_;
  bool of_pandas_;
  std::vector<Json> notes_;
};

void RewritePandas(const pb::ParquetField& row, const Descriptions& given, Json& note) {
  Json indexes = Json::array();
  for (const Json& index : note.at("index_columns")) {
    const Json name = NameOfIndex(index);
    if (!name.is_string() || FindChild(row, name.get<std::string>()) == nullptr) continue;
    // A range cannot become a column if a stored one has its name.
    const auto has_name = [&](const Json& column) { return At(column, "field_name") == name; };
    if (index.is_object() && std::ranges::any_of(At(note, "columns"), has_name)) continue;
    indexes.push_back(name);
  }
  Json columns = Json::array();
  for (const pb::ParquetField& column : row.children()) {
    Json entry = given.Entry(column, "columns", "field_name");
    if (entry.is_null() && std::ranges::count(indexes, Json(column.name())) > 0) {
      entry = {{"name", column.name()},
               {"field_name", column.name()},
               {"pandas_type", "int64"},
               {"numpy_type", "int64"},
               {"metadata", nullptr}};
    }
    const Json kind = At(entry, "pandas_type");
    const bool became_text =
        column.type() == "string" && !given.IsStored(column) && IsConverted(entry);
    if (column.has_categories() && kind == "categorical") {
      entry["metadata"] = {{"num_categories", column.categories().values_size()},
                           {"ordered", column.categories().ordered()}};
    } else if (kind == "categorical" || became_text) {
      entry.update({{"pandas_type", "object"}, {"numpy_type", "object"}, {"metadata", nullptr}});
    }
    if (!entry.is_null()) columns.push_back(std::move(entry));
  }
  note["index_columns"] = std::move(indexes);
  note["columns"] = std::move(columns);
}

// The fingerprint names a cache of the rows in their old order.
void RewriteHuggingFace(const pb::ParquetField& row, const Descriptions& given, Json& note) {
  Json features = Json::object();
  for (const pb::ParquetField& column : row.children()) {
    const Json& feature = At(FeaturesIn(given.About(column)), column.name());
    if (!feature.is_null()) features[column.name()] = feature;
  }
  note = {{"info", {{"features", std::move(features)}}}};
}

// Spark reads only the columns that its note lists.
void RewriteSpark(const pb::ParquetField& row, const Descriptions& given, Json& note) {
  Json fields = Json::array();
  for (const pb::ParquetField& column : row.children()) {
    Json field = given.Entry(column, "fields", "name");
    if (field.is_null() && column.type() == "string") {
      field = {{"name", column.name()}, {"type", "string"}, {"metadata", Json::object()}};
    }
    if (field.is_null()) return note.clear();
    if (!column.required()) field["nullable"] = true;
    fields.push_back(std::move(field));
  }
  note["fields"] = std::move(fields);
}

// Readers skip a file by the bounds and the kinds of its shapes.
void RewriteGeo(const pb::ParquetField& row, const Descriptions& given, Json& note) {
  Json columns = Json::object();
  for (const pb::ParquetField& column : row.children()) {
    Json entry = At(At(given.About(column), "columns"), column.name());
    if (entry.is_null()) continue;
    for (const char* key : {"bbox", "covering", "orientation"}) entry.erase(key);
    entry["geometry_types"] = Json::array();
    columns[column.name()] = std::move(entry);
  }
  if (!columns.contains(note.at("primary_column").get<std::string>())) return note.clear();
  note["columns"] = std::move(columns);
}

// Each leaves the note empty if none can be true.
struct Writer {
  std::string_view key;
  void (*rewrite)(const pb::ParquetField& row, const Descriptions& given, Json& note);
};

constexpr std::array kWriters = std::to_array<Writer>({
    {kPandasKey, RewritePandas},
    {kHuggingFaceKey, RewriteHuggingFace},
    {"org.apache.spark.sql.parquet.row.metadata", RewriteSpark},
    {kGeoKey, RewriteGeo},
});

std::optional<std::string> Rewritten(const Writer& writer, const pb::ParquetField& row,
                                     std::span<const NoteSource> sources) {
  const auto first = std::ranges::find_if(
      sources, [&](const NoteSource& source) { return source.notes->contains(writer.key); });
  if (first == sources.end()) return std::nullopt;
  const std::string& text = first->notes->find(writer.key)->second;
  const Json given = ParseNote(text);
  if (!given.is_object()) return std::nullopt;
  try {
    Json note = given;
    writer.rewrite(row, Descriptions(writer.key, sources), note);
    if (note.empty()) return std::nullopt;
    return note == given ? text : note.dump();
  } catch (const Json::exception&) {
    return std::nullopt;  // Its writer could not read it either.
  }
}

}  // namespace

Json ParseNote(std::string_view text) {
  const auto shallow = [](int depth, auto&&...) { return depth <= kJsonDepthMax; };
  return Json::parse(text, shallow, /*allow_exceptions=*/false);
}

std::optional<RangeIndex> FindRangeIndex(const Notes& notes, int64_t rows) {
  const Json note = NoteOf(notes, kPandasKey);
  for (const Json& index : At(note, "index_columns")) {
    const auto whole = [&](const char* key) { return At(index, key).is_number_integer(); };
    const Json name = NameOfIndex(index);
    if (!name.is_string() || !whole("start") || !whole("stop") || !whole("step")) {
      continue;
    }
    RangeIndex range{.name = name, .start = index.at("start"), .step = index.at("step")};
    const __int128 span = __int128{index.at("stop").get<int64_t>()} - range.start;
    if (range.step != 0 && (span + range.step - (range.step > 0 ? 1 : -1)) / range.step == rows) {
      return range;
    }
  }
  return std::nullopt;
}

std::string FindAbsentColumn(const Notes& notes, const pb::ParquetField& row) {
  const Json pandas = NoteOf(notes, kPandasKey);
  for (const Json& column : At(pandas, "columns")) {
    const Json& name = At(column, "field_name");
    if (!name.is_string() || name == kPandasRowNumbers) continue;
    if (FindChild(row, name.get<std::string>()) == nullptr) return name;
  }
  const Json features = FeaturesIn(NoteOf(notes, kHuggingFaceKey));
  if (!features.is_object()) return "";
  for (const auto& [name, feature] : features.items()) {
    if (FindChild(row, name) == nullptr) return name;
  }
  return "";
}

void AddMeanings(const Notes& notes, pb::ParquetField& row) {
  const nlohmann::json features = FeaturesIn(NoteOf(notes, kHuggingFaceKey));
  const Json geo = NoteOf(notes, kGeoKey);
  const Json pandas = NoteOf(notes, kPandasKey);
  for (pb::ParquetField& column : *row.mutable_children()) {
    column.set_masked(IsMasked(pandas, column));
    std::string& meaning = *column.mutable_meaning();
    const std::string classes =
        features.contains(column.name()) ? ClassesIn(features.at(column.name())) : "";
    if (!classes.empty()) meaning.append(kClassNames).append(classes);
    const Json& crs = At(At(At(geo, "columns"), column.name()), "crs");
    if (crs.is_null()) continue;
    meaning += " in the coordinates " + nlohmann::json(crs.contains("id") ? crs["id"] : crs).dump();
  }
}

bool IsPlainNote(std::string_view key) {
  return std::ranges::count(kWriters, key, &Writer::key) == 0 &&
         std::ranges::count(kAboutRows, key) == 0;
}

Notes TrueNotes(const pb::ParquetSchema& schema, std::span<const NoteSource> sources) {
  const bool reshaped = schema.row().SerializeAsString() != sources[0].row->SerializeAsString();
  Notes notes = *sources.front().notes;
  std::erase_if(notes, [&](const auto& note) {
    return std::ranges::count(schema.notes(), note.first + Sha256(note.second)) == 0 ||
           (reshaped && std::ranges::count(kAboutSchema, note.first) > 0);
  });
  for (const Writer& writer : kWriters) {
    if (auto text = Rewritten(writer, schema.row(), sources)) notes.emplace(writer.key, *text);
  }
  return notes;
}

}  // namespace eshuf
