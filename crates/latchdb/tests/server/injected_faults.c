// Preloaded into a replica. Each fault lasts while the file of its name exists in the working directory.
#include <errno.h>
#include <stdbool.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { DESCRIPTOR_LIMIT = 4096, PREAMBLE_BYTES = 24, LANE_OFFSET = 10 };

static const char *preambles[DESCRIPTOR_LIMIT];
static bool is_batch_lane[DESCRIPTOR_LIMIT];

int fdatasync(int descriptor) {
  while (access("blocked_sync", F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}

// With "blocked_batches", only the control lane of each peer delivers its messages.
ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
  bool *is_affected = &is_batch_lane[descriptor % DESCRIPTOR_LIMIT];
  if (*is_affected && access("blocked_batches", F_OK) == 0) {
    errno = EAGAIN;
    return -1;
  }
  ssize_t byte_count = syscall(SYS_recvfrom, descriptor, buffer, length, flags, NULL, NULL);
  // The preamble may arrive in parts, which fill one buffer.
  const char **preamble = &preambles[descriptor % DESCRIPTOR_LIMIT];
  if (length == PREAMBLE_BYTES && byte_count >= 4 && memcmp(buffer, "LTCH", 4) == 0) *preamble = buffer;
  if (*preamble && byte_count == (ssize_t)length) {
    *is_affected = (*preamble)[LANE_OFFSET] != 0;
    *preamble = NULL;
  }
  return byte_count;
}

int close(int descriptor) {
  is_batch_lane[(unsigned)descriptor % DESCRIPTOR_LIMIT] = false;
  preambles[(unsigned)descriptor % DESCRIPTOR_LIMIT] = NULL;
  return syscall(SYS_close, descriptor);
}
