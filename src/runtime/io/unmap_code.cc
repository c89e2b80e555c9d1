#include "runtime/io/unmap_code.h"

#include <link.h>

#include <span>

#include "runtime/base/memory.h"

namespace eshuf {

void UnmapCode() {
  const auto unmap = [](dl_phdr_info* library, size_t /*size*/, void* /*unused*/) {
    for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      ReturnPages({reinterpret_cast<char*>(library->dlpi_addr + segment.p_vaddr), segment.p_memsz});
    }
    return 0;
  };
  dl_iterate_phdr(unmap, nullptr);
}

}  // namespace eshuf
