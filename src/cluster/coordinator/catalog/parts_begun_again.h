// The parts whose loads began after the metadata had gone back to the middle of their upload.
// Blocks of any other unrecorded part can only be from the time that the metadata has lost.
#pragma once

#include <cstdint>
#include <set>

#include "cluster/coordinator/catalog/loads.h"

namespace eshuf {

// For the transaction that begins the load.
Task<> NoteIfBegunAgain(MetaStore& meta, Load load, MetaTransaction& begin);

Task<std::set<uint32_t>> ListPartsBegunAgain(MetaStore& meta, OwnerId upload,
                                             int64_t after_revision);

}  // namespace eshuf
