// Counts the datagrams that leave after their deadline while the sender gets SIGSTOP at random times (K498).
//   g++ -std=c++20 -O2 -o send_deadline send_deadline.cc
//   unshare -n sh -c 'ip link set lo up; ./send_deadline CHECK STOP_COUNT'
// CHECK is clock, rseq or bpf.
// x86-64 only. bpf needs root and Linux 6.6.
#include <arpa/inet.h>
#include <linux/bpf.h>
#include <linux/net_tstamp.h>
#include <sys/prctl.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string>

namespace {

constexpr int64_t kLifetimeNs = 200'000;
constexpr int64_t kStallNs = 1'000'000;
// Covers the kernel's path from the check to the receive timestamp.
constexpr int64_t kMarginNs = 500'000;

int64_t read_clock_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

void require_success(long result, const char* operation) {
  if (result >= 0) return;
  perror(operation);
  exit(1);
}

// Sends unless deadline_ns has passed, or the thread was preempted or signalled after the clock was read.
void send_with_rseq(int fd, const msghdr* header, int64_t deadline_ns) {
  auto* area = reinterpret_cast<volatile rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
  extern const char kSendSection[] asm("send_section");
  area->rseq_cs = reinterpret_cast<uintptr_t>(kSendSection);
  if (read_clock_ns(CLOCK_MONOTONIC) > deadline_ns) return;
  long result = SYS_sendmsg;
  asm volatile(
      ".pushsection .data\n.balign 32\nsend_section: .long 0, 0\n.quad 1f, 2f - 1f, 3f\n.popsection\n"
      "1: cmpq $0, (%[section])\nje 3f\nsyscall\n2: jmp 3f\n.long 0x53053053\n3:\n"
      : "+a"(result)
      : "D"(fd), "S"(header), "d"(0), [section] "r"(&area->rseq_cs)
      : "rcx", "r11", "memory", "cc");
}

// Drops each packet on the loopback interface whose transmit time has passed, and clears that time in the others.
void attach_egress_filter() {
  const bpf_insn instructions[] = {
      {BPF_ALU64 | BPF_MOV | BPF_X, 6, 1, 0, 0},
      {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_ktime_get_ns},
      {BPF_LDX | BPF_MEM | BPF_DW, 2, 6, offsetof(__sk_buff, tstamp), 0},
      {BPF_JMP | BPF_JGT | BPF_X, 0, 2, 3, 0},
      {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, 0},
      {BPF_STX | BPF_MEM | BPF_DW, 6, 0, offsetof(__sk_buff, tstamp), 0},
      {BPF_JMP | BPF_EXIT},
      {BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, 2},
      {BPF_JMP | BPF_EXIT}};
  bpf_attr attributes;
  memset(&attributes, 0, sizeof attributes);
  attributes.prog_type = BPF_PROG_TYPE_SCHED_CLS;
  attributes.insns = reinterpret_cast<uintptr_t>(instructions);
  attributes.insn_cnt = std::size(instructions);
  attributes.license = reinterpret_cast<uintptr_t>("");
  const long program_fd = syscall(SYS_bpf, BPF_PROG_LOAD, &attributes, sizeof attributes);
  require_success(program_fd, "BPF_PROG_LOAD");
  constexpr int kTcxEgress = 47;
  memset(&attributes, 0, sizeof attributes);
  attributes.link_create.prog_fd = program_fd;
  attributes.link_create.target_ifindex = 1;
  attributes.link_create.attach_type = kTcxEgress;
  require_success(syscall(SYS_bpf, BPF_LINK_CREATE, &attributes, sizeof attributes), "BPF_LINK_CREATE");
}

[[noreturn]] void run_sender(const std::string& check, const sockaddr_in& address) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  require_success(connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  int64_t wall_deadline_ns = 0;
  iovec payload{&wall_deadline_ns, sizeof wall_deadline_ns};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int64_t))]{};
  auto* transmit_time = reinterpret_cast<cmsghdr*>(control);
  *transmit_time = {CMSG_LEN(sizeof(int64_t)), SOL_SOCKET, SCM_TXTIME};
  msghdr header{.msg_iov = &payload, .msg_iovlen = 1};
  if (check == "bpf") {
    const sock_txtime options{CLOCK_MONOTONIC};
    require_success(setsockopt(fd, SOL_SOCKET, SO_TXTIME, &options, sizeof options), "SO_TXTIME");
    header.msg_control = control;
    header.msg_controllen = sizeof control;
  }
  for (const bool uses_rseq = check == "rseq";;) {
    const int64_t deadline_ns = read_clock_ns(CLOCK_MONOTONIC) + kLifetimeNs;
    wall_deadline_ns = read_clock_ns(CLOCK_REALTIME) + kLifetimeNs;
    memcpy(CMSG_DATA(transmit_time), &deadline_ns, sizeof deadline_ns);
    if (uses_rseq) {
      send_with_rseq(fd, &header, deadline_ns);
    } else if (read_clock_ns(CLOCK_MONOTONIC) <= deadline_ns) {
      sendmsg(fd, &header, 0);
    }
  }
}

struct LateCounts {
  // The datagram was created before the sender stopped, and left after it resumed.
  int across_stop = 0;
  // Any other stall, as of the virtual machine.
  int other = 0;
};

// stop_time_ns is a wall time at which the sender was stopped, and precedes the arrival of all queued datagrams.
void count_late_datagrams(int fd, int64_t stop_time_ns, LateCounts& counts) {
  for (;;) {
    int64_t wall_deadline_ns = 0;
    iovec payload{&wall_deadline_ns, sizeof wall_deadline_ns};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
    msghdr header{.msg_iov = &payload, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    if (recvmsg(fd, &header, MSG_DONTWAIT) < 0) return;
    timespec time{};
    memcpy(&time, CMSG_DATA(CMSG_FIRSTHDR(&header)), sizeof time);
    if (time.tv_sec * 1'000'000'000 + time.tv_nsec <= wall_deadline_ns + kMarginNs) continue;
    ++(wall_deadline_ns - kLifetimeNs < stop_time_ns ? counts.across_stop : counts.other);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const std::string check = arguments[1];
  const int stop_count = atoi(arguments[2]);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const sockaddr_in address{AF_INET, htons(5000), {htonl(INADDR_LOOPBACK)}};
  require_success(bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  const int enabled = 1;
  const int buffer_size = 64 << 20;
  setsockopt(fd, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled);
  setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof buffer_size);
  if (check == "bpf") attach_egress_filter();
  const pid_t sender = fork();
  if (sender == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run_sender(check, address);
  }
  LateCounts counts;
  int64_t stop_time_ns = 0;
  for (int index = 0; index < stop_count; ++index) {
    usleep(100 + rand() % 200);
    kill(sender, SIGSTOP);
    waitpid(sender, nullptr, WUNTRACED);
    count_late_datagrams(fd, stop_time_ns, counts);
    stop_time_ns = read_clock_ns(CLOCK_REALTIME);
    usleep(kStallNs / 1000);
    kill(sender, SIGCONT);
  }
  kill(sender, SIGKILL);
  waitpid(sender, nullptr, 0);
  printf("%s: %d stops, %d datagrams late across one, %d late otherwise\n", check.c_str(), stop_count,
         counts.across_stop, counts.other);
}
