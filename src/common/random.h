// Randomness. Protocol code receives its sources as parameters, so one seed gives one simulation result.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/bytes.h"
#include "common/units.h"

namespace wovenline {

// The SplitMix64 finalizer: a bijective hash that is the same in every process.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr uint64_t combine_hashes(uint64_t first, uint64_t second) {
  return mix_bits(mix_bits(first + 0x9e3779b97f4a7c15) + second);
}

// Not cryptographic. Stored formats depend on its values.
inline uint64_t hash_bytes(Bytes bytes) {
  uint64_t hash = bytes.size();
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof hash) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + offset, std::min(sizeof word, bytes.size() - offset));
    hash = combine_hashes(hash, word);
  }
  return hash;
}

// A fast generator for jitter and sampling, never for secrets. It satisfies UniformRandomBitGenerator.
class Random {
 public:
  using result_type = uint64_t;
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  uint64_t draw_below(uint64_t bound) { return (*this)() % bound; }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return draw_fraction() < probability; }
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration{static_cast<int64_t>(draw_below((high - low).count() + 1))};
  }

 private:
  uint64_t state_;
};

// The source of keys, nonces and IDs. Real processes use SystemEntropy (wire/crypto.h), which is thread-safe.
class EntropySource {
 public:
  virtual ~EntropySource() = default;
  virtual void fill_bytes(MutableBytes output) = 0;

  uint64_t draw_integer() {
    uint64_t value = 0;
    fill_bytes({reinterpret_cast<uint8_t*>(&value), sizeof value});
    return value;
  }
};

// Predictable bytes for tests and simulation.
class SeededEntropy final : public EntropySource {
 public:
  explicit SeededEntropy(uint64_t seed) : random_(seed) {}
  void fill_bytes(MutableBytes output) override {
    for (uint8_t& byte : output) byte = static_cast<uint8_t>(random_());
  }

 private:
  Random random_;
};

}  // namespace wovenline
