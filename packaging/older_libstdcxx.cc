// GCC 12 gave std::condition_variable::wait a new symbol version, which RHEL 9 lacks. The linker
// sends its callers here, and so to the older one. They differ only for a thread that is cancelled
// while it waits, and eshuf cancels none.
extern "C" {

void OlderWait(void* condition, void* lock);
asm(".symver OlderWait, _ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE@GLIBCXX_3.4.11");

void WrappedWait(void* condition, void* lock) asm(
    "__wrap__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE");
void WrappedWait(void* condition, void* lock) { OlderWait(condition, lock); }
}
