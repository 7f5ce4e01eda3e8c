#include "net/guarded_send.h"

#if defined(__x86_64__) && defined(__GLIBC__) && __has_include(<sys/rseq.h>)

#include <sys/rseq.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>

// The descriptor of the critical section below, a struct rseq_cs.
extern "C" __attribute__((visibility("hidden"))) const char wovenline_send_section[];  // NOLINT

namespace wovenline {
namespace {

// The kernel clears this field when it interrupts the thread outside the section that the field describes.
volatile uint64_t* get_section_field() {
  char* area = static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset;
  return reinterpret_cast<volatile uint64_t*>(area + offsetof(rseq, rseq_cs));
}

}  // namespace

bool has_send_guard() { return __rseq_size > 0; }

// Without a registration, the field is unused memory of the thread and stays set.
void arm_send_guard() { *get_section_field() = reinterpret_cast<uintptr_t>(wovenline_send_section); }

// The section tests the field and ends with the system call. An interruption inside it continues at label 3, which
// follows the signature that glibc has registered.
[[gnu::noinline]] int send_guarded_messages(int fd, mmsghdr* headers, unsigned int count, int flags) {
  int64_t result = SYS_sendmmsg;
  asm volatile(
      ".pushsection .data.rel.ro, \"aw\"\n"
      ".balign 32\n"
      ".globl wovenline_send_section\n"
      ".hidden wovenline_send_section\n"
      "wovenline_send_section: .long 0, 0\n"
      ".quad 1f, 2f - 1f, 3f\n"
      ".popsection\n"
      "movl %[flags], %%r10d\n"
      "1: cmpq $0, (%[field])\n"
      "je 3f\n"
      "syscall\n"
      "2: jmp 4f\n"
      ".long %c[signature]\n"
      "3: movq %[interrupted], %%rax\n"
      "4:\n"
      : "+&a"(result)
      : "D"(fd), "S"(headers), "d"(count), [flags] "r"(flags), [field] "r"(get_section_field()),
        [signature] "i"(RSEQ_SIG), [interrupted] "i"(-EINTR)
      : "rcx", "r10", "r11", "memory", "cc");
  *get_section_field() = 0;
  if (result >= 0) return static_cast<int>(result);
  errno = static_cast<int>(-result);
  return -1;
}

}  // namespace wovenline

#else

namespace wovenline {

bool has_send_guard() { return false; }

void arm_send_guard() {}

int send_guarded_messages(int fd, mmsghdr* headers, unsigned int count, int flags) {
  return sendmmsg(fd, headers, count, flags);
}

}  // namespace wovenline

#endif
