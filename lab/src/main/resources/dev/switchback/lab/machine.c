/* Preloaded into a process, this makes it a machine of its own, with no need for root.
 *
 *   LAB_DIALS   a file of three 64-bit numbers, which may change at any time: the seconds that its clock is ahead,
 *               whether its disk is full, and the milliseconds that a sync takes
 *   LAB_RELAYS  the loopback address at which this process's relays listen
 *   LAB_PORTS   the ports of 127.0.0.1 that it reaches through them, as ",7400,7401,". Those of 127.0.0.2 lead
 *               to the address after LAB_RELAYS.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* A copy-on-write file system needs room even to overwrite. */
enum { HAS_ROOM, NO_FILE_GROWS, NO_WRITE_FITS };

static const struct dials { int64_t seconds_ahead, disk, sync_millis; } at_rest;
static const volatile struct dials *dials = &at_rest;
static struct in_addr relays;
static const char *ports = "";

#define REAL(name) ({ static __typeof__(name) *found; found ? found : (found = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void set_up(void) {
  if (!getenv("LAB_DIALS")) return;
  int file = open(getenv("LAB_DIALS"), O_RDONLY);
  dials = mmap(NULL, sizeof at_rest, PROT_READ, MAP_SHARED, file, 0);
  if (dials == MAP_FAILED || !inet_aton(getenv("LAB_RELAYS"), &relays)) abort();
  close(file);
  ports = strdup(getenv("LAB_PORTS"));
}

static void divert(void *host, in_port_t port) {
  char listed[16];
  uint32_t address;
  memcpy(&address, host, sizeof address);
  uint32_t above = ntohl(address) - INADDR_LOOPBACK;
  snprintf(listed, sizeof listed, ",%d,", ntohs(port));
  if (above > 1 || !strstr(ports, listed)) return;
  address = htonl(ntohl(relays.s_addr) + above);
  memcpy(host, &address, sizeof address);
}

int connect(int socket, __CONST_SOCKADDR_ARG asked, socklen_t length) {
  union { struct sockaddr any; struct sockaddr_in v4; struct sockaddr_in6 v6; } to;
  if (length > sizeof to) return REAL(connect)(socket, asked, length);
  memcpy(&to, asked.__sockaddr__, length);
  if (to.any.sa_family == AF_INET) divert(&to.v4.sin_addr, to.v4.sin_port);
  if (to.any.sa_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&to.v6.sin6_addr)) divert(to.v6.sin6_addr.s6_addr + 12, to.v6.sin6_port);
  return REAL(connect)(socket, &to.any, length);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += dials->seconds_ahead;
  return result;
}

int gettimeofday(struct timeval *now, void *zone) {
  int result = REAL(gettimeofday)(now, zone);
  now->tv_sec += dials->seconds_ahead;
  return result;
}

time_t time(time_t *copy) {
  time_t now = REAL(time)(NULL) + dials->seconds_ahead;
  if (copy) *copy = now;
  return now;
}

/* An offset of -1 is the file's own position. The log is spared, because a failure is explained there. */
static int is_refused(int file, off_t offset, size_t length) {
  struct stat facts;
  if (dials->disk == HAS_ROOM || file <= STDERR_FILENO || fstat(file, &facts) || !S_ISREG(facts.st_mode)) return 0;
  if (offset < 0) offset = fcntl(file, F_GETFL) & O_APPEND ? facts.st_size : lseek(file, 0, SEEK_CUR);
  if (dials->disk == NO_FILE_GROWS && offset + (off_t) length <= facts.st_size) return 0;
  errno = ENOSPC;
  return 1;
}

static size_t total(const struct iovec *parts, int count) {
  size_t length = 0;
  while (count-- > 0) length += parts[count].iov_len;
  return length;
}

ssize_t write(int file, const void *bytes, size_t length) {
  return is_refused(file, -1, length) ? -1 : REAL(write)(file, bytes, length);
}

ssize_t pwrite(int file, const void *bytes, size_t length, off_t offset) {
  return is_refused(file, offset, length) ? -1 : REAL(pwrite)(file, bytes, length, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
  return is_refused(file, offset, length) ? -1 : REAL(pwrite64)(file, bytes, length, offset);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
  return is_refused(file, -1, total(parts, count)) ? -1 : REAL(writev)(file, parts, count);
}

ssize_t pwritev(int file, const struct iovec *parts, int count, off_t offset) {
  return is_refused(file, offset, total(parts, count)) ? -1 : REAL(pwritev)(file, parts, count, offset);
}

static void await_the_disk(void) {
  for (int64_t waited = 0; waited < dials->sync_millis; waited += 20) usleep(20000);
}

int fsync(int file) {
  await_the_disk();
  return REAL(fsync)(file);
}

int fdatasync(int file) {
  await_the_disk();
  return REAL(fdatasync)(file);
}
