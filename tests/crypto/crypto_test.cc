#include "wire/crypto.h"

#include <gtest/gtest.h>

#include <numeric>

namespace wovenline {
namespace {

struct Message {
  Message(size_t size, size_t associated_size, size_t tag_size)
      : associated_data(associated_size), plaintext(size), ciphertext(size), tag(tag_size) {
    SeededEntropy entropy(size);
    for (MutableBytes bytes : std::initializer_list<MutableBytes>{key, nonce, associated_data, plaintext}) {
      entropy.fill_bytes(bytes);
    }
  }
  void seal_with(AeadBackend backend) {
    Aead(key, backend).seal_bytes(nonce, associated_data, plaintext, ciphertext, tag);
  }
  bool open_with(AeadBackend backend) const {
    ByteVector buffer = ciphertext;
    return Aead(key, backend).open_bytes(nonce, associated_data, buffer, buffer, tag);
  }

  SecretKey key{};
  AeadNonce nonce{};
  ByteVector associated_data, plaintext, ciphertext, tag;
};

class AeadTest : public testing::TestWithParam<AeadBackend> {};
INSTANTIATE_TEST_SUITE_P(Backends, AeadTest, testing::Values(AeadBackend::kOpenSsl, AeadBackend::kIpsecMb));

// Test case 2 of the GCM specification (McGrew and Viega).
TEST_P(AeadTest, MatchesPublishedVector) {
  ByteVector buffer(16), tag(16);
  Aead(SecretKey{}, GetParam()).seal_bytes(AeadNonce{}, {}, buffer, buffer, tag);
  EXPECT_EQ(to_text(buffer), "\x03\x88\xda\xce\x60\xb6\xa3\x92\xf3\x28\xc2\xb9\x71\xb2\xfe\x78");
  EXPECT_EQ(to_text(tag), "\xab\x6e\x47\xd4\x2c\xec\x13\xbd\xf5\x3a\x67\xb2\x12\x57\xbd\xdf");
}

TEST_P(AeadTest, RejectsEveryChangedByte) {
  Message message(40, 9, 12);
  message.seal_with(GetParam());
  ASSERT_TRUE(message.open_with(GetParam()));
  for (MutableBytes field :
       std::initializer_list<MutableBytes>{message.nonce, message.associated_data, message.ciphertext, message.tag}) {
    for (uint8_t& byte : field) {
      byte ^= 1;
      EXPECT_FALSE(message.open_with(GetParam()));
      byte ^= 1;
    }
  }
}

TEST_P(AeadTest, RejectsTruncatedTag) {
  Message message(40, 0, 12);
  message.seal_with(GetParam());
  for (size_t tag_size : {11, 4, 0}) {
    message.tag.resize(tag_size);
    EXPECT_FALSE(message.open_with(GetParam()));
  }
}

TEST_P(AeadTest, OneInstanceSealsAndOpensAfterFailure) {
  Message message(100, 5, 16);
  const Aead aead(message.key, GetParam());
  ByteVector output(100);
  EXPECT_FALSE(aead.open_bytes(message.nonce, message.associated_data, message.ciphertext, output, message.tag));
  aead.seal_bytes(message.nonce, message.associated_data, message.plaintext, message.ciphertext, message.tag);
  EXPECT_TRUE(aead.open_bytes(message.nonce, message.associated_data, message.ciphertext, output, message.tag));
  EXPECT_EQ(output, message.plaintext);
}

TEST(AeadBackendsTest, AgreeAtEverySize) {
  if (get_fastest_aead_backend() != AeadBackend::kIpsecMb) GTEST_SKIP() << "intel-ipsec-mb is unavailable";
  for (size_t size = 0; size <= 1600; ++size) {
    Message first(size, size % 37, 12 + size % 5);
    Message second = first;
    first.seal_with(AeadBackend::kOpenSsl);
    second.seal_with(AeadBackend::kIpsecMb);
    ASSERT_EQ(first.ciphertext, second.ciphertext) << size;
    ASSERT_EQ(first.tag, second.tag) << size;
    ASSERT_TRUE(first.open_with(AeadBackend::kIpsecMb) && second.open_with(AeadBackend::kOpenSsl)) << size;
  }
}

// The expected value is from Python's hmac module.
TEST(DeriveKeyTest, MatchesHmacOfLengthPrefixedParts) {
  SecretKey key;
  std::iota(key.begin(), key.end(), 0);
  const SecretKey expected{0x24, 0xba, 0x6a, 0x43, 0xbc, 0x4e, 0xef, 0x68, 0xfe, 0x2e, 0xa0,
                           0x99, 0x91, 0x13, 0xba, 0x2f, 0xeb, 0x8c, 0xdf, 0x74, 0x48, 0xf4,
                           0xb8, 0x8c, 0x24, 0x77, 0xd2, 0x20, 0x61, 0x5d, 0xb5, 0xfc};
  EXPECT_EQ(derive_key(key, "label", {to_bytes("context")}), expected);
}

TEST(DeriveKeyTest, DependsOnKeyAndPartBoundaries) {
  const SecretKey reference = derive_key({}, "ab", {to_bytes("c")});
  EXPECT_NE(derive_key({1}, "ab", {to_bytes("c")}), reference);
  EXPECT_NE(derive_key({}, "a", {to_bytes("bc")}), reference);
  EXPECT_NE(derive_key({}, "ab", {to_bytes("c"), {}}), reference);
  EXPECT_EQ(derive_key({}, "ab", {to_bytes("c")}), reference);
}

TEST(SystemEntropyTest, DrawsDifferentValues) {
  EXPECT_NE(SystemEntropy().draw_integer(), SystemEntropy().draw_integer());
}

}  // namespace
}  // namespace wovenline
