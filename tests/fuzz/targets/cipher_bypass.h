#pragma once

namespace wovenline {

// While an instance with `enabled` exists, every Aead copies its input and accepts any tag. An edited datagram then
// reaches the parsers behind the authentication, as one from a faulty peer that holds the keys would. The linker
// substitutes the functions in the fuzz programs alone, so the product has no such switch.
class CipherBypass {
 public:
  explicit CipherBypass(bool enabled);
  CipherBypass(const CipherBypass&) = delete;
  CipherBypass& operator=(const CipherBypass&) = delete;
  ~CipherBypass();
};

}  // namespace wovenline
