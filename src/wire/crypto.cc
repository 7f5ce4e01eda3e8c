#include "wire/crypto.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <stdexcept>

#include "common/prefetch.h"
#include "common/thread_instance.h"

#ifdef WOVENLINE_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace wovenline {

class Aead::Cipher {
 public:
  virtual ~Cipher() = default;
  virtual void seal_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, uint8_t* output,
                          MutableBytes tag) const = 0;
  virtual bool open_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, uint8_t* output,
                          Bytes tag) const = 0;
};

namespace {

constexpr size_t kMinTagSize = 12;  // NIST SP 800-38D restricts the use of shorter tags.
constexpr size_t kMaxTagSize = 16;  // One AES block.

bool is_valid_tag_size(size_t size) { return size >= kMinTagSize && size <= kMaxTagSize; }

// These calls fail only for lack of memory or entropy, never because of the data.
void check_openssl(bool succeeded, const char* function_name) {
  if (!succeeded) throw std::runtime_error(std::string("OpenSSL call failed: ") + function_name);
}

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, void (*)(Object*)>;

OpenSslPointer<EVP_MAC_CTX> create_hmac_context() {
  const OpenSslPointer<EVP_MAC> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  check_openssl(mac != nullptr, "EVP_MAC_fetch");
  OpenSslPointer<EVP_MAC_CTX> context(EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  check_openssl(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1, "EVP_MAC_CTX_set_params");
  return context;
}

void append_hmac_part(EVP_MAC_CTX* context, Bytes part) {
  const uint32_t size = part.size();
  check_openssl(EVP_MAC_update(context, reinterpret_cast<const uint8_t*>(&size), sizeof size) == 1 &&
                    EVP_MAC_update(context, part.data(), part.size()) == 1,
                "EVP_MAC_update");
}

class OpenSslCipher final : public Aead::Cipher {
 public:
  explicit OpenSslCipher(const SecretKey& key) {
    // Never freed, because a call can outlive static objects.
    static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    check_openssl(context_ && EVP_EncryptInit_ex2(context_.get(), algorithm, key.data(), nullptr, nullptr) == 1,
                  "EVP_EncryptInit_ex2");
  }

  void seal_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, uint8_t* output,
                  MutableBytes tag) const override {
    transform_bytes(/*encrypts=*/true, nonce, associated_data, input, output);
    check_openssl(
        finalize_message() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1,
        "EVP_CipherFinal_ex");
  }

  bool open_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, uint8_t* output,
                  Bytes tag) const override {
    transform_bytes(/*encrypts=*/false, nonce, associated_data, input, output);
    auto* expected_tag = const_cast<uint8_t*>(tag.data());
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), expected_tag) == 1 &&
           finalize_message();
  }

 private:
  void transform_bytes(bool encrypts, const AeadNonce& nonce, Bytes associated_data, Bytes input,
                       uint8_t* output) const {
    check_openssl(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), encrypts, nullptr) == 1,
                  "EVP_CipherInit_ex2");
    update_message(associated_data, nullptr);
    update_message(input, output);
  }

  // A null output marks input as associated data.
  void update_message(Bytes input, uint8_t* output) const {
    int size = 0;
    check_openssl(input.empty() || EVP_CipherUpdate(context_.get(), output, &size, input.data(), input.size()) == 1,
                  "EVP_CipherUpdate");
  }

  bool finalize_message() const {
    std::array<uint8_t, kMaxTagSize> unused_output;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), unused_output.data(), &size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

#ifdef WOVENLINE_HAS_IPSEC_MB

// The entry points of the direct GCM API for this CPU. They keep no state, so all threads share them.
struct GcmFunctions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

GcmFunctions select_gcm_functions() {
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) return {};
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture < IMB_ARCH_SSE || imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const GcmFunctions& get_gcm_functions() {
  static const GcmFunctions functions = select_gcm_functions();
  return functions;
}

class IpsecMbCipher final : public Aead::Cipher {
 public:
  explicit IpsecMbCipher(const SecretKey& key) { functions_.expand_key(key.data(), &key_); }
  ~IpsecMbCipher() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void seal_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, uint8_t* output,
                  MutableBytes tag) const override {
    gcm_context_data context;
    functions_.encrypt(&key_, &context, output, input.data(), input.size(), nonce.data(), associated_data.data(),
                       associated_data.size(), tag.data(), tag.size());
  }

  bool open_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, uint8_t* output,
                  Bytes tag) const override {
    gcm_context_data context;
    std::array<uint8_t, kMaxTagSize> expected_tag{};
    functions_.decrypt(&key_, &context, output, input.data(), input.size(), nonce.data(), associated_data.data(),
                       associated_data.size(), expected_tag.data(), expected_tag.size());
    // Two overlapping words cover every tag size in constant time. CRYPTO_memcmp goes byte by byte.
    const auto compare_words = [&](size_t offset) {
      return ByteReader(tag.subspan(offset, 8)).read<uint64_t>() ^
             ByteReader(Bytes(expected_tag).subspan(offset, 8)).read<uint64_t>();
    };
    return (compare_words(0) | compare_words(tag.size() - 8)) == 0;
  }

 private:
  const GcmFunctions functions_ = get_gcm_functions();
  // The library's header aligns this type only when the macro LINUX is defined.
  alignas(64) gcm_key_data key_;
};

#endif

std::unique_ptr<Aead::Cipher> create_cipher(const SecretKey& key, [[maybe_unused]] AeadBackend backend) {
#ifdef WOVENLINE_HAS_IPSEC_MB
  if (backend == AeadBackend::kIpsecMb && get_fastest_aead_backend() == backend) {
    return std::make_unique<IpsecMbCipher>(key);
  }
#endif
  return std::make_unique<OpenSslCipher>(key);
}

}  // namespace

void SystemEntropy::fill_bytes(MutableBytes output) {
  check_openssl(RAND_bytes_ex(nullptr, output.data(), output.size(), 0) == 1, "RAND_bytes_ex");
}

SecretKey derive_key(const SecretKey& key, std::string_view label, std::initializer_list<Bytes> context) {
  // Creating a context takes a global lock and costs more than the hashing.
  struct ThreadHmac {
    OpenSslPointer<EVP_MAC_CTX> context = create_hmac_context();
  };
  const OpenSslPointer<EVP_MAC_CTX>& hmac = get_thread_instance<ThreadHmac>().context;
  check_openssl(EVP_MAC_init(hmac.get(), key.data(), key.size(), nullptr) == 1, "EVP_MAC_init");
  append_hmac_part(hmac.get(), to_bytes(label));
  for (Bytes part : context) append_hmac_part(hmac.get(), part);
  SecretKey result;
  size_t size = 0;
  check_openssl(EVP_MAC_final(hmac.get(), result.data(), &size, result.size()) == 1, "EVP_MAC_final");
  return result;
}

bool compare_in_constant_time(Bytes first, Bytes second) {
  return first.size() == second.size() && CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

AeadBackend get_fastest_aead_backend() {
#ifdef WOVENLINE_HAS_IPSEC_MB
  if (get_gcm_functions().encrypt != nullptr) return AeadBackend::kIpsecMb;
#endif
  return AeadBackend::kOpenSsl;
}

Aead::Aead(const SecretKey& key, AeadBackend backend) : cipher_(create_cipher(key, backend)) {}
Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

// The size is that of the largest backend; asking the cipher would itself be a cache miss.
void Aead::prefetch_key() const {
#ifdef WOVENLINE_HAS_IPSEC_MB
  prefetch_bytes(cipher_.get(), sizeof(IpsecMbCipher));
#endif
}

void Aead::seal_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, MutableBytes output,
                      MutableBytes tag) const {
  if (output.size() != input.size() || !is_valid_tag_size(tag.size())) {
    throw std::invalid_argument("seal_bytes: output must have the size of input, and tag 12 to 16 bytes");
  }
  cipher_->seal_bytes(nonce, associated_data, input, output.data(), tag);
}

bool Aead::open_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, MutableBytes output,
                      Bytes tag) const {
  return output.size() == input.size() && is_valid_tag_size(tag.size()) &&
         cipher_->open_bytes(nonce, associated_data, input, output.data(), tag);
}

}  // namespace wovenline
