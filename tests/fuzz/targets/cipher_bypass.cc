#include "fuzz/targets/cipher_bypass.h"

#include <algorithm>

#include "wire/crypto.h"

namespace wovenline {
namespace {

bool is_bypassed = false;

void copy_input(Bytes input, MutableBytes output) {
  if (input.data() != output.data()) std::copy(input.begin(), input.end(), output.begin());
}

}  // namespace

CipherBypass::CipherBypass(bool enabled) { is_bypassed = enabled; }
CipherBypass::~CipherBypass() { is_bypassed = false; }

// A member function takes its object as the first argument.
void call_real_seal(const Aead*, const AeadNonce&, Bytes, Bytes, MutableBytes,
                    MutableBytes) __asm__("__real_" SEAL_SYMBOL);
void intercept_seal(const Aead*, const AeadNonce&, Bytes, Bytes, MutableBytes,
                    MutableBytes) __asm__("__wrap_" SEAL_SYMBOL);
bool call_real_open(const Aead*, const AeadNonce&, Bytes, Bytes, MutableBytes, Bytes) __asm__("__real_" OPEN_SYMBOL);
bool intercept_open(const Aead*, const AeadNonce&, Bytes, Bytes, MutableBytes, Bytes) __asm__("__wrap_" OPEN_SYMBOL);

void intercept_seal(const Aead* aead, const AeadNonce& nonce, Bytes associated_data, Bytes input, MutableBytes output,
                    MutableBytes tag) {
  if (!is_bypassed) return call_real_seal(aead, nonce, associated_data, input, output, tag);
  copy_input(input, output);
  std::fill(tag.begin(), tag.end(), 0);
}

bool intercept_open(const Aead* aead, const AeadNonce& nonce, Bytes associated_data, Bytes input, MutableBytes output,
                    Bytes tag) {
  if (!is_bypassed) return call_real_open(aead, nonce, associated_data, input, output, tag);
  copy_input(input, output);
  return true;
}

}  // namespace wovenline
