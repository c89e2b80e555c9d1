// Preloaded into a command, it stops the process just after its first shard has got its name.
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>

int rename(const char* from, const char* to) {
  static atomic_flag has_stopped = ATOMIC_FLAG_INIT;
  if (renameat(AT_FDCWD, from, AT_FDCWD, to) != 0) return -1;
  if (strstr(to, "shard-") != NULL && !atomic_flag_test_and_set(&has_stopped)) raise(SIGSTOP);
  return 0;
}
