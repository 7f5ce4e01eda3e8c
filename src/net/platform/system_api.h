// The operating system's socket headers, and common names for what differs between POSIX and Winsock.
#pragma once

#include <cerrno>
#include <system_error>

#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#else
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>
#endif

// Selects poll, sendto and recvfrom in place of epoll and batches. A test defines it on Linux too.
#ifndef __linux__
#define WOVENLINE_PORTABLE_IO
#endif

namespace wovenline {

// A socket is an int everywhere, since only the low 32 bits of a Windows handle are significant.
#ifdef _WIN32
enum SocketError {
  kErrorWouldBlock = WSAEWOULDBLOCK,
  kErrorConnectPending = WSAEWOULDBLOCK,
  kErrorNotConnected = WSAENOTCONN,
  kErrorShutDown = WSAESHUTDOWN,
  kErrorFamilyUnsupported = WSAEAFNOSUPPORT,
  kErrorAlreadyBound = WSAEINVAL,
};
enum SocketFlag { kSendWithoutSignal = 0, kShutDownOutput = SD_SEND, kShutDownBothDirections = SD_BOTH };

inline std::error_code get_system_error() { return {WSAGetLastError(), std::system_category()}; }
inline void close_descriptor(int fd) { closesocket(fd); }
inline int poll_sockets(pollfd* entries, size_t count, int timeout_ms) { return WSAPoll(entries, count, timeout_ms); }
#else
enum SocketError {
  kErrorWouldBlock = EAGAIN,
  kErrorConnectPending = EINPROGRESS,
  kErrorNotConnected = ENOTCONN,
  kErrorShutDown = EPIPE,
  kErrorFamilyUnsupported = EAFNOSUPPORT,
  kErrorAlreadyBound = EINVAL,
};
enum SocketFlag { kSendWithoutSignal = MSG_NOSIGNAL, kShutDownOutput = SHUT_WR, kShutDownBothDirections = SHUT_RDWR };

inline std::error_code get_system_error() { return {errno, std::generic_category()}; }
inline void close_descriptor(int fd) { close(fd); }
inline int poll_sockets(pollfd* entries, size_t count, int timeout_ms) { return poll(entries, count, timeout_ms); }
#endif

// Whether the current thread's last failed socket call gave error.
inline bool has_socket_error(SocketError error) { return get_system_error().value() == error; }

}  // namespace wovenline
